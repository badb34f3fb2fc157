package dev.headstart.report;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Cuts a run into the contract's windows and judges each.
 *
 * <ul>
 *   <li>For each match, 99% of offered messages are on time in each burst of any match (onset to 30
 *       s after the peak) and in what remains of each minute.
 *   <li>A refusal is a late message, except in a second above the ceiling of the cluster or of the
 *       match's tenant, or in an unwarned burst.
 *   <li>Each run of seconds above the ceiling admits 95% of the ceiling, and 99% of that is on
 *       time.
 *   <li>Nothing is refused in the minute after an unwarned burst's window, other bursts aside.
 *   <li>A window that holds by its counts is unknown if unobserved messages could fail it.
 * </ul>
 */
final class ContractEvaluator {
  private static final int BURST_TAIL_MS = 30_000;
  private static final int MINUTE_S = 60;
  private static final double MIN_ADMITTED_SHARE_OF_CEILING = 0.95;
  static final String ALL_MATCHES = "*";

  /** A burst that peaks at the ceiling exceeds it by rounding, which must not excuse refusals. */
  private static final double MIN_OVERLOAD_EXCESS_S = 0.02;

  /** The longest interval between the refusals and readmissions of one overload. */
  private static final int MAX_RETRY_INTERVAL_S = 2;

  private final TrafficCounts traffic;
  private final long[] admittedRates;
  private TrafficCounts.Series total;
  private final IntToDoubleFunction ceilingBySecond;
  private final BitSet ceilingRefusalSeconds;
  private final BitSet burstSeconds = new BitSet();
  private final BitSet overloadSeconds = new BitSet();
  private final BitSet refusalPermittedSeconds = new BitSet();
  private final List<ContractWindow> windows = new ArrayList<>();

  private record Sums(long offered, long refused, long required, long onTime) {
    long countLateRefusals() {
      return refused - (offered - required);
    }

    boolean isOnTime() {
      return onTime * 100 >= required * 99;
    }
  }

  /**
   * @param ceilingRefusalSeconds the seconds in which ingress gave the reason {@code ceiling}
   */
  ContractEvaluator(
      TrafficCounts traffic, IntToDoubleFunction ceilingBySecond, BitSet ceilingRefusalSeconds) {
    this.traffic = traffic;
    this.total = traffic.sumMatches();
    this.ceilingBySecond = ceilingBySecond;
    this.ceilingRefusalSeconds = ceilingRefusalSeconds;
    admittedRates =
        traffic
            .streamSeconds(
                second ->
                    total.getOffered(second)
                        - total.getRefused(second)
                        + total.getReadmitted(second))
            .toArray();
  }

  /** Returns the messages that the log took in each second. */
  long[] getAdmittedRates() {
    return admittedRates;
  }

  /**
   * Returns every window that has offered or unobserved messages, ordered by start. Call it once:
   * it changes the traffic through {@link TrafficCounts#acceptRetries}.
   */
  List<ContractWindow> judgeWindows(List<GroundTruth.Burst> bursts) {
    classifySeconds(bursts);
    traffic.acceptRetries(refusalPermittedSeconds);
    total = traffic.sumMatches();
    for (String match : traffic.getMatches()) {
      addMatchWindows(match, bursts);
    }
    addOverloadWindows();
    bursts.stream().filter(burst -> !burst.hasWarning()).forEach(this::addRecoveryWindow);
    windows.sort(Comparator.comparingInt(ContractWindow::startS));
    return windows;
  }

  long countPermittedRefusals() {
    return traffic.streamSeconds(second -> countPermittedRefusals(total, second)).sum();
  }

  private long countPermittedRefusals(TrafficCounts.Series series, int second) {
    return refusalPermittedSeconds.get(second)
        ? series.getRefused(second)
        : series.getQuotaRefused(second);
  }

  /** Returns the refused messages of {@code window} that count as late. */
  long countLateRefusals(ContractWindow window) {
    TrafficCounts.Series series =
        window.spansAllMatches() ? total : traffic.getSeries(window.match());
    boolean omitsBursts = window.kind().equals("minute") || window.kind().equals("recovery");
    return sumSeconds(
            series,
            window.startS(),
            window.endS(),
            second -> !(omitsBursts && burstSeconds.get(second)))
        .countLateRefusals();
  }

