package dev.headstart.cli.membership;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.cli.client.ClientOptions;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.version.UpgradeStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Shows and raises the cluster version. */
@Command(name = "upgrade", description = "Shows the cluster version, and finalizes an upgrade.")
public final class UpgradeCommand {
  private static final Duration ACTIVATION_TIMEOUT = Duration.ofSeconds(30);
  private static final long POLL_INTERVAL_MS = 200;

  @Command(
      name = "status",
      description = "Prints the cluster version, and the versions that each node supports.")
  void printStatus(
      @Mixin ClientOptions clientOptions,
      @Option(names = "--json", description = "Prints the body of GET /v1/admin/upgrade.")
          boolean json)
      throws IOException {
    UpgradeStatus status = sendRequest(clientOptions, "GET", "");
    if (json) {
      System.out.println(new String(Json.encode(status), UTF_8));
      return;
    }
    System.out.println("Cluster version " + status.clusterVersion());
    for (UpgradeStatus.Broker broker : status.brokers()) {
      System.out.printf(
          "broker %d: %s%n",
          broker.id(), broker.supported() == null ? "no answer" : "supports " + broker.supported());
    }
    for (UpgradeStatus.Agent agent : status.agents()) {
      System.out.printf("agent %s: supports %s%n", agent.id(), agent.versions().supported());
      new TreeMap<>(agent.versions().workerCounts())
          .forEach(
              (version, count) ->
                  System.out.printf(
                      "  workers that support up to version %d: %d%n", version, count));
    }
    if (status.isFinalized()) {
      System.out.println("There is nothing to finalize.");
    } else if (status.isFinalizing()) {
      System.out.printf(
          "Version %d is being finalized, so the previous release can no longer start.%n",
          status.targetVersion());
      status.obstacles().forEach(obstacle -> System.out.println("  " + obstacle));
    } else if (status.obstacles().isEmpty()) {
      System.out.printf(
          "Every node supports version %d. Run 'headstart upgrade finalize' to switch to it.%n",
          status.targetVersion());
    } else {
      System.out.printf("Version %d cannot be finalized yet:%n", status.targetVersion());
      status.obstacles().forEach(obstacle -> System.out.println("  " + obstacle));
    }
  }

  @Command(
      name = "finalize",
      description =
          "Switches to the newest version, if every node supports it. Earlier releases cannot start afterwards.")
  void finalizeUpgrade(@Mixin ClientOptions clientOptions)
      throws IOException, InterruptedException {
    UpgradeStatus status = sendRequest(clientOptions, "POST", "/finalize");
    if (status.isFinalized()) {
      System.out.printf("The cluster already has version %d.%n", status.clusterVersion());
      return;
    }
    int targetVersion = status.targetVersion();
    long deadlineNs = System.nanoTime() + ACTIVATION_TIMEOUT.toNanos();
    while (status.clusterVersion() < targetVersion) {
      if (System.nanoTime() - deadlineNs > 0) {
        throw new IOException(
            "version %d becomes active once every broker has saved it, which has not happened within %d s. Check 'headstart upgrade status', and repeat this command"
                .formatted(targetVersion, ACTIVATION_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL_MS);
      status = sendRequest(clientOptions, "GET", "");
    }
    System.out.printf("The cluster has version %d.%n", status.clusterVersion());
  }

  private static UpgradeStatus sendRequest(
      ClientOptions clientOptions, String method, String pathSuffix) throws IOException {
    return clientOptions.requestJson(
        Role.ADMIN,
        method,
        "/v1/admin/upgrade" + pathSuffix,
        null,
        AdminClient.ATTEMPT_TIMEOUT,
        UpgradeStatus.class);
  }
}
