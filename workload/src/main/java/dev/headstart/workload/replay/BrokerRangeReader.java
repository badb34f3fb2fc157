package dev.headstart.workload.replay;

import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.OffsetSequenceException;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.workload.audit.Auditor;
import java.io.IOException;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The audit's second consumer: reads a range of offsets again, from one broker only. */
record BrokerRangeReader(HeadstartClient client) implements Auditor.RangeReader {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(3);

  /** The caller must close the reader's client. */
  static BrokerRangeReader connect(ClientConfig config, URI url) throws IOException {
    return new BrokerRangeReader(
        HeadstartClient.connect(
            config.withBrokers(List.of(url), false).withRetryTimeout(RETRY_TIMEOUT)));
  }

  @Override
  public Optional<List<ScoredMessage>> readRange(int shard, long firstOffset, int count)
      throws IOException {
    List<ScoredMessage> records = new ArrayList<>();
    try (ScoreConsumer consumer =
        client.openConsumer(Subscription.startShardAt(shard, firstOffset).withFollow(false))) {
      while (records.size() < count && !consumer.isFinished()) {
        records.addAll(consumer.pollMessages());
      }
    } catch (OffsetSequenceException e) {
      return Optional.of(List.of());
    } catch (RequestRejectedException e) {
      // Any other rejection, such as of an offset beyond the end, denies output that was served.
      return e.getStatus() == 410 ? Optional.empty() : Optional.of(List.of());
    }
    return Optional.of(records.subList(0, Math.min(count, records.size())));
  }
}
