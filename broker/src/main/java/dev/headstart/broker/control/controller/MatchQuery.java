package dev.headstart.broker.control.controller;

import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.MatchStatusPage;
import dev.headstart.core.history.HistoryNote;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of the live matches.
 *
 * @param tenant the tenant of the request's token, if it has one
 * @param search text that a name must contain, in any case
 * @param alertsOnly whether a match must have an alert
 * @param after the name after which the page starts
 */
public record MatchQuery(
    @Nullable String tenant, String search, boolean alertsOnly, String after, int limit) {
  /** {@code matches} are in the order of their names. */
  public MatchStatusPage selectPage(List<MatchForecast> matches, TenantSettings tenants) {
    Predicate<String> isPermitted = createScopeFilter(tenants);
    String text = search.toLowerCase(Locale.ROOT);
    List<MatchForecast> selected =
        matches.stream()
            .filter(match -> !match.match().equals(HistoryNote.OTHER_MATCHES))
            .filter(match -> !alertsOnly || !match.alertSignals().isEmpty())
            .filter(match -> match.match().toLowerCase(Locale.ROOT).contains(text))
            .filter(match -> isPermitted.test(match.match()))
            .toList();
    List<MatchForecast> remaining =
        selected.stream().filter(match -> match.match().compareTo(after) > 0).toList();
    List<MatchStatus> page =
        remaining.stream().limit(limit).map(StatusCalculator::describeMatch).toList();
    return new MatchStatusPage(
        page, selected.size(), remaining.size() > limit ? page.get(limit - 1).match() : null);
  }

  private Predicate<String> createScopeFilter(TenantSettings tenants) {
    if (tenant == null) {
      return match -> true;
    }
    return tenants
        .findScope(tenant)
        .<Predicate<String>>map(scope -> scope::includesMatch)
        .orElse(match -> false);
  }
}
