package dev.headstart.client;

import dev.headstart.core.record.MissingRange;
import dev.headstart.core.record.OffsetStripe;
import java.io.EOFException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads scored messages, each once and in offset order per shard. When its broker fails, goes
 * silent or falls behind, it resumes on another broker from its own offsets. If a move does not or
 * cannot end the lag, it requests compression. One thread polls; any may close.
 */
public final class ScoreConsumer implements ScoreSource {
  private static final Logger LOG = LoggerFactory.getLogger(ScoreConsumer.class);

  private static final String RESUME_HEADER = "Headstart-Resume-From";
  private static final String END_HEADER = "Headstart-End-Offsets";
  private static final String FROM_HEADER = "Headstart-From-Ms";

  private record OpenStream(Attempt attempt, StreamDecoder decoder) {}

  /**
   * One slow stream suggests a slow broker. A second suggests a slow link, which no move avoids.
   * With one URL no move is possible, so the first slow stream is enough.
   */
  private static final int SLOW_STREAMS_BEFORE_COMPRESSION = 2;

  private final HttpTransport transport;
  private final Subscription subscription;
  private final EndOffsetPoller poller;
  private final LagDetector lagDetector;
  private final ScorePosition position = new ScorePosition();
  private final Map<Integer, Long> endOffsets = new TreeMap<>();
  private volatile List<MissingRange> missingRanges = List.of();
  private Affinity affinity;
  private long minReceivedMs;
  private long slowStreamCount;
  private boolean compressed;
  private boolean isFilteredByTenant;
  private volatile @Nullable OpenStream stream;
  private volatile boolean finished;

  private ScoreConsumer(
      HttpTransport transport,
      EndOffsetPoller poller,
      Subscription subscription,
      Affinity affinity) {
    this.transport = transport;
    this.subscription = subscription;
    this.affinity = affinity;
    this.poller = poller;
    compressed = transport.config.compression();
    lagDetector = new LagDetector(poller.history, System.nanoTime());
  }

  static ScoreConsumer open(
      HttpTransport transport, EndOffsetPoller poller, Subscription subscription, Affinity affinity)
      throws IOException {
    ScoreConsumer consumer = new ScoreConsumer(transport, poller, subscription, affinity);
    Failover failover = consumer.createFailover();
    while (consumer.stream == null) {
      consumer.tryOpenStream(failover);
    }
    return consumer;
  }

  @Override
  public List<ScoredMessage> pollMessages() throws IOException {
    Failover failover = createFailover();
    boolean hasAskedForEnd = false;
    while (!finished) {
      OpenStream current = stream;
      if (current == null) {
        tryOpenStream(failover);
        continue;
      }
      if (current.attempt().getEndpoint().isLagging()
          && !transport.endpoints.selectEndpoint(affinity).isSuspected()) {
        closeStream();
        continue;
      }
      List<ScoredMessage> messages;
      try {
        messages = current.decoder().readMessages();
        if (messages == null
            && endOffsets.isEmpty()
            && subscription.toMs() != null
            && !hasAskedForEnd) {
          // The next response names the end, if this one has reached it.
          hasAskedForEnd = true;
          closeStream();
          continue;
        }
        // A proxy can turn a broken stream into one that ends normally.
        if (messages == null && (endOffsets.isEmpty() || !position.hasReached(endOffsets))) {
          throw new EOFException("the scores stream ended early, at " + position);
        }
      } catch (IOException e) {
        closeStream();
        if (!finished) {
          failover.recordFailure(current.attempt().getEndpoint(), e);
        }
        continue;
      }
      if (messages != null) {
        if (endOffsets.isEmpty() && !messages.isEmpty()) {
          reopenStreamIfSlow(current.attempt().getEndpoint(), messages.get(messages.size() - 1));
        }
        return advanceOffsets(messages, current.decoder().getPosition());
      }
      finished = true;
    }
    closeStream();
    return List.of();
  }

  @Override
  public boolean isFinished() {
    return finished;
  }

  /** Returns whether offsets have gaps, because of a match, a player or a tenant's token. */
  public boolean isFiltered() {
    return subscription.hasKeyFilter() || isFilteredByTenant;
  }

  @Override
  public Map<Integer, Long> getNextOffsets() {
    return position.copyOffsets();
  }

  @Override
  public String formatPosition() {
    return position.toString();
  }

  /** Returns a copy of the position after the records returned or filtered out so far. */
  public ScorePosition getPosition() {
    ScorePosition copy = new ScorePosition();
    copy.advanceTo(position, Map.of());
    return copy;
  }

  @Override
  public List<MissingRange> getMissingRanges() {
    return missingRanges;
  }

  @Override
  public Map<Integer, Long> getEndOffsets() {
    return Map.copyOf(endOffsets);
  }

