package dev.headstart.worker.provision;

import dev.headstart.core.config.ProvisionerConfig;
import dev.headstart.core.control.TierSettings;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.ObjIntConsumer;

/** Manages instances through the operator's own commands. Thread-safe. */
public record CommandProvider(ProvisionerConfig config, Optional<String> zone)
    implements InstanceProvider {

  @Override
  public void launchInstances(List<String> instanceIds) throws IOException, InterruptedException {
    runCommand("launch", config.launch(), Map.of(), instanceIds);
  }

  @Override
  public void suspendInstances(List<String> instanceIds, TierSettings tier)
      throws IOException, InterruptedException {
    if (config.suspend().isEmpty()) {
      throw new IOException(
          "provisioner.suspend is not set; set autoscaler.max_warm_workers to 0 on the brokers");
    }
    runCommand("suspend", config.suspend(), createEnvironment(tier), instanceIds);
  }

  @Override
  public void resumeInstances(List<String> instanceIds, TierSettings tier)
      throws IOException, InterruptedException {
    // Without the command, no instance was suspended.
    if (!config.resume().isEmpty()) {
      runCommand("resume", config.resume(), createEnvironment(tier), instanceIds);
    }
  }

  @Override
  public void terminateInstances(List<String> instanceIds)
      throws IOException, InterruptedException {
    runCommand("terminate", config.terminate(), Map.of(), instanceIds);
  }

  @Override
  public List<String> listInstances(ObjIntConsumer<String> exitListener)
      throws IOException, InterruptedException {
    return runCommand("list", config.list(), Map.of(), List.of())
        .lines()
        .map(String::strip)
        .toList();
  }

  @Override
  public boolean stopsSuspendedWorkers() {
    return true;
  }

  private String runCommand(
      String verb, List<String> words, Map<String, String> environment, List<String> arguments)
      throws IOException, InterruptedException {
    Map<String, String> variables = new HashMap<>(environment);
    zone.ifPresent(name -> variables.put("HEADSTART_ZONE", name));
    return new OperatorCommand(verb, words, variables, config.timeout()).run(arguments);
  }

  private static Map<String, String> createEnvironment(TierSettings tier) {
    return Map.of(
        "HEADSTART_TIER",
        tier.name(),
        "HEADSTART_TIER_KIND",
        tier.kind().name().toLowerCase(Locale.ROOT));
  }
}
