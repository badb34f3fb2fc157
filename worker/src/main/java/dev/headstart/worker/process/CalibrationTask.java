package dev.headstart.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.task.TaskEvaluation;
import dev.headstart.core.task.TaskKind;
import dev.headstart.core.task.TaskProgress;
import dev.headstart.core.task.TaskRequest;
import dev.headstart.core.task.TaskResult;
import dev.headstart.core.task.TextBatch;
import dev.headstart.core.task.WorkerLoad;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Typical texts on which a new worker proves its scorer and takes its first rate measurement. */
final class CalibrationTask {
  static final List<String> TEXTS =
      List.of(
          "what a goal",
          "GOOOOAL!!! 😍⚽",
          "that was never a penalty, the referee has lost control of this game",
          "brilliant save from the keeper",
          "we need a substitution before half time or this is over",
          "terrible defending again 😡",
          "offside?",
          "best midfield performance I have seen all season #matchday",
          "red card! off he goes",
          "still 0-0 but we look the better side",
          "how did he miss that",
          "come on, five more minutes");

  private static final long MAX_DURATION_NS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int MAX_ROUNDS = 9;
  private static final int WARM_UP_ROUNDS = 100;

  private CalibrationTask() {}

  /**
   * Returns the messages per second of the median round. The fastest round would overstate the rate
   * of a scorer that compensates for an earlier delay, and the first tasks would be far too long.
   */
  static double measureRate(GuardedScorer scorer) {
    warmUpTaskPath(scorer);
    List<Long> durationsNs = new ArrayList<>();
    for (long totalNs = 0; durationsNs.size() < MAX_ROUNDS && totalNs < MAX_DURATION_NS; ) {
      long startNs = System.nanoTime();
      scorer.callScorer(TEXTS, Collections.nCopies(TEXTS.size(), ""));
      long elapsedNs = System.nanoTime() - startNs;
      durationsNs.add(elapsedNs);
      totalNs += elapsedNs;
    }
    Collections.sort(durationsNs);
    return RateEstimator.computeRate(TEXTS.size(), durationsNs.get(durationsNs.size() / 2));
  }

  /**
   * Gets the default model's loops compiled. A reserve worker would otherwise do that in a burst.
   */
  static void warmUpScorer(GuardedScorer scorer) {
    scorer.callUncapped(
        Collections.nCopies(WARM_UP_ROUNDS, TEXTS).stream().flatMap(List::stream).toList());
  }

  /** Returns the nanoseconds of a call with {@code textCount} texts, or the maximum if it fails. */
  static long measureCall(GuardedScorer scorer, int textCount) {
    long startNs = System.nanoTime();
    float[] scores =
        scorer.callScorer(TEXTS.subList(0, textCount), Collections.nCopies(textCount, ""));
    return TaskResult.isValidScore(scores[0]) ? System.nanoTime() - startNs : Long.MAX_VALUE;
  }

  /** Loads the classes that a task needs. A reserve worker would otherwise do so in a burst. */
  private static void warmUpTaskPath(GuardedScorer scorer) {
    TextBatch.Builder texts = new TextBatch.Builder();
    for (String text : TEXTS) {
      byte[] utf8 = text.getBytes(UTF_8);
      texts.append(utf8, 0, utf8.length);
    }
    TaskRequest task =
        TaskRequest.decode(new TaskRequest(0, TaskKind.BATCH, 0, texts.build()).encode());
    TaskEvaluation evaluation = new TaskEvaluation(task.kind(), TEXTS.size());
    float[] scores = scorer.callScorer(task.texts().decodeTexts(), task.texts().decodeLanguages());
    evaluation.recordCall(scores, 0);
    TaskProgress.decode(new TaskProgress(0, 0).encode());
    TaskResult.decode(
        new TaskResult(0, WorkerLoad.measure(List.of(task), 1), 0, 0, scores).encode());
  }
}
