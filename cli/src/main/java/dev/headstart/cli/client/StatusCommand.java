package dev.headstart.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.cli.common.CountFormatter;
import dev.headstart.core.Json;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.control.FunctionStatus;
import dev.headstart.core.control.LoadStatus;
import dev.headstart.core.control.MatchStatus;
import dev.headstart.core.control.MatchStatusPage;
import dev.headstart.core.control.TenantStatus;
import dev.headstart.core.control.TierStatus;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URLEncoder;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints {@code GET /v1/status}. */
@Command(
    name = "status",
    description = "Shows readiness, the controller, brokers, shards, workers and load.")
public final class StatusCommand implements Callable<Integer> {
  private static final int MAX_STATUS_MATCH_COUNT = 16;

  @Option(names = "--json", description = "Prints the whole status as JSON.")
  boolean json;

  @Option(
      names = "--matches",
      arity = "0..1",
      fallbackValue = "",
      paramLabel = "TEXT",
      description = "Lists every live match instead, or those whose names contain TEXT.")
  @Nullable String matchSearch;

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (matchSearch != null) {
      printMatches(matchSearch);
    } else if (json) {
      requireNonNull(spec)
          .commandLine()
          .getOut()
          .println(clientOptions.getJson("/v1/status", JsonNode.class).toPrettyString());
    } else {
      printStatus(clientOptions.getJson("/v1/status", ClusterStatus.class));
    }
    return 0;
  }

  private void printStatus(ClusterStatus status) {
    printRow("Readiness", status.readiness().verdict().name().replace('_', ' '));
    status.warnings().forEach(warning -> printRow("Warning", warning));
    if (status.tenant() == null) {
      printCluster(status);
    }
    for (TenantStatus tenant : status.tenants()) {
      printRow(
          "Tenant",
          "%s: %,.0f/s offered, %,.0f/s refused%s%s"
              .formatted(
                  tenant.tenant(),
                  tenant.offeredRate(),
                  tenant.refusedRate(),
                  tenant.ceiling() == null ? "" : "; ceiling %,.0f/s".formatted(tenant.ceiling()),
                  tenant.alert() ? "; alert" : ""));
    }
    status.matches().forEach(this::printMatch);
    if (status.matches().size() >= MAX_STATUS_MATCH_COUNT) {
      printRow("Matches", "these are the alerted and the busiest; --matches lists all");
    }
  }

  /** With {@code --json}, prints one JSON line for each match. */
  private void printMatches(String search) throws IOException {
    for (String after = ""; after != null; ) {
      MatchStatusPage page =
          clientOptions.getJson(
              "/v1/status/matches?limit=1000&search=%s&after=%s"
                  .formatted(encodeParameter(search), encodeParameter(after)),
              MatchStatusPage.class);
      for (MatchStatus match : page.matches()) {
        if (json) {
          requireNonNull(spec)
              .commandLine()
              .getOut()
              .println(new String(Json.encode(match), UTF_8));
        } else {
          printMatch(match);
        }
      }
      after = page.next();
    }
  }

  private static String encodeParameter(String text) {
    return URLEncoder.encode(text, UTF_8);
  }

  private void printMatch(MatchStatus match) {
    printRow(
        "Match",
        "%s: %,.0f/s%s%s"
            .formatted(
                match.match(),
                match.offeredRate(),
                match.alert() ? ", alert" : "",
                match.terms().isEmpty() ? "" : " (" + String.join(", ", match.terms()) + ")"));
  }

  private void printCluster(ClusterStatus status) {
    ClusterStatus.Controller controller = status.controller();
    if (controller == null) {
      printRow("Controller", "none");
    } else {
      printRow(
          "Controller",
          "broker %d, epoch %d, policy %s, phase %s"
              .formatted(
                  controller.brokerId(), controller.epoch(), status.policy(), status.phase()));
    }
    ClusterStatus.Workers workers = status.workers();
    printRow(
        "Workers",
        "%d hot, %d starting, %d warm; %s on %s"
            .formatted(
                workers.hot(),
                workers.starting(),
                workers.warm(),
                CountFormatter.formatCount(status.fleet().slots(), "slot"),
                CountFormatter.formatCount(status.fleet().agents(), "agent")));
    status
        .load()
        .models()
        .forEach(
            (model, count) ->
                printRow(
                    "Model", model + " on " + CountFormatter.formatCount(count, "hot worker")));
    for (TierStatus tier : status.fleet().tiers()) {
      printRow(
          "Warm tier",
          "%s: %d warm, %d suspending, %d resuming"
              .formatted(tier.name(), tier.warm(), tier.suspending(), tier.resuming()));
    }
    FunctionStatus functions = status.fleet().functions();
    if (functions != null) {
      printRow(
          "Functions",
          "%d of %d instances ready, %d starting; start %d ms; %d%% of the hourly budget used"
              .formatted(
                  functions.ready(),
                  functions.target(),
                  functions.starting(),
                  functions.startMs(),
                  Math.round(100 * functions.budgetUsed())));
    }
    if (!status.fleet().learned().isEmpty()) {
      printRow(
          "Learned",
          status.fleet().learned().entrySet().stream()
              .map(
                  entry ->
                      entry.getKey()
                          + " "
                          + BigDecimal.valueOf(entry.getValue())
                              .stripTrailingZeros()
                              .toPlainString())
              .collect(Collectors.joining(", ")));
    }
    LoadStatus load = status.load();
    printRow(
        "Load",
        "%,.0f/s offered, %,.0f/s refused, backlog %,d; capacity %,.0f/s, ceiling %,.0f/s"
            .formatted(
                load.offeredRate(),
                load.refusedRate(),
                load.backlog(),
                load.capacity(),
                status.ceiling()));
    printRow("Cost", "%,.0f core-seconds".formatted(status.cost().coreSeconds()));
    for (ClusterStatus.Broker broker : status.brokers()) {
      printRow(
          "Broker " + broker.id(),
          "%s, pid %s, %s%s"
              .formatted(
                  broker.url(),
                  Objects.toString(broker.pid(), "unknown"),
                  broker.healthy() ? "healthy" : "NOT REPORTING",
                  broker.zone() == null ? "" : ", zone " + broker.zone()));
    }
    for (ClusterStatus.Shard shard : status.shards()) {
      printRow(
          "Shard " + shard.id(),
          "leader %s, replicas %s, backlog %,d"
              .formatted(
                  Objects.toString(shard.leader(), "none"), shard.replicas(), shard.backlog()));
    }
  }

  /** Match names come from producers, so control characters must not reach the terminal. */
  private void printRow(String label, String value) {
    requireNonNull(spec)
        .commandLine()
        .getOut()
        .printf("%-11s %s%n", label, value.replaceAll("\\p{Cc}", "?"));
  }
}
