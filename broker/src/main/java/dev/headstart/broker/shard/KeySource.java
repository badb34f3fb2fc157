package dev.headstart.broker.shard;

import dev.headstart.core.config.Tenants;
import java.util.List;

/**
 * Who is charged for new keys and matches.
 *
 * @param client identifies the address and the token, which a change of the producer id keeps
 * @param tenantPrefixes those of all tenants that share the limits, in ascending order
 */
public record KeySource(String producer, String client, List<String> tenantPrefixes) {
  public KeySource(String producer, String client) {
    this(producer, client, List.of());
  }

  public KeySource withTenants(Tenants tenants) {
    return new KeySource(producer, client, tenants.listPrefixes());
  }

  /** For a batch whose keys were already charged, or that came from no connection. */
  public static KeySource ofProducer(String producer) {
    return new KeySource(producer, "producer " + producer);
  }
}
