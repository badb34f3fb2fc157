package dev.headstart.core.config;

import static dev.headstart.core.config.ConfigChecks.require;
import static dev.headstart.core.config.ConfigChecks.requirePositive;

import java.time.Duration;
import java.util.List;

/**
 * The {@code provisioner} section of an agent. Without commands or a pod template, workers are the
 * agent's child processes. Each command is a program and its arguments, and runs without a shell;
 * all but {@code list} get instance ids as further arguments and must be idempotent.
 *
 * @param launch creates instances that each run {@code headstart worker}
 * @param suspend suspends instances, keeping their memory; optional without a warm pool
 * @param resume resumes suspended instances
 * @param terminate destroys instances, and succeeds for those that do not exist
 * @param list prints the id of each existing instance on its own line
 * @param timeout a command that runs longer is killed and counts as failed
 * @param batchSize the most instance ids in one call
 * @param maxConcurrentCalls the most simultaneous calls of each command
 */
public record ProvisionerConfig(
    List<String> launch,
    List<String> suspend,
    List<String> resume,
    List<String> terminate,
    List<String> list,
    Duration timeout,
    int batchSize,
    int maxConcurrentCalls,
    KubernetesConfig kubernetes) {
  public static final ProvisionerConfig DEFAULTS =
      new ProvisionerConfig(
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          List.of(),
          Duration.ofSeconds(30),
          100,
          8,
          KubernetesConfig.DEFAULTS);

  public ProvisionerConfig {
    String requirement = "must be set if and only if launch is set";
    require(suspend.isEmpty() || !launch.isEmpty(), "suspend", "needs launch");
    require(
        resume.isEmpty() == suspend.isEmpty(),
        "resume",
        "must be set if and only if suspend is set");
    require(
        launch.isEmpty() || kubernetes.podTemplate().isEmpty(),
        "launch",
        "must not be set together with kubernetes.pod_template");
    require(terminate.isEmpty() == launch.isEmpty(), "terminate", requirement);
    require(list.isEmpty() == launch.isEmpty(), "list", requirement);
    requirePositive(timeout, "timeout");
    require(batchSize >= 1 && batchSize <= 1000, "batch_size", "must be between 1 and 1000");
    require(
        maxConcurrentCalls >= 1 && maxConcurrentCalls <= 64,
        "max_concurrent_calls",
        "must be between 1 and 64");
  }

  public boolean hasCommands() {
    return !launch.isEmpty();
  }
}