  /**
   * Returns the windows of {@code match}, the one that says where a report ends early, and its own
   * part of each failed window of all matches in which it was refused or over 1% late.
   */
  static List<ContractWindow> selectWindows(
      List<ContractWindow> windows, String match, IntFunction<MatchCounts> countsBySecond) {
    List<ContractWindow> selected = new ArrayList<>();
    for (ContractWindow window : windows) {
      if (window.spansAllMatches()
          ? window.kind().equals(ContractWindow.UNSCORED)
          : window.match().equals(match)) {
        selected.add(window);
      } else if (window.spansAllMatches() && window.isMissed()) {
        List<MatchCounts> counts =
            IntStream.range(window.startS(), window.endS()).mapToObj(countsBySecond).toList();
        long offered = counts.stream().mapToLong(MatchCounts::offered).sum();
        long refused = counts.stream().mapToLong(MatchCounts::refused).sum();
        long onTime = counts.stream().mapToLong(MatchCounts::onTime).sum();
        if (refused > 0 || onTime * 100 < offered * 99) {
          selected.add(
              new ContractWindow(
                  window.kind(),
                  ALL_MATCHES,
                  window.startS(),
                  window.endS(),
                  offered,
                  refused,
                  offered - refused,
                  onTime,
                  false,
                  false,
                  window.kind().equals("overload")
                      ? "Above the ceiling, less than 95% of the ceiling was admitted, or less than 99% of that was on time."
                      : "Messages were refused in the minute after a burst."));
        }
      }
    }
    return selected;
  }

  static int getStartS(GroundTruth.Burst burst) {
    return (int) (burst.onsetMs() / 1000);
  }

  static int getEndS(GroundTruth.Burst burst) {
    return (int) ((burst.peakMs() + BURST_TAIL_MS + 999) / 1000);
  }

  private void classifySeconds(List<GroundTruth.Burst> bursts) {
    findOverloadSeconds();
    findThrottledSeconds();
    refusalPermittedSeconds.or(overloadSeconds);
    for (GroundTruth.Burst burst : bursts) {
      burstSeconds.set(getStartS(burst), getEndS(burst));
      if (!burst.hasWarning()) {
        refusalPermittedSeconds.set(getStartS(burst), getEndS(burst));
      }
    }
  }

  private void findOverloadSeconds() {
    int startS = 0;
    double excessCount = 0;
    for (int second = 0; second < traffic.getDurationS(); second++) {
      double ceilingPerSecond = ceilingBySecond.applyAsDouble(second);
      long offeredCount = total.getOffered(second) - total.getQuotaRefused(second);
      if (offeredCount <= ceilingPerSecond) {
        startS = second + 1;
        excessCount = 0;
      } else {
        excessCount += offeredCount - ceilingPerSecond;
        overloadSeconds.set(
            startS, second + 1, excessCount > MIN_OVERLOAD_EXCESS_S * ceilingPerSecond);
      }
    }
  }

  /**
   * Producers that retry offer only what is admitted, so their overload shows as a run of {@code
   * ceiling} refusals and readmissions in which the ceiling was admitted. Its first and last second
   * are only partly overloaded.
   */
  private void findThrottledSeconds() {
    int startS = ceilingRefusalSeconds.nextSetBit(0);
    while (startS >= 0) {
      int endS = startS + 1;
      for (int second = endS;
          second < Math.min(traffic.getDurationS(), endS + MAX_RETRY_INTERVAL_S + 1);
          second++) {
        if (ceilingRefusalSeconds.get(second)
            || (total.getReadmitted(second) > 0 && admitsCeiling(second, second + 1))) {
          endS = second + 1;
        }
      }
      int edgeS = endS - startS > 2 ? 1 : 0;
      // The first refusals follow a surplus that ingress admitted in the same overload.
      int overloadStartS =
          overloadSeconds.get(startS)
              ? overloadSeconds.previousClearBit(startS) + 1
              : startS + edgeS;
      if (admitsCeiling(startS + edgeS, endS - edgeS)
          || admitsCeiling(overloadStartS, endS - edgeS)) {
        overloadSeconds.set(startS + edgeS, endS - edgeS);
        refusalPermittedSeconds.set(startS, endS);
      }
      startS = ceilingRefusalSeconds.nextSetBit(endS);
    }
  }

  private boolean admitsCeiling(int startS, int endS) {
    double admittedCount = 0;
    double ceilingCount = 0;
    for (int second = startS; second < endS; second++) {
      admittedCount += admittedRates[second];
      ceilingCount += ceilingBySecond.applyAsDouble(second);
    }
    return admittedCount >= MIN_ADMITTED_SHARE_OF_CEILING * ceilingCount;
  }

