package dev.headstart.worker.provision;

import dev.headstart.core.control.TierSettings;
import java.io.IOException;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * A platform whose instances each run {@code headstart worker}. Calls block, run concurrently and
 * are idempotent. A call that the platform asks to repeat later throws {@link ThrottledException}.
 */
public interface InstanceProvider {
  void launchInstances(List<String> instanceIds) throws IOException, InterruptedException;

  void suspendInstances(List<String> instanceIds, TierSettings tier)
      throws IOException, InterruptedException;

  void resumeInstances(List<String> instanceIds, TierSettings tier)
      throws IOException, InterruptedException;

  /** Succeeds for an instance that does not exist. */
  void terminateInstances(List<String> instanceIds) throws IOException, InterruptedException;

  /**
   * Includes suspended instances, and may include those of other agents. An omission is only a
   * hint. A provider that knows of an instance's end passes its id and exit code to {@code
   * exitListener}.
   */
  List<String> listInstances(ObjIntConsumer<String> exitListener)
      throws IOException, InterruptedException;

  /** See {@link WorkerDriver#stopsSuspendedWorkers}. */
  boolean stopsSuspendedWorkers();
}
