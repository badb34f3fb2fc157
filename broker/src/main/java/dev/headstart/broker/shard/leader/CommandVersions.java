package dev.headstart.broker.shard.leader;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.core.version.VersionRange;
import dev.headstart.core.version.VersionedFeature;

/** The cluster version that a shard must have reached before its log may contain a command. */
final class CommandVersions {
  private CommandVersions() {}

  static int getRequiredVersion(ShardCommand command) {
    if (command instanceof ShardCommand.DelayedAppend delayed) {
      return getRequiredVersion(delayed.append());
    } else if (command instanceof ShardCommand.CombinedAppend combined) {
      return combined.members().stream()
          .mapToInt(member -> getRequiredVersion(member.batch()))
          .max()
          .orElse(VersionRange.FIRST_ROLLING_VERSION);
    } else if (command instanceof ShardCommand.Register register) {
      return getRequiredVersion(register.attempt().id());
    } else if (command instanceof ShardCommand.RegisterAndAppend both) {
      return getRequiredVersion(both.attempt().id());
    } else if (command instanceof ShardCommand.Refuse refusal) {
      return getRequiredVersion(refusal.attempt().id());
    } else if (command instanceof ShardCommand.Append append) {
      return getRequiredVersion(append.batch());
    } else if (command instanceof ShardCommand.AppendPart part) {
      return getRequiredVersion(part.batch());
    }
    return VersionRange.FIRST_ROLLING_VERSION;
  }

  private static int getRequiredVersion(BatchId batch) {
    return RequestIds.isKey(batch.producer())
        ? VersionedFeature.IDEMPOTENCY_KEYS.getClusterVersion()
        : VersionRange.FIRST_ROLLING_VERSION;
  }
}