  private void addMatchWindows(String match, List<GroundTruth.Burst> bursts) {
    TrafficCounts.Series series = traffic.getSeries(match);
    for (GroundTruth.Burst burst : bursts) {
      Sums sums = sumSeconds(series, getStartS(burst), getEndS(burst), second -> true);
      String kind = burst.hasWarning() ? "burst" : "unwarned_burst";
      addWindow(kind, match, getStartS(burst), getEndS(burst), sums, sums.isOnTime());
    }
    for (int startS = 0; startS < traffic.getDurationS(); startS += MINUTE_S) {
      Sums sums =
          sumSeconds(series, startS, startS + MINUTE_S, second -> !burstSeconds.get(second));
      int endS = Math.min(startS + MINUTE_S, traffic.getDurationS());
      long unobservedCount = estimateUnobservedCount(series, startS, endS);
      if (sums.isOnTime()
          && unobservedCount > 0
          && sums.onTime * 100 < (sums.required + unobservedCount) * 99) {
        windows.add(createWindow("minute", match, startS, endS, sums, false, true));
      } else {
        addWindow("minute", match, startS, endS, sums, sums.isOnTime());
      }
    }
  }

  /**
   * Returns how many messages may have been late unobserved, at the match's rate in the window or
   * just before each gap, whichever is higher. Above the ceiling, producers may have to wait.
   */
  private long estimateUnobservedCount(TrafficCounts.Series series, int startS, int endS) {
    double count = 0;
    for (int second = startS; second < endS; second++) {
      TrafficCounts.Unobserved unobserved = series.getUnobserved(second);
      if (unobserved.durationMs() > 0
          && !refusalPermittedSeconds.get(second)
          && !series.isOverQuota(second)) {
        double rate =
            Math.max(
                computeRate(series, startS, endS),
                computeRate(series, Math.max(0, second - 5), second));
        count += unobserved.messageCount() + rate * unobserved.durationMs() / 1000;
      }
    }
    return (long) Math.ceil(count);
  }

  /** Returns the mean of the seconds that have messages, or 1 if none has. */
  private static double computeRate(TrafficCounts.Series series, int startS, int endS) {
    return IntStream.range(startS, endS)
        .mapToLong(series::getOffered)
        .filter(count -> count > 0)
        .average()
        .orElse(1);
  }

  private void addOverloadWindows() {
    int startS = overloadSeconds.nextSetBit(0);
    while (startS >= 0) {
      int endS = overloadSeconds.nextClearBit(startS);
      Sums sums = sumSeconds(total, startS, endS, second -> true);
      addWindow(
          "overload",
          ALL_MATCHES,
          startS,
          endS,
          sums,
          sums.isOnTime() && admitsCeiling(startS, endS));
      startS = overloadSeconds.nextSetBit(endS);
    }
  }

  private void addRecoveryWindow(GroundTruth.Burst burst) {
    int startS = getEndS(burst);
    Sums sums =
        sumSeconds(
            total,
            startS,
            startS + MINUTE_S,
            second -> !burstSeconds.get(second) && !overloadSeconds.get(second));
    addWindow(
        "recovery", ALL_MATCHES, startS, startS + MINUTE_S, sums, sums.countLateRefusals() == 0);
  }

  private Sums sumSeconds(TrafficCounts.Series series, int startS, int endS, IntPredicate filter) {
    long offered = 0;
    long refused = 0;
    long permittedRefusals = 0;
    long onTime = 0;
    for (int second = startS; second < Math.min(endS, traffic.getDurationS()); second++) {
      if (filter.test(second)) {
        offered += series.getOffered(second);
        refused += series.getRefused(second);
        onTime += series.getOnTime(second);
        permittedRefusals += countPermittedRefusals(series, second);
      }
    }
    return new Sums(offered, refused, offered - permittedRefusals, onTime);
  }

  private void addWindow(String kind, String match, int startS, int endS, Sums sums, boolean held) {
    if (sums.offered > 0 || sums.required > 0) {
      windows.add(createWindow(kind, match, startS, endS, sums, held, false));
    }
  }

  private ContractWindow createWindow(
      String kind, String match, int startS, int endS, Sums sums, boolean held, boolean unknown) {
    return new ContractWindow(
        kind,
        match,
        startS,
        Math.min(endS, traffic.getDurationS()),
        sums.offered,
        sums.refused,
        sums.required,
        sums.onTime,
        held,
        unknown,
        null);
  }
}
