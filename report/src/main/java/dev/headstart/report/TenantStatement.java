package dev.headstart.report;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.Tenant;
import dev.headstart.core.config.TenantScope;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.history.HistorySource;
import dev.headstart.core.message.Identifiers;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The part of a report that can go to one tenant: the verdicts on its matches, and its usage.
 *
 * @param endedEarly whether the range was shortened, because later messages are still unscored
 */
public record TenantStatement(
    String mode,
    long startMs,
    int durationS,
    long deadlineMs,
    boolean endedEarly,
    boolean contractHeld,
    boolean contractUnknown,
    TenantResult usage,
    List<MatchVerdict> matches,
    List<ContractWindow> windows) {

  /**
   * Judges a tenant's matches from a cluster's history.
   *
   * @param scope that of the requesting token; if null, all matches that the tenant owned in the
   *     range
   * @param maxBytes see {@link RangeReport#buildReport}
   * @param onlyMatch if not null, the statement judges no other match, and is faster to build
   */
  public static TenantStatement buildStatement(
      HistorySource source,
      String tenant,
      @Nullable TenantScope scope,
      @Nullable String onlyMatch,
      long fromMs,
      long toMs,
      Duration maxDuration,
      long maxBytes)
      throws IOException {
    TenantSettings settings = source.readTenants();
    if (!tenant.equals(Tenant.DEFAULT_NAME)
        && settings.ownerships().stream()
            .noneMatch(ownership -> ownership.tenant().equals(tenant))) {
      throw new InvalidInputException("the cluster has never had the tenant \"" + tenant + "\"");
    }
    TenantLedger owners = new TenantLedger(settings, fromMs / 1000);
    int requestedS = (int) Math.min(maxDuration.toSeconds(), (toMs - fromMs) / 1000) + 1;
    Predicate<String> isOwned =
        match ->
            !match.equals(MatchMerger.MERGED_NAME)
                && (scope != null
                    ? scope.includesMatch(match)
                    : owners.listOwners(match, requestedS).contains(tenant));
    MatchMerger merger = new MatchMerger(isOwned);
    Report report =
        RangeReport.buildTenantReport(
            source,
            fromMs,
            toMs,
            maxDuration,
            maxBytes,
            settings,
            onlyMatch == null ? merger : merger.selectMatch(onlyMatch));
    List<MatchVerdict> verdicts =
        report.matches().stream().filter(verdict -> isOwned.test(verdict.match())).toList();
    List<ContractWindow> windows = selectWindows(report, verdicts);
    boolean isHeld = windows.stream().allMatch(ContractWindow::held);
    boolean isUnknown = !isHeld && windows.stream().noneMatch(ContractWindow::isMissed);
    TenantResult usage =
        report.tenants().stream()
            .filter(result -> result.tenant().equals(tenant))
            .findAny()
            .orElse(new TenantResult(tenant, true, false, 0, 0, 0));
    return new TenantStatement(
        report.mode(),
        report.getStartMs(),
        report.timeline().size(),
        report.contract().deadlineMs(),
        report.parameters().containsKey("ended_early"),
        isHeld,
        isUnknown,
        new TenantResult(
            tenant, isHeld, isUnknown, usage.accepted(), usage.refused(), usage.coreSeconds()),
        verdicts,
        windows);
  }

  /** Returns the statement of one of the tenant's matches. */
  public MatchStatement selectMatch(String match) {
    String name = Identifiers.normalize(match);
    return new MatchStatement(
        mode,
        startMs,
        durationS,
        deadlineMs,
        MatchStatement.requireVerdict(matches, match),
        windows.stream()
            .filter(
                window ->
                    window.kind().equals(ContractWindow.UNSCORED) || window.match().equals(name))
            .toList());
  }

  /** A match's part of a window of all matches gets that match's name. */
  private static List<ContractWindow> selectWindows(Report report, List<MatchVerdict> verdicts) {
    Map<String, List<ContractWindow>> windowsByMatch =
        report.windows().stream().collect(Collectors.groupingBy(ContractWindow::match));
    List<ContractWindow> common =
        windowsByMatch.getOrDefault(ContractEvaluator.ALL_MATCHES, List.of());
    Set<ContractWindow> selected = new LinkedHashSet<>();
    common.stream()
        .filter(window -> window.kind().equals(ContractWindow.UNSCORED))
        .forEach(selected::add);
    for (MatchVerdict verdict : verdicts) {
      String match = verdict.match();
      List<ContractWindow> candidates =
          Stream.concat(windowsByMatch.getOrDefault(match, List.of()).stream(), common.stream())
              .toList();
      for (ContractWindow window :
          ContractEvaluator.selectWindows(
              candidates,
              match,
              second ->
                  report
                      .timeline()
                      .get(second)
                      .matches()
                      .getOrDefault(match, new MatchCounts(0, 0, 0)))) {
        selected.add(
            window.kind().equals(ContractWindow.UNSCORED) ? window : confineWindow(window, match));
      }
    }
    return selected.stream().sorted(Comparator.comparingInt(ContractWindow::startS)).toList();
  }

  private static ContractWindow confineWindow(ContractWindow window, String match) {
    String cause = window.cause();
    return new ContractWindow(
        window.kind(),
        match,
        window.startS(),
        window.endS(),
        window.offered(),
        window.refused(),
        window.required(),
        window.onTime(),
        window.held(),
        window.unknown(),
        cause == null ? null : WindowCauses.removeClusterFigures(cause));
  }
}
