package dev.headstart.system.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.Json;
import dev.headstart.core.control.ScalingDecision;
import dev.headstart.core.message.SeriesRow;
import dev.headstart.report.Contract;
import dev.headstart.report.ContractWindow;
import dev.headstart.report.MatchStatement;
import dev.headstart.report.MatchVerdict;
import dev.headstart.report.Report;
import dev.headstart.report.ReportBuilder;
import dev.headstart.report.ReportFiles;
import dev.headstart.system.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The figures of the dashboard, a statement and examples/on-air for given data, in a real browser.
 */
@Tag("long")
class PageFiguresTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long FIRST_ROW_MS = NOW_MS - 600_000;

  @AutoClose static Browser browser;
  @AutoClose PageServer server;

  @BeforeAll
  static void startBrowser() {
    browser = Browser.start();
  }

  @BeforeEach
  void startServer() throws IOException {
    server = new PageServer();
    putJson("/v1/history", Map.of("samples", List.of()));
    putJson("/v1/decisions", Map.of("decisions", List.of()));
    putJson("/v1/matches", Map.of("matches", describeMatches("m1", "m2")));
    putJson("/v1/status/matches", Map.of("matches", List.of(), "total", 0));
    addMatch("m1");
    addMatch("m2");
  }

  @AfterEach
  void closePage() {
    browser.driver().get("about:blank");
  }

  @Test
  void pagesAllLiveMatchesAndKeepsAClickedOneAcrossAReload() throws Exception {
    putJson(
        "/v1/status/matches", Map.of("matches", describeMatches("m1"), "total", 301, "next", "m1"));
    putJson("/v1/status/matches?after", Map.of("matches", describeMatches("m2"), "total", 301));
    openDashboard("m1");
    browser.waitForText("#match-count", "1 of 301");

    browser.findElement("#next-matches").click();
    browser.waitForText("#match-count", "page 1");
    browser.findElement("#next-matches").click();
    browser.waitForText("#matches", "m2");
    runScript("document.querySelector('#matches tr[data-match] td').click();");
    browser.driver().navigate().refresh();

    browser.waitForText("#players", "player of m2");
    assertThat(readText("#players")).doesNotContain("player of m1");
  }

  @Test
  void listsTheAlertsThatTheStatusOmits() throws Exception {
    putJson("/v1/status/matches?alerts_only", Map.of("matches", describeMatches("m2"), "total", 1));
    openDashboard("m1");

    browser.findElement("#alerts-only").click();

    browser.waitForText("#matches", "m2");
    assertThat(readText("#matches")).doesNotContain("m1");
  }

  @Test
  void namesAnEventAsTheReasonOfAnAlert() throws Exception {
    openDashboard(
        List.of(
            Map.of(
                "match", "m1", "offered_rate", 5, "alert", true, "signals", Map.of("event", 1))));

    assertThat(readText("#matches")).contains("alert: event");
  }

  @Test
  void reportPagesAndSearchesALongTable() throws IOException {
    openStatement(
        new MatchVerdict("m1", true, false, 1, 0, 1),
        IntStream.range(0, 300)
            .mapToObj(
                index ->
                    new ContractWindow(
                        "minute", "match-" + index, 0, 60, 1, 0, 1, 1, true, false, null))
            .toArray(ContractWindow[]::new));
    assertThat(readText("main")).contains("1 to 200 of 300").doesNotContain("match-299");

    browser.findElement(".pager input").sendKeys("match-299");

    assertThat(readText("main")).contains("1 to 1 of 1", "match-299");
  }

  @Test
  void creditsEachAlertToItsOwnMatch() {
    openUrl("/index.html");
    renderDecisions(createDecision(0, "alert on m1"), createDecision(27, "alert on m2"));

    assertThat(readText("#decisions")).contains("alert on m1", "alert on m2");
  }

  @Test
  void joinsOnlyConsecutiveDecisionsOfOneMatch() {
    openUrl("/index.html");
    renderDecisions(
        createDecision(0, "alert on 7 (event): 100/s"),
        createDecision(1, "alert on 7 (event): 200/s"),
        createDecision(2, "alert on 8 (event): 200/s"),
        createDecision(3, "alert on 7 (event): 200/s"));

    assertThat(readText("#decisions")).containsOnlyOnce("steps").contains("in 2 steps", "on 8");
  }

  @Test
  void statementOfAnOutageSaysUnknownAndWhy() throws IOException {
    openStatement(
        new MatchVerdict("m1", false, true, 0, 0, 0),
        new ContractWindow("minute", "m1", 0, 60, 0, 0, 0, 0, false, true, "An outage."));

    assertThat(readText(".tile strong")).isEqualTo("Unknown");
    assertThat(readText("main")).contains("An outage.").doesNotContain("Held", "100%", "NaN");
  }

  @Test
  void reportIncludesTheRefusalsAfterTheLastScoredMessage() throws Exception {
    openDashboard();
    selectEndedMatch("m1");
    browser.findElement("#report").click();

    assertThat(waitForReportParameter("to_ms", NOW_MS)).isGreaterThan(FIRST_ROW_MS + 20_000);
  }

  @Test
  void reportDoesNotUseTheRangeOfThePreviousMatch() throws Exception {
    long startMs = FIRST_ROW_MS - 3_600_000;
    putSeries("m2", startMs);
    openDashboard();
    selectEndedMatch("m1");
    runScript(
        """
        const selector = document.getElementById("match");
        selector.value = "m2";
        selector.dispatchEvent(new Event("change"));
        document.getElementById("report").click();""");

    assertThat(waitForReportParameter("from_ms", 0)).isLessThanOrEqualTo(startMs);
  }

  @Test
  void showsOtherMatchesWhileAMatchNamedWithDotsIsLive() throws Exception {
    openDashboard("..", "m1");
    waitForScript("document.querySelector('#players.stale, #players > *') !== null");

    assertThat(readText("#players")).contains("player of m1");
  }

  @Test
  void findsTheTopPlayerOnALaterPage() throws Exception {
    putJson("/v1/matches/m1", Map.of("players", List.of(describePlayer("p1", 1)), "next", "p1"));
    putJson("/v1/matches/m1?after", Map.of("players", List.of(describePlayer("p2", 500))));
    openDashboard("m1");
    browser.waitForText("#players", "p1");

    assertThat(readText("#players")).contains("p2");
  }

  @Test
  void offersAMatchOfALaterPage() throws Exception {
    putJson("/v1/matches", Map.of("matches", describeMatches("m1"), "next", "m1"));
    putJson("/v1/matches?after", Map.of("matches", describeMatches("m2")));
    openDashboard();
    browser.waitForText("#match", "m1");

    assertThat(readText("#match")).contains("m2");
  }

  @Test
  void doesNotDenyThePlayersOfEndedMatches() throws Exception {
    openDashboard();
    waitForScript("document.querySelector('#players > *') !== null");

    assertThat(readText("#players")).doesNotContain("No scored message names a player");
  }

  @Test
  void drawsEveryLiveMatchOrSaysHowManyItOmits() throws Exception {
    String[] matches =
        IntStream.rangeClosed(1, 7).mapToObj(index -> "m" + index).toArray(String[]::new);
    Stream.of(matches).forEach(this::addMatch);
    openDashboard(matches);
    browser.waitForText("#sentiment-chart", "m1");

    assertThat(readText("section:has(#sentiment-chart)")).containsAnyOf("m7", "6 of 7");
  }

  @Test
  void showsTheBusiestOfManyMatchesAndNoScoresOfTheirSum() throws Exception {
    List<String> matches = List.of("(other matches)", "m1", "m2", "m3", "m4", "m5", "m6", "m7");
    matches.forEach(this::addMatch);
    openDashboard(
        matches.stream()
            .map(
                match ->
                    Map.<String, Object>of(
                        "match",
                        match,
                        "signals",
                        Map.of(),
                        "alert",
                        false,
                        "offered_rate",
                        match.equals("m7") ? 2000 : 5))
            .toList());
    browser.waitForText("#sentiment-chart", "m1");

    assertThat(readText("#sentiment-chart")).contains("m7").doesNotContain("other");
    assertThat(readText("#match")).doesNotContain("other");
    assertThat(readText("#matches tr:nth-child(2)")).startsWith("m7");
  }

  @Test
  void drawsNoSentimentAcrossMinutesWithoutMessages() {
    openUrl("/index.html");
    Object hasGap =
        runScript(
            """
            let plot;
            uPlot = new Proxy(uPlot, { construct: (type, parameters) => (plot = new type(...parameters)) });
            const rows = [0, 5, 240, 245].map(second => ({ start_ms: 1000 * second, mean_score: 0.5 }));
            (await import("/assets/charts.js")).renderSentiment([{ label: "m1", rows }], 5000);
            return !plot.series[1].spanGaps && plot.data[1].includes(null);""");

    assertThat(hasGap).as("the curve has a gap").isEqualTo(true);
  }

  @ParameterizedTest
  @CsvSource({"'[0, 5, 240, 245]'", "'[0, 40, 80, 120]'"})
  void drawsOnlyScoresThatOccurred(String seconds) {
    openUrl("/index.html");

    // The scores alternate between 0.8 and -0.8 at each pause.
    Object pixelCounts =
        runScript(
            """
            document.body.classList.add("loaded");
            let plot;
            uPlot = new Proxy(uPlot, { construct: (type, parameters) => (plot = new type(...parameters)) });
            const rows = %s.map(second => ({ start_ms: 1000 * second, mean_score: Math.floor(second / 40) %% 4 ? 0.8 : -0.8 }));
            (await import("/assets/charts.js")).renderSentiment([{ label: "m1", rows }], 15000);
            await new Promise(resolve => setTimeout(resolve, 300));
            const countPixels = (low, high) => {
              const top = plot.valToPos(high, "y", true);
              const { data } = plot.ctx.getImageData(plot.bbox.left, top, plot.bbox.width, plot.valToPos(low, "y", true) - top);
              return data.filter((blue, index) => index %% 4 === 2 && blue - data[index - 2] > 80).length;
            };
            return [countPixels(0.7, 0.9) > 0, countPixels(-0.9, -0.7) > 0, countPixels(-0.7, 0.7)];"""
                .formatted(seconds));

    assertThat(pixelCounts).isEqualTo(List.of(true, true, 0L));
  }

  @Test
  void reportOfAnOverloadDoesNotCallPermittedRefusalsLate() throws IOException {
    ReportBuilder builder = new ReportBuilder("live", "signal", new Contract(2000, 1000), 60);
    for (int second = 0; second < 60; second++) {
      builder.addOffered("m1", second, 1500);
      builder.addRefused("m1", second, 500);
      builder.addScored("m1", second, 100, 1000);
    }
    Report report = builder.build(Report.Cost.sumParts(1, 0, 0, 1), null, Optional.empty());
    server.bodiesByPath.put(
        "/report.html", new String(ReportFiles.formatPage(report, Integer.MAX_VALUE), UTF_8));

    openUrl("/report.html");

    assertThat(readText(".tiles"))
        .contains("Held", "Late messages\n0\n", "Permitted refusals\n30,000");
    assertThat(readText("main")).contains("opening fleet", "Parameters");
  }

  @ParameterizedTest
  @CsvSource({
    "200, text/html, <p>Sign in",
    "200, application/json, {}",
    "403, text/html, No",
    "429, text/plain, Wait"
  })
  void pagesShowNoFiguresFromAProxyAndRecover(int status, String mediaType, String body)
      throws Exception {
    openDashboard("m1");
    server.proxyAnswer = new PageServer.ProxyAnswer(status, mediaType, body);
    browser.waitForText("#connection", "Stale");
    server.proxyAnswer = null;
    browser.waitForText("#connection", "Live");

    server.proxyAnswer = new PageServer.ProxyAnswer(status, mediaType, body);
    browser.driver().get("about:blank");
    openGraphic();
    browser.waitForText("#detail", "No broker answers");
    server.proxyAnswer = null;
    browser.waitForText("#detail", "0 messages");
  }

  @Test
  void graphicShowsNoOldFiguresWithoutABroker() throws Exception {
    openGraphic();
    browser.waitForText("#detail", "0 messages");
    runScript(
        "addRow({ start_ms: Date.now() - 116_000, count: 200, positive_count: 200, mean_score: 1 });");

    server.close();

    browser.waitForText("#detail", "Reconnecting");
    assertThat(readText("#shares b")).isEqualTo("–");
  }

  @Test
  void keepsTheKeyboardFocusWhenADecisionArrives() {
    openUrl("/index.html");
    ScalingDecision first = createDecision(0, "alert on m1");
    renderDecisions(first);
    runScript("document.querySelector('#decision-0 summary').focus();");
    renderDecisions(first, createDecision(90, "load has risen"));

    assertThat(runScript("return document.activeElement.tagName;")).isEqualTo("SUMMARY");
  }

  @Test
  void showsTheReasonOfADecisionOnAPhone() {
    browser
        .driver()
        .executeCdpCommand(
            "Emulation.setDeviceMetricsOverride",
            Map.of("width", 390, "height", 800, "deviceScaleFactor", 1, "mobile", false));
    try {
      openUrl("/index.html");
      renderDecisions(createDecision(0, "alert on m1"));
      Number rightEdge =
          (Number)
              runScript(
                  "return document.querySelector('#decision-0').getBoundingClientRect().right;");

      assertThat(rightEdge.intValue()).isLessThanOrEqualTo(390);
    } finally {
      browser.driver().executeCdpCommand("Emulation.clearDeviceMetricsOverride", Map.of());
    }
  }

  @Test
  void statementOfAnOverloadHasOneOnTimeShare() throws IOException {
    openStatement("m1", 400);

    assertThat(readText(".tile:nth-child(3) strong")).isEqualTo(readText("td:nth-child(6)"));
    assertThat(readText("main")).contains("The load exceeded the ceiling");
  }

  @Test
  void statementNamesAMatchThatIsNamedWithAnAsterisk() throws IOException {
    openStatement("*", 0);

    assertThat(readText("td:nth-child(3)")).isEqualTo("*");
  }

  @Test
  void graphicShowsThePositiveShareOfItsTwoMinutes() throws IOException {
    openGraphic();
    runScript(
        """
        addRow({ start_ms: Date.now() - 4000, count: 200, positive_count: 200, mean_score: 1 });
        addRow({ start_ms: Date.now() - 1000, count: 1, positive_count: 0, mean_score: -1 });
        renderRows();""");

    assertThat(readText("#shares b")).isIn("99%", "100%");
  }

  @Test
  void graphicCountsAtMost120Seconds() throws IOException {
    openGraphic();
    Object rowCount =
        runScript(
            """
            const nowMs = Date.now();
            for (let age = 130; age >= 0; age--) {
              addRow({ start_ms: nowMs - 1000 * age, count: 1, positive_count: 1, mean_score: 1 });
            }
            renderRows();
            return rows.length;""");

    assertThat((Long) rowCount).isLessThanOrEqualTo(120);
  }

  @Test
  void graphicShowsEachTeamOnceAndItsNameAsText() throws IOException {
    openGraphic();
    Object curveCount =
        runScript(
            """
            const row = { start_ms: Date.now(), count: 4, positive_count: 1, mean_score: 0 };
            addRow({ ...row, tag: "<img src=x>" });
            addRow({ ...row, tag: "away" });
            addRow({ ...row, tag: "away" });
            addRow({ ...row, tag: "home", positive_count: 3 });
            document.querySelector("main").dataset.live = "true";
            renderRows();
            return document.querySelectorAll("polyline").length;""");

    assertThat(curveCount).isEqualTo(3L);
    assertThat(runScript("return document.querySelector('#shares').innerText;").toString().lines())
        .containsExactly("75% positive: home", "25% positive: away", "25% positive: <img src=x>");
    assertThat(readText("#detail")).startsWith("12 messages");
  }

  @Test
  void graphicDropsMessagesOlderThanTwoMinutes() throws IOException {
    openGraphic();
    runScript(
        """
        addRow({ start_ms: Date.now() - 119_500, count: 200, positive_count: 200, mean_score: 1 });
        await new Promise(resolve => setTimeout(resolve, 3000));""");

    assertThat(readText("#detail")).doesNotContain("200");
  }

  @Test
  void graphicStaysLiveWhileItsBrokerSendsKeepAlives() throws IOException {
    openGraphic();
    Object isLive =
        runScript(
            """
            addRow({ start_ms: Date.now(), count: 1, positive_count: 1, mean_score: 1 });
            await new Promise(resolve => setTimeout(resolve, SILENCE_TIMEOUT_MS + 500));
            return document.querySelector("main").dataset.live;""");

    assertThat(isLive).isEqualTo("true");
  }

  private void openUrl(String path) {
    browser.driver().get(server.getUrl() + path);
  }

  private void openDashboard(String... liveMatches) throws Exception {
    openDashboard(describeMatches(liveMatches));
  }

  private void openDashboard(List<Map<String, Object>> liveMatches) throws Exception {
    server.bodiesByPath.put(
        "/v1/status",
        """
        {"time_ms": %d, "age_ms": 0, "phase": "quiet", "matches": %s, "events": [], "brokers": [],
         "shards": [], "warnings": [], "fleet": {}, "workers": {}, "cost": {}, "parameters": {},
         "load": {"refused_rate_by_reason": {}}, "readiness": {"verdict": "ready", "reasons": []}}"""
            .formatted(NOW_MS, formatJson(liveMatches)));
    openUrl("/index.html");
    browser.waitForText("#connection", "Live");
  }

  private void openStatement(String match, long refusedCount) throws IOException {
    long onTimeCount = 1000 - refusedCount;
    ContractWindow window =
        new ContractWindow(
            "minute",
            match,
            0,
            60,
            1000,
            refusedCount,
            onTimeCount,
            onTimeCount,
            true,
            false,
            null);
    MatchVerdict verdict = new MatchVerdict(match, true, false, 1000, refusedCount, onTimeCount);
    openStatement(verdict, window);
  }

  private void openStatement(MatchVerdict verdict, ContractWindow... windows) throws IOException {
    MatchStatement statement =
        new MatchStatement("live", NOW_MS, 60, 2000, verdict, List.of(windows));
    server.bodiesByPath.put(
        "/statement.html", new String(ReportFiles.formatPage(statement, Integer.MAX_VALUE), UTF_8));
    openUrl("/statement.html");
  }

  private void openGraphic() throws IOException {
    for (String name : List.of("index.html", "on-air.js")) {
      server.bodiesByPath.put(
          "/" + name, Files.readString(Path.of("..", "examples", "on-air", name)));
    }
    openUrl("/index.html#brokers=" + server.getUrl());
  }

  private void addMatch(String match) {
    putJson(
        "/v1/matches/" + match,
        Map.of("players", List.of(describePlayer("player of " + match, 100))));
    putSeries(match, FIRST_ROW_MS);
  }

  private void putSeries(String match, long startMs) {
    server.bodiesByPath.put(
        "/v1/matches/" + match + "/series",
        formatJson(new SeriesRow(startMs, null, 100, 0.5, 100, 0)) + "\n");
  }

  private void putJson(String path, Object value) {
    server.bodiesByPath.put(path, formatJson(value));
  }

  private long waitForReportParameter(String name, long defaultValue) throws Exception {
    TestCluster.waitUntil("a report is requested", () -> !server.reportQueries.isEmpty());
    return Stream.of(server.reportQueries.get(0).split("&", -1))
        .filter(parameter -> parameter.startsWith(name + "="))
        .mapToLong(parameter -> Long.parseLong(parameter.substring(name.length() + 1)))
        .findFirst()
        .orElse(defaultValue);
  }

  private static void selectEndedMatch(String match) throws Exception {
    browser.waitForText("#match", match);
    browser.findElement("#match option[value=" + match + "]").click();
    browser.waitForText("#players", "player of " + match);
    browser.waitForText("#sentiment-chart", "0.5");
  }

  /** For a page without a status, which polls no decisions and shows no panel by itself. */
  private static void renderDecisions(ScalingDecision... decisions) {
    runScript(
        """
        document.body.classList.add("loaded");
        (await import("/assets/panels.js")).renderDecisions(%s);"""
            .formatted(formatJson(decisions)));
  }

  private static ScalingDecision createDecision(int second, String reason) {
    return new ScalingDecision(
        1,
        second,
        NOW_MS + 1000L * second,
        "alert",
        new ScalingDecision.Actions(0, 17, 0, 0),
        Map.of("offered_rate", 100.0),
        List.of(),
        reason);
  }

  private static List<Map<String, Object>> describeMatches(String... matches) {
    return Stream.of(matches)
        .map(match -> Map.<String, Object>of("match", match, "signals", Map.of()))
        .toList();
  }

  private static Map<String, Object> describePlayer(String player, long count) {
    return Map.of("player", player, "count", count);
  }

  private static String formatJson(Object value) {
    return new String(Json.encode(value), UTF_8);
  }

  private static String readText(String selector) {
    return browser.readText(selector);
  }

  private static void waitForScript(String condition) throws Exception {
    TestCluster.waitUntil(condition, () -> (Boolean) runScript("return " + condition));
  }

  /** Runs {@code body} as an async function, and waits for its result. */
  private static Object runScript(String body) {
    return browser.driver().executeScript("return (async () => {" + body + "})();");
  }
}
