package dev.headstart.broker.control;

import dev.headstart.autoscaler.admission.AdmissionGate;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.broker.history.HistoryRecorder;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.ingress.IngressGate;
import dev.headstart.broker.ingress.OfferedBatch;
import dev.headstart.broker.shard.ByteStringTable;
import dev.headstart.broker.shard.ShardUnavailableException;
import dev.headstart.core.control.Refusal;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Utf8Slice;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Connects ingress to the detectors' sampler and to the admission gate. Thread-safe. */
final class SamplingGate implements IngressGate {
  private static final int MAX_TEXTS_PER_MATCH = 16;

  /** Selects evenly spaced messages of one match, whose weights add up to its message count. */
  private static final class MatchSelector {
    final String match;
    final int messageCount;
    final int textCount;
    int credit;

    MatchSelector(String match, int messageCount) {
      this.match = match;
      this.messageCount = messageCount;
      textCount = Math.min(messageCount, MAX_TEXTS_PER_MATCH);
      credit = ThreadLocalRandom.current().nextInt(messageCount);
    }

    boolean selectNext() {
      credit += textCount;
      if (credit < messageCount) {
        return false;
      }
      credit -= messageCount;
      return true;
    }
  }

  private final TrafficSampler sampler;
  private final AdmissionGate admission;
  private final HistoryRecorder history;
  private final Runnable batchListener;
  private final BooleanSupplier isMember;
  private final AcknowledgementMonitor acknowledgements = new AcknowledgementMonitor();

  /** A wait for admission delays a producer too, but is no part of the time to save a batch. */
  private final AcknowledgementMonitor waits = new AcknowledgementMonitor();

  SamplingGate(
      TrafficSampler sampler,
      AdmissionGate admission,
      HistoryRecorder history,
      Runnable batchListener,
      BooleanSupplier isMember) {
    this.batchListener = batchListener;
    this.isMember = isMember;
    this.sampler = sampler;
    this.admission = admission;
    this.history = history;
  }

  @Override
  public void sampleBatch(OfferedBatch batch) {
    List<MatchSelector> selectors = new ArrayList<>();
    ByteStringTable selectorIndexes = new ByteStringTable();
    for (Map.Entry<String, Integer> count : batch.getMessageCountsByMatch().entrySet()) {
      byte[] name = count.getKey().getBytes(StandardCharsets.UTF_8);
      selectors.add(
          selectorIndexes.addString(name, 0, name.length),
          new MatchSelector(count.getKey(), count.getValue()));
    }
    for (byte[] block : batch.getMessageBlocks()) {
      MessageCursor cursor = new MessageCursor(block);
      while (cursor.next()) {
        Utf8Slice match = cursor.getMatch();
        int index =
            selectorIndexes.findId(
                match.getBytes(), match.getOffset(), match.getOffset() + match.getLength());
        if (index != ByteStringTable.NO_ID) {
          sampleMessage(cursor, selectors.get(index));
        }
      }
    }
  }

  @Override
  public void sampleCount(String match, double messageCount) {
    sampler.offerUnsampled(match, messageCount);
  }

  @Override
  public CompletableFuture<Optional<Refusal>> admitBatch(OfferedBatch batch) {
    requireMembership();
    CompletableFuture<Optional<Refusal>> decision =
        admission.admitBatch(batch.getMessageCountsByMatch(), IntervalTimer.getNowMs());
    batchListener.run();
    if (decision.isDone()) {
      return decision;
    }
    long waitId = waits.beginSave(IntervalTimer.getNowMs());
    // The thread that decides must not go on to compress the batch.
    return decision.whenCompleteAsync(
        (refusal, failure) -> waits.endSave(waitId, false, IntervalTimer.getNowMs()));
  }

  @Override
  public void finishBatch(int messageCount) {
    admission.finishBatch(messageCount);
  }

  @Override
  public boolean isLargeBatch(OfferedBatch batch) {
    return admission.isLargeBatch(batch.getMessageCount());
  }

  @Override
  public String findMainTenant(OfferedBatch batch) {
    return admission.findMainTenant(batch.getMessageCountsByMatch());
  }

  @Override
  public Optional<Refusal> admitLargeBatch(OfferedBatch batch) {
    requireMembership();
    return admission.admitLargeBatch(batch.getMessageCountsByMatch(), IntervalTimer.getNowMs());
  }

  @Override
  public int admitPart(int remainingCount) {
    int count = admission.admitPart(remainingCount, IntervalTimer.getNowMs());
    batchListener.run();
    return count;
  }

  @Override
  public void refundPart(int messageCount) {
    admission.refundPart(messageCount, IntervalTimer.getNowMs());
  }

  @Override
  public void recordRefusal(Refusal refusal, double messageCount) {
    admission.recordRefusal(refusal, messageCount);
  }

  @Override
  public void recordFirstRefusal(
      Refusal.Reason reason, Map<String, ? extends Number> countsByMatch) {
    history.addRefusal(reason, countsByMatch);
  }

  @Override
  public void recordReadmission(Map<String, Integer> countsByMatch) {
    history.addReadmission(countsByMatch);
  }

  @Override
  public void recordObservation(Map<String, ? extends Number> countsByMatch) {
    history.addOffer(countsByMatch);
  }

  @Override
  public void recordPart(Map<String, Integer> countsByMatch, long waitMs) {
    history.addPart(countsByMatch, waitMs);
  }

  @Override
  public void observeSave(CompletableFuture<?> save) {
    long saveId = acknowledgements.beginSave(IntervalTimer.getNowMs());
    var unused =
        save.whenComplete(
            (result, failure) ->
                acknowledgements.endSave(
                    saveId,
                    failure != null && failure.getCause() instanceof ShardUnavailableException,
                    IntervalTimer.getNowMs()));
  }

  /** Returns how this broker has delayed its producers since the previous call. */
  AcknowledgementMonitor.Delays pollDelays(long nowMs) {
    AcknowledgementMonitor.Delays saves = acknowledgements.pollDelays(nowMs);
    return new AcknowledgementMonitor.Delays(
        waits.pollDelays(nowMs).producersDelayed() || saves.producersDelayed(),
        saves.longestSaveMs());
  }

  /** Only members hear of the workers, the load and the ceiling. A 503 moves the client on. */
  private void requireMembership() {
    if (!isMember.getAsBoolean()) {
      throw ApiException.ofUnavailable("this broker is not a member of the cluster; use another");
    }
  }

  private void sampleMessage(MessageCursor cursor, MatchSelector selector) {
    if (selector.selectNext()) {
      Utf8Slice text = cursor.getText();
      sampler.offer(
          selector.match,
          text.getBytes(),
          text.getOffset(),
          text.getLength(),
          (double) selector.messageCount / selector.textCount);
    }
  }
}
