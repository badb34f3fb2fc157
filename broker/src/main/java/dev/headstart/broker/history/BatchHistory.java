package dev.headstart.broker.history;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.headstart.core.control.Refusal;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Notes each batch's refusal and readmission once, whichever brokers its attempts reach: brokers
 * announce both to each other. Thread-safe.
 */
public final class BatchHistory {
  private static final int MAX_PRODUCER_COUNT = 1 << 16;

  /** Below the time after which a client tries another broker. */
  private static final long MAX_REFUSAL_DELAY_MS = 300;

  /** The state of a producer's last refused batch. */
  public record Notice(String producer, long sequence, Refusal.Reason reason, boolean isSaved) {}

  private final HistoryRecorder recorder;
  private final Consumer<Notice> noticeSender;
  private final Map<String, Notice> noticesByProducer = new LinkedHashMap<>();

  public BatchHistory(HistoryRecorder recorder, Consumer<Notice> noticeSender) {
    this.recorder = recorder;
    this.noticeSender = noticeSender;
  }

  /** Accepts the notice of any broker, unless a later state is known. */
  public synchronized void acceptNotice(Notice notice) {
    Notice known = noticesByProducer.get(notice.producer);
    if (known == null
        || known.sequence < notice.sequence
        || (known.sequence == notice.sequence && notice.isSaved)) {
      putNotice(notice);
    }
  }

  /**
   * Completes when the 429 may be sent. A refusal below the ceiling can decide a verdict, so it is
   * stored first, unless the history is unavailable.
   */
  public CompletableFuture<Void> recordRefusal(
      String producer,
      long sequence,
      Refusal.Reason reason,
      Map<String, ? extends Number> countsByMatch) {
    Notice notice = new Notice(producer, sequence, reason, false);
    synchronized (this) {
      if (findNotice(producer, sequence) != null) {
        return completedFuture(null);
      }
      putNotice(notice);
    }
    recorder.addRefusal(reason, countsByMatch);
    CompletableFuture<Void> save =
        reason == Refusal.Reason.CEILING
            ? completedFuture(null)
            : recorder
                .flushCounts()
                .completeOnTimeout(null, MAX_REFUSAL_DELAY_MS, TimeUnit.MILLISECONDS);
    return save.thenRun(() -> noticeSender.accept(notice));
  }

  /** Records messages that a shadow cluster has refused or admitted. */
  public void recordObservation(Map<String, ? extends Number> countsByMatch) {
    recorder.addOffer(countsByMatch);
  }

  /** Records an attempt that began {@code ageMs} after the batch's first one. */
  public void recordRetry(
      String producer, long sequence, Map<String, Integer> countsByMatch, long ageMs) {
    if (ageMs >= HistoryRecorder.MIN_NOTED_WAIT_MS) {
      Notice notice = findNotice(producer, sequence);
      if (notice == null || notice.reason != Refusal.Reason.CEILING) {
        recorder.addRetry(countsByMatch, ageMs);
      }
    }
  }

  /** Records a saved part of a large batch. A refused batch counts as a whole, when it is saved. */
  public void recordPart(
      String producer, long sequence, Map<String, Integer> countsByMatch, long waitMs) {
    if (findNotice(producer, sequence) == null) {
      recorder.addPart(countsByMatch, waitMs);
    }
  }

  /** Records an acknowledgement, {@code waitMs} after the batch first reached this broker. */
  public void recordSave(
      String producer, long sequence, Map<String, Integer> countsByMatch, long waitMs) {
    Notice saved = null;
    synchronized (this) {
      Notice refusal = findNotice(producer, sequence);
      if (refusal != null) {
        if (refusal.isSaved) {
          return;
        }
        saved = new Notice(producer, sequence, refusal.reason, true);
        putNotice(saved);
      }
    }
    recorder.addSave(countsByMatch, saved != null, waitMs);
    if (saved != null) {
      noticeSender.accept(saved);
    }
  }

  private synchronized @Nullable Notice findNotice(String producer, long sequence) {
    Notice notice = noticesByProducer.get(producer);
    return notice != null && notice.sequence == sequence ? notice : null;
  }

  private void putNotice(Notice notice) {
    noticesByProducer.remove(notice.producer);
    noticesByProducer.put(notice.producer, notice);
    if (noticesByProducer.size() > MAX_PRODUCER_COUNT) {
      noticesByProducer.remove(noticesByProducer.keySet().iterator().next());
    }
  }
}
