package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.function.CallTotals;
import dev.headstart.autoscaler.function.FunctionDirective;
import dev.headstart.autoscaler.function.FunctionReading;
import dev.headstart.broker.dispatch.FunctionAllowance;
import dev.headstart.broker.dispatch.FunctionReport;
import dev.headstart.core.config.FunctionsConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Joins the brokers' function reports into one reading, and divides the controller's directive
 * among the brokers. Not thread-safe.
 */
final class FunctionCensus {
  /** A broker that misses two reports gets no share. */
  private static final long REPORT_TIMEOUT_MS = 600;

  private record ReceivedReport(FunctionReport report, long receivedMs) {}

  private final FunctionsConfig config;
  private final Map<Integer, Long> lastAnswerMsByInstance = new HashMap<>();
  private final Map<Integer, ReceivedReport> reportsByBroker = new TreeMap<>();
  private CallTotals calls = CallTotals.ZERO;
  private long censusStartMs;

  FunctionCensus(FunctionsConfig config) {
    this.config = config;
  }

  void acceptReport(FunctionReport report, long nowMs) {
    report.instanceIds().forEach(id -> lastAnswerMsByInstance.put(id, nowMs));
    reportsByBroker.put(report.brokerId(), new ReceivedReport(report, nowMs));
    calls = calls.plus(report.calls());
  }

  /** Returns what was reported in the {@code elapsedMs} since the previous reading. */
  FunctionReading takeReading(long elapsedMs, long nowMs) {
    long idleTimeoutMs = config.idleTimeout().toMillis();
    lastAnswerMsByInstance.values().removeIf(answerMs -> nowMs - answerMs > idleTimeoutMs);
    reportsByBroker.values().removeIf(last -> nowMs - last.receivedMs() > REPORT_TIMEOUT_MS);
    int aliveCount = lastAnswerMsByInstance.size();
    int answeredCount =
        (int) lastAnswerMsByInstance.values().stream().filter(ms -> ms > censusStartMs).count();
    int startingCount =
        reportsByBroker.values().stream().mapToInt(last -> last.report().startingCount()).sum();
    double billedMs =
        config.billing() == FunctionsConfig.Billing.REQUEST
            ? calls.billedMs()
            : (double) aliveCount * elapsedMs + calls.startMs();
    FunctionReading reading =
        new FunctionReading(
            answeredCount, aliveCount, startingCount, calls, config.price() * billedMs / 1000);
    calls = CallTotals.ZERO;
    return reading;
  }

  /** Returns the allowances by broker id, if the controller runs on {@code controllerId}. */
  Map<Integer, FunctionAllowance> divideDirective(FunctionDirective directive, int controllerId) {
    censusStartMs = directive.censusStartMs();
    List<FunctionReport> reports =
        reportsByBroker.values().stream().map(ReceivedReport::report).toList();
    List<FunctionReport> survivors =
        reports.stream().filter(report -> report.brokerId() != controllerId).toList();
    Map<Integer, Integer> concurrencies = divideCount(directive.concurrency(), reports);
    Map<Integer, Integer> fallbacks = divideCount(directive.concurrency(), survivors);
    Map<Integer, Integer> startCounts = divideCount(directive.startCount(), reports);
    Map<Integer, FunctionAllowance> allowances = new TreeMap<>();
    concurrencies.forEach(
        (brokerId, concurrency) ->
            allowances.put(
                brokerId,
                new FunctionAllowance(
                    concurrency,
                    fallbacks.getOrDefault(brokerId, concurrency),
                    directive.roundId(),
                    startCounts.getOrDefault(brokerId, 0),
                    directive.holdMs())));
    return allowances;
  }

  /** Divides {@code count} in proportion to the demands, and what exceeds them evenly. */
  private static Map<Integer, Integer> divideCount(int count, List<FunctionReport> reports) {
    double totalDemand = reports.stream().mapToDouble(FunctionReport::demand).sum();
    double scale = totalDemand > count ? count / totalDemand : 1;
    double evenShare = Math.max(0, count - totalDemand) / reports.size();
    Map<Integer, Integer> shares = new HashMap<>();
    double exactSum = 0;
    long roundedSum = 0;
    for (FunctionReport report : reports) {
      exactSum += scale * report.demand() + evenShare;
      shares.put(report.brokerId(), (int) (Math.round(exactSum) - roundedSum));
      roundedSum = Math.round(exactSum);
    }
    return shares;
  }
}
