package dev.headstart.cli.client;

import static java.util.Objects.requireNonNull;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.core.config.Units;
import dev.headstart.report.MatchStatement;
import dev.headstart.report.MatchVerdict;
import dev.headstart.report.RangeReport;
import dev.headstart.report.Report;
import dev.headstart.report.ReportFiles;
import dev.headstart.report.ReportSummary;
import dev.headstart.report.TenantStatement;
import dev.headstart.workload.RemoteHistory;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "report",
    description = "Judges a past time range and prices it, from the cluster's own history.")
public final class ReportCommand implements Callable<Integer> {
  private static final Duration MAX_DURATION = Duration.ofDays(8);

  @Option(
      names = "--from",
      required = true,
      paramLabel = "TIME",
      description = "The start, in ISO 8601 with a zone or in Unix milliseconds.")
  String from = "";

  @Option(
      names = "--to",
      paramLabel = "TIME",
      description = "The end, at most 8 days later (default: now).")
  @Nullable String to;

  @Option(
      names = "--match",
      paramLabel = "MATCH",
      description = "Writes only this match's verdict and windows, for its broadcaster.")
  @Nullable String match;

  @Option(
      names = "--tenant",
      paramLabel = "TENANT",
      description =
          "Writes only this tenant's verdicts and usage (default: the tenant of the token, if it has one).")
  @Nullable String tenant;

  @Mixin ReportOption output = new ReportOption();
  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    long fromMs = Units.parseTimeMs("--from", from);
    long toMs = to == null ? System.currentTimeMillis() : Units.parseTimeMs("--to", to);
    output.prepareOutput(List.of());
    Report report;
    try (HeadstartClient client = ClientOptions.connectClient(clientOptions.createConfig())) {
      RemoteHistory history = new RemoteHistory(client);
      String tokenTenant = history.readStatus().tenant();
      if (tokenTenant != null) {
        return printStatement(
            history.requestStatement(
                Objects.requireNonNullElse(tenant, tokenTenant), fromMs, toMs));
      } else if (tenant != null) {
        return printStatement(
            TenantStatement.buildStatement(
                history, tenant, null, match, fromMs, toMs, MAX_DURATION, Long.MAX_VALUE));
      }
      report = RangeReport.buildReport(history, match, fromMs, toMs, MAX_DURATION);
    } catch (RequestRejectedException e) {
      throw ClientOptions.createInputError(e);
    }
    PrintWriter writer = requireNonNull(spec).commandLine().getOut();
    Map<String, Object> parameters = report.parameters();
    writer.println(
        "From "
            + parameters.get("from")
            + " to "
            + parameters.get("to")
            + (report.mode().equals("shadow") ? ", on a shadow cluster" : "")
            + (parameters.containsKey("ended_early") ? "; " + parameters.get("ended_early") : ""));
    if (match != null) {
      return printStatement(MatchStatement.of(report, match));
    }
    if (output.file != null) {
      writer.println(
          "Wrote " + output.file + " and " + ReportFiles.writeReport(report, output.file));
    }
    report.matches().forEach(this::printVerdict);
    writer.println(ReportSummary.formatSummary(report));
    return report.contractHeld() ? 0 : 1;
  }

  private int printStatement(TenantStatement statement) throws IOException {
    PrintWriter writer = requireNonNull(spec).commandLine().getOut();
    Instant start = Instant.ofEpochMilli(statement.startMs());
    writer.println(
        "From "
            + start
            + " to "
            + start.plusSeconds(statement.durationS())
            + (statement.mode().equals("shadow") ? ", on a shadow cluster" : ""));
    if (match != null) {
      return printStatement(statement.selectMatch(match));
    }
    if (output.file != null) {
      writer.println(
          "Wrote " + output.file + " and " + ReportFiles.writeStatement(statement, output.file));
    }
    statement.matches().forEach(this::printVerdict);
    ReportSummary.formatFailedWindows(statement.windows(), statement.startMs())
        .forEach(writer::println);
    writer.println(ReportSummary.formatTenant(statement.usage()));
    return statement.contractHeld() ? 0 : 1;
  }

  private int printStatement(MatchStatement statement) throws IOException {
    PrintWriter writer = requireNonNull(spec).commandLine().getOut();
    if (output.file != null) {
      writer.println(
          "Wrote " + output.file + " and " + ReportFiles.writeStatement(statement, output.file));
    }
    printVerdict(statement.verdict());
    ReportSummary.formatFailedWindows(statement.windows(), statement.startMs())
        .forEach(writer::println);
    return statement.verdict().held() ? 0 : 1;
  }

  private void printVerdict(MatchVerdict verdict) {
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf(
            Locale.ROOT,
            "Match %s %s: %,d offered: %,d on time, %,d late, %,d refused%n",
            verdict.match().replaceAll("\\p{Cc}", "?"),
            ReportSummary.formatVerdict(verdict.held(), verdict.unknown()),
            verdict.offered(),
            verdict.onTime(),
            verdict.offered() - verdict.onTime() - verdict.refused(),
            verdict.refused());
  }
}
