package dev.headstart.core.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.headstart.core.Failures;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Asks the running brokers whether they accept this release. A node does so before it changes any
 * file, so that the previous release can still start on its data after a refusal.
 */
public final class VersionProbe {
  /** Only brokers that neither answer nor refuse the connection cost this long. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private VersionProbe() {}

  /**
   * Throws {@link InvalidInputException} if one of {@code brokers} refuses this release, and none
   * accepts it. Blocks, and closes {@code dialer}.
   */
  public static void requireAcceptance(Dialer dialer, List<BrokerAddress> brokers) {
    CompletableFuture<Boolean> accepted = new CompletableFuture<>();
    Map<Integer, String> refusalsById = new ConcurrentHashMap<>();
    try (dialer) {
      CompletableFuture<?>[] attempts =
          brokers.stream()
              .map(
                  broker ->
                      offerHandshake(dialer, broker, refusalsById)
                          .thenRun(() -> accepted.complete(true)))
              .toArray(CompletableFuture<?>[]::new);
      var unused =
          CompletableFuture.allOf(attempts)
              .whenComplete((result, failure) -> accepted.complete(false));
      if (!accepted.completeOnTimeout(false, TIMEOUT.toMillis(), MILLISECONDS).join()
          && !refusalsById.isEmpty()) {
        throw new InvalidInputException(new TreeMap<>(refusalsById).firstEntry().getValue());
      }
    }
  }

  /** Succeeds only if {@code broker} has joined a cluster, whose version it then knows. */
  private static CompletableFuture<?> offerHandshake(
      Dialer dialer, BrokerAddress broker, Map<Integer, String> refusalsById) {
    return dialer
        .connect(broker.host(), broker.getInternalPort(), new MessageHandlers())
        .thenCompose(Handshake.createOffer(PeerIdentity.NON_BROKER)::sendOffer)
        .whenComplete(
            (response, failure) -> {
              if (failure == null && response.identity().clusterId().isEmpty()) {
                throw new CompletionException(new IOException("it has not joined a cluster"));
              }
              if (failure != null
                  && Failures.unwrapFailure(failure) instanceof RemoteException refusal
                  && refusal.getCode() == ErrorCode.UNSUPPORTED_VERSION) {
                refusalsById.put(
                    broker.id(),
                    "the broker at %s:%d refuses this release: %s. See docs/upgrades.md"
                        .formatted(broker.host(), broker.port(), refusal.getMessage()));
              }
            });
  }
}
