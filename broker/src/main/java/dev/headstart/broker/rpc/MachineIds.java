package dev.headstart.broker.rpc;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.io.FileTrees;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Names the machine of a broker, so that two replicas of a group never share one. */
final class MachineIds {
  private static final List<Path> IDENTITY_FILES =
      List.of(Path.of("/proc/sys/kernel/hostname"), Path.of("/proc/sys/kernel/random/boot_id"));

  private MachineIds() {}

  /**
   * Only running brokers are compared, so the name may change at a reboot. It avoids
   * /etc/machine-id, which is the same on machines cloned from one image.
   */
  static String resolveMachineId(HeadstartConfig config, int brokerId) {
    String machineId = config.node().machineId().orElseGet(MachineIds::detectMachineId);
    return config.cluster().singleMachine() ? machineId + "/broker-" + brokerId : machineId;
  }

  private static String detectMachineId() {
    try {
      List<String> parts = new ArrayList<>();
      for (Path file : IDENTITY_FILES) {
        if (FileTrees.exists(file)) {
          parts.addAll(Files.readAllLines(file));
        }
      }
      return parts.isEmpty() ? InetAddress.getLocalHost().getHostName() : String.join("/", parts);
    } catch (IOException e) {
      throw new InvalidInputException("cannot identify this machine; set node.machine_id", e);
    }
  }
}
