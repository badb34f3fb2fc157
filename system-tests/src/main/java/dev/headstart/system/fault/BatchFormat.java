package dev.headstart.system.fault;

import java.util.List;
import java.util.Set;

/** How a batch is sent, and whether its messages have tags. */
record BatchFormat(Route route, boolean binary, boolean tagged, RecordedTenant sender) {
  static final BatchFormat NUMBERED_JSON =
      new BatchFormat(Route.NUMBERED, false, false, RecordedTenant.DEFAULT);

  /** The length is coprime with the other cycles, so every combination occurs. */
  private static final List<Route> ROUTES =
      List.of(
          Route.NUMBERED,
          Route.KEYED,
          Route.NUMBERED,
          Route.UNKEYED,
          Route.NUMBERED,
          Route.KEYED,
          Route.NUMBERED);

  enum Route {
    /** PUT /v1/producers/ID/batches/SEQUENCE. */
    NUMBERED,
    /** POST /v1/messages with an Idempotency-Key. */
    KEYED,
    /** POST /v1/messages without a key, which is never repeated. */
    UNKEYED
  }

  /** All tenants get the same route and encoding within one {@link #getRound round}. */
  static BatchFormat selectFormat(int sequence, RecorderOptions options) {
    Set<Feature> features = options.features();
    int round = getRound(sequence);
    return new BatchFormat(
        features.contains(Feature.PLAIN) ? ROUTES.get(round % ROUTES.size()) : Route.NUMBERED,
        features.contains(Feature.BINARY) && round % 11 < 6,
        features.contains(Feature.TAGS),
        options.hasTenantTokens()
            ? RecordedTenant.ALL.get(sequence % RecordedTenant.ALL.size())
            : RecordedTenant.DEFAULT);
  }

  /** A round is a run of sequences with one for each tenant. */
  static int getRound(int sequence) {
    return sequence / RecordedTenant.ALL.size();
  }

  BatchFormat withSender(RecordedTenant newSender) {
    return new BatchFormat(route, binary, tagged, newSender);
  }
}
