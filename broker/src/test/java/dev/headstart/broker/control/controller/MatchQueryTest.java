package dev.headstart.broker.control.controller;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.autoscaler.forecast.MatchForecast;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.signal.RateDetector;
import dev.headstart.autoscaler.signal.SignalKind;
import dev.headstart.autoscaler.signal.SignalReading;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.MatchStatusPage;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MatchQueryTest {
  private static final TenantSettings TENANTS =
      TenantSettings.ofConfigured(
          Tenants.of(
              HeadstartConfig.DEFAULTS.with("tenants", "{sky: {match_prefix: sky-}}").tenants()));
  private static final List<MatchForecast> MATCHES =
      Stream.of("(other matches)", "Final", "m1", "sky-1", "sky-final")
          .map(
              match ->
                  new MatchForecast(
                      match,
                      Phase.QUIET,
                      SignalReading.ofRates(new RateDetector()),
                      1,
                      1,
                      match.endsWith("1") ? List.of(SignalKind.EVENT) : List.of()))
          .toList();

  @ParameterizedTest
  @CsvSource({
    ", '', false, Final m1 sky-1 sky-final",
    ", FINAL, false, Final sky-final",
    ", '', true, m1 sky-1",
    "sky, '', false, sky-1 sky-final",
    "sky, m1, false, ''",
    "default, '', false, Final m1",
    "removed, '', false, ''"
  })
  void selectsAndCountsOnlyThePermittedMatches(
      String tenant, String search, boolean alertsOnly, String expectedNames) {
    MatchStatusPage page =
        new MatchQuery(tenant, search, alertsOnly, "", 10).selectPage(MATCHES, TENANTS);

    assertThat(String.join(" ", page.matches().stream().map(MatchStatus::match).toList()))
        .isEqualTo(expectedNames);
    assertThat(page.total()).isEqualTo(page.matches().size());
  }

  @Test
  void statusKeepsTheBusiestMatchesAmongManyAlertsOfSmallOnes() {
    List<MatchForecast> matches =
        IntStream.range(10, 70)
            .mapToObj(
                index ->
                    new MatchForecast(
                        "m" + index,
                        Phase.QUIET,
                        SignalReading.ofRates(new RateDetector()),
                        index < 50 ? index % 4 : 1000 * index,
                        1,
                        index < 50 ? List.of(SignalKind.EVENT) : List.of()))
            .toList();

    assertThat(StatusCalculator.describeMatches(matches, 4))
        .extracting(MatchStatus::match)
        .containsExactly("m10", "m11", "m68", "m69");
  }

  @Test
  void pagesEndWithTheLastMatch() {
    MatchStatusPage first = new MatchQuery(null, "", false, "", 2).selectPage(MATCHES, TENANTS);
    MatchStatusPage second =
        new MatchQuery(null, "", false, first.next(), 2).selectPage(MATCHES, TENANTS);

    assertThat(first.matches()).extracting(MatchStatus::match).containsExactly("Final", "m1");
    assertThat(second.matches())
        .extracting(MatchStatus::match)
        .containsExactly("sky-1", "sky-final");
    assertThat(second.total()).isEqualTo(4);
    assertThat(second.next()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "journal/many-matches.md: the history copies the status's 16 matches",
      withExceptions = AssertionError.class)
  void matchesForTheHistoryIncludeEveryAlert() {
    List<MatchForecast> matches =
        IntStream.range(0, 40)
            .mapToObj(
                index ->
                    new MatchForecast(
                        "m" + index,
                        Phase.ALERT,
                        SignalReading.ofRates(new RateDetector()),
                        1,
                        1,
                        List.of(SignalKind.EVENT)))
            .toList();

    assertThat(StatusCalculator.describeMatches(matches, StatusCalculator.MAX_MATCHES))
        .hasSameSizeAs(matches);
  }
}