  private List<ScoredMessage> advanceOffsets(
      List<ScoredMessage> messages, ScorePosition filteredPosition) throws IOException {
    if (!endOffsets.isEmpty()) {
      // A stream that was reopened ends later than the first one would have.
      messages.removeIf(
          message -> message.offset() >= endOffsets.getOrDefault(message.shard(), 0L));
    }
    OffsetStripe stripe = subscription.stripe().toOffsets();
    ScoredMessage previous = null;
    for (ScoredMessage message : messages) {
      if (previous != null && previous.shard() != message.shard()) {
        position.advancePast(previous);
        previous = null;
      }
      long expected =
          stripe.findNextOffset(
              previous != null ? previous.offset() + 1 : position.getOffset(message.shard()));
      if (!isFiltered() ? message.offset() != expected : message.offset() < expected) {
        close();
        throw new OffsetSequenceException(message, expected);
      }
      previous = message;
    }
    if (previous != null) {
      position.advancePast(previous);
    }
    position.advanceTo(filteredPosition, endOffsets);
    return omitEarlierMessages(messages);
  }

  /** A stream from a time that is in the future, or behind a backlog, starts before that time. */
  List<ScoredMessage> omitEarlierMessages(List<ScoredMessage> messages) {
    return minReceivedMs == 0 || messages.stream().noneMatch(this::isEarlier)
        ? messages
        : messages.stream()
            .filter(message -> !isEarlier(message))
            .collect(Collectors.toCollection(ArrayList::new));
  }

  private boolean isEarlier(ScoredMessage message) {
    return message.receivedMs() != null && message.receivedMs() < minReceivedMs;
  }

  private void tryOpenStream(Failover failover) throws IOException {
    Duration timeout = transport.config.attemptTimeout();
    String target =
        subscription.formatTarget(position.isEmpty() ? subscription.from() : formatPosition());
    Attempt attempt =
        failover.tryOpenStream(
            Request.ofGet(Role.CONSUME, target),
            timeout,
            request -> {
              request.requestBlocks();
              if (compressed) {
                request.requestCompression();
              }
            });
    if (attempt == null) {
      return;
    }
    try {
      boolean hasTimes = attempt.findHeader(RESUME_HEADER) != null;
      if (endOffsets.isEmpty()
          && (!subscription.follow()
              || (subscription.toMs() != null && attempt.findHeader(END_HEADER) != null))) {
        endOffsets.putAll(attempt.parsePosition(END_HEADER).copyOffsets());
      }
      if (position.isEmpty()) {
        ScorePosition start = attempt.parsePosition(hasTimes ? RESUME_HEADER : "Headstart-Offsets");
        String fromMs = attempt.findHeader(FROM_HEADER);
        minReceivedMs =
            fromMs != null && fromMs.matches("[0-9]{1,18}") ? Long.parseLong(fromMs) : 0;
        position.advanceTo(start, Map.of());
      } else if (hasTimes) {
        // A stream ends where a recovery made the offsets jump, and the next starts after that.
        position.raiseOffsets(attempt.parsePosition(RESUME_HEADER), endOffsets);
      }
    } catch (IOException e) {
      attempt.close();
      failover.recordFailure(attempt.getEndpoint(), e);
      return;
    }
    missingRanges = transport.missingRangeLog.recordResponse(attempt, missingRanges);
    isFilteredByTenant = attempt.findHeader("Headstart-Filtered") != null;
    lagDetector.resetWindows();
    compressed |= attempt.hasBlockResponse();
    stream = new OpenStream(attempt, createDecoder(attempt, timeout));
  }

  private StreamDecoder createDecoder(Attempt attempt, Duration timeout) {
    StreamDecoder.ByteSource source =
        (buffer, offset, length) -> {
          long startNs = System.nanoTime();
          int readCount = attempt.readBytes(buffer, offset, length, timeout);
          lagDetector.addReadTime(System.nanoTime() - startNs);
          return readCount;
        };
    return attempt.hasBlockResponse() ? new BlockStreamDecoder(source) : new ScoreDecoder(source);
  }

  /** Changes only this consumer's affinity, so producers and other consumers keep the broker. */
  private void reopenStreamIfSlow(Endpoint endpoint, ScoredMessage lastMessage) {
    boolean canMove = transport.endpoints.hasMultipleMembers();
    if (compressed && !canMove) {
      return; // A new stream would be identical, so the end offsets need no polling.
    }
    long nowNs = System.nanoTime();
    poller.extendPolling(nowNs);
    if (!lagDetector.checkArrival(lastMessage.shard(), lastMessage.offset(), nowNs)) {
      return;
    }
    slowStreamCount++;
    if (!compressed && (!canMove || slowStreamCount >= SLOW_STREAMS_BEFORE_COMPRESSION)) {
      LOG.info("Shard {} lags; requesting compressed scores", lastMessage.shard());
      compressed = true;
      closeStream();
    }
    Affinity demoted = affinity.demoteUrl(endpoint.getUrl(), transport.endpoints.listMemberUrls());
    Endpoint next = transport.endpoints.selectEndpoint(demoted);
    if (!next.equals(endpoint) && !next.isSuspected()) {
      LOG.info(
          "Shard {} lags at {}; moving the consumer to {}",
          lastMessage.shard(),
          endpoint.getUrl(),
          next.getUrl());
      affinity = demoted;
      closeStream();
    }
  }

  private Failover createFailover() {
    return new Failover(transport, affinity, transport.config.retryTimeout());
  }

  private void closeStream() {
    OpenStream current = stream;
    stream = null;
    if (current != null) {
      current.attempt().close();
    }
  }

  @Override
  public void close() {
    finished = true;
    closeStream();
  }
}
