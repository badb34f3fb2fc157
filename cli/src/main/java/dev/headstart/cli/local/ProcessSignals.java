package dev.headstart.cli.local;

import java.io.IOException;

/** Sends the POSIX signals that {@link Process} does not offer to the nodes of a local cluster. */
public final class ProcessSignals {
  private ProcessSignals() {}

  /** Sends {@code signal}, a name such as {@code STOP}, to the process of {@code node}. */
  public static void sendSignal(NodeProcess node, String signal)
      throws IOException, InterruptedException {
    sendSignal(node.getProcess().toHandle(), signal);
  }

  public static void sendSignal(ProcessHandle process, String signal)
      throws IOException, InterruptedException {
    String pid = Long.toString(process.pid());
    if (new ProcessBuilder("/bin/sh", "-c", "kill -s \"$0\" \"$1\"", signal, pid).start().waitFor()
        != 0) {
      throw new IOException("cannot send SIG" + signal + " to process " + pid);
    }
  }
}
