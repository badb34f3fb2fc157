package dev.headstart.worker.provision;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.KubernetesConfig;
import dev.headstart.core.config.ProvisionerConfig;
import dev.headstart.core.config.SecurityConfig;
import dev.headstart.core.config.WarmTier;
import dev.headstart.core.control.TierSettings;
import dev.headstart.core.io.ResourceStack;
import dev.headstart.core.net.Transport;
import dev.headstart.worker.process.BrokerLinks;
import dev.headstart.worker.process.WorkerStatus;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class InstanceProvisionerTest implements WorkerListener {
  @TempDir Path directory;
  private final ResourceStack resources = new ResourceStack();

  @AfterEach
  void closeResources() {
    resources.close();
  }

  @Test
  void batchesInstancesAndRetriesThrottledCalls() throws Exception {
    InstanceProvisioner provisioner =
        createProvisioner(
            "launch) [ $(wc -l <calls) -gt 5 ] || exit 75; printf '%s\\n' \"$@\" >>instances", 30);
    List<String> workerIds = IntStream.range(0, 10).mapToObj(index -> "w" + index).toList();
    workerIds.stream().map(provisioner::launch).toList().forEach(CompletableFuture::join);

    assertThat(readLines("calls").subList(1, 4))
        .extracting(call -> call.split(" ", -1).length - 1)
        .containsExactly(4, 4, 2);
    assertThat(readLines("instances"))
        .containsExactlyInAnyOrderElementsOf(workerIds.stream().map(id -> "a--" + id).toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, OperatorCommand.EXIT_THROTTLED})
  void retriesABadInstanceWithoutBlockingItsBatch(int exitCode) throws IOException {
    InstanceProvisioner provisioner =
        createProvisioner(
            "resume) case \"$*\" in *bad*) [ -f stopped ] || { echo still stopping >&2; exit "
                + exitCode
                + "; };; esac",
            30);
    CompletableFuture<Void> bad = provisioner.resume("bad", TierSettings.DEFAULT);
    Stream.of("w1", "w2", "w3")
        .map(id -> provisioner.resume(id, TierSettings.DEFAULT))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(provisioner.findCallFailure("bad"))
        .contains(
            new CallFailure(
                "provisioner.resume exited with code " + exitCode + ": still stopping",
                exitCode != 1));
    Files.createFile(directory.resolve("stopped"));
    bad.join();
    assertThat(provisioner.findCallFailure("bad")).isEmpty();
  }

  @Test
  void returnsToFullBatchesAfterAnOutage() throws IOException {
    InstanceProvisioner provisioner =
        createProvisioner("resume) [ $# = 1 ] || [ -f sizes ] || exit 1; echo $# >>sizes", 30);
    IntStream.range(0, 20)
        .mapToObj(index -> provisioner.resume("w" + index, TierSettings.DEFAULT))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(readLines("sizes")).startsWith("1").contains("4").hasSizeLessThan(10);
  }

  @Test
  void batchesEachTierApartAndNamesItInTheEnvironment() throws IOException {
    InstanceProvisioner provisioner =
        createProvisioner("suspend) echo $HEADSTART_TIER $HEADSTART_TIER_KIND $* >>tiers", 30);
    CompletableFuture.allOf(
            provisioner.suspend("w1", TierSettings.DEFAULT),
            provisioner.suspend("w2", new TierSettings("off", WarmTier.Kind.STOPPED, 0, 0, 0)))
        .join();
    assertThat(readLines("tiers"))
        .containsExactlyInAnyOrder("warm hibernated a--w1", "off stopped a--w2");
  }

  @Test
  void finishesACancelledResumeOfAnIdleWorker() {
    CompletableFuture<Object> resumedIds = new CompletableFuture<>();
    InstanceProvider idleWorkers =
        (InstanceProvider)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {InstanceProvider.class},
                (proxy, method, arguments) ->
                    switch (method.getName()) {
                      case "resumeInstances" -> resumedIds.complete(arguments[0]);
                      case "stopsSuspendedWorkers" -> false;
                      default -> List.of();
                    });
    BrokerLinks brokers =
        resources.add(new BrokerLinks(Transport.createForAgent(SecurityConfig.DEFAULTS)));
    resources
        .add(new InstanceProvisioner("a", ProvisionerConfig.DEFAULTS, idleWorkers, brokers, this))
        .resume("w1", TierSettings.DEFAULT)
        .cancel(false);

    assertThat(resumedIds).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(List.of("a--w1"));
  }

  @Test
  void listsOnlyItsOwnInstances() {
    InstanceProvisioner provisioner =
        createProvisioner(
            "list) printf 'a--w1\\r\\n\\n a--w2 \\na-b--w3\\nb--w4\\ndatabase\\n'", 30);

    assertThat(provisioner.list().join()).containsExactlyInAnyOrder("w1", "w2");
  }

  @Test
  void terminatesDuringAndAfterARunningLaunch() throws Exception {
    InstanceProvisioner provisioner =
        createProvisioner(
            "launch) until grep -q terminate calls; do sleep 0.05; done; echo created >>calls", 30);
    CompletableFuture<Void> launch = provisioner.launch("w1");
    while (!readLines("calls").contains("launch a--w1")) {
      Thread.sleep(10);
    }
    provisioner.terminate("w1").join();

    assertThat(launch).isCancelled();
    assertThat(readLines("calls"))
        .containsExactly("list", "launch a--w1", "terminate a--w1", "created", "terminate a--w1");
  }

  @Test
  void terminatesEveryInstanceOnClose() throws IOException {
    createProvisioner("launch) true", 30).launch("w1").join();
    resources.close();

    assertThat(readLines("calls")).containsExactly("list", "launch a--w1", "terminate a--w1");
  }

  @Test
  void refusesToStartWhenListExceedsItsTimeout() {
    assertThatThrownBy(() -> createProvisioner("list) sleep 600", 1))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining("provisioner.list timed out after 1000 ms");
  }

  @Override
  public void onProcessStart(String workerId, long pid) {}

  @Override
  public void onStatus(String workerId, WorkerStatus status) {}

  @Override
  public void onExit(String workerId, int exitCode) {}

  /** Every verb appends its call to a file; {@code verbCase} is one case of a shell script. */
  @Test
  void terminatesOnlyTheListedInstancesThatALostAgentAbandoned() throws Exception {
    InstanceProvisioner provisioner =
        createProvisioner(
            "list) printf 'b--w1\\nb--w2\\nc--w1\\n';; terminate) echo \"$@\" >ended.new; mv ended.new ended",
            30);

    provisioner.setAbandonedWorkers(Map.of("b", List.of("w1", "w3")));
    assertThat(provisioner.list().join()).isEmpty();

    while (!Files.exists(directory.resolve("ended"))) {
      Thread.sleep(10);
    }
    assertThat(readLines("ended")).containsExactly("b--w1");
  }

  private InstanceProvisioner createProvisioner(String verbCase, int timeoutSeconds) {
    String script =
        "cd \"$0\"; echo \"$*\" >>calls; verb=$1; shift; case $verb in " + verbCase + ";; esac";
    Function<String, List<String>> command =
        verb -> List.of("/bin/sh", "-c", script, directory.toString(), verb);
    ProvisionerConfig config =
        new ProvisionerConfig(
            command.apply("launch"),
            command.apply("suspend"),
            command.apply("resume"),
            command.apply("terminate"),
            command.apply("list"),
            Duration.ofSeconds(timeoutSeconds),
            4,
            1,
            KubernetesConfig.DEFAULTS);
    return resources.add(
        new InstanceProvisioner(
            "a",
            config,
            new CommandProvider(config, Optional.empty()),
            resources.add(new BrokerLinks(Transport.createForAgent(SecurityConfig.DEFAULTS))),
            this));
  }

  private List<String> readLines(String fileName) throws IOException {
    return Files.readAllLines(directory.resolve(fileName));
  }
}
