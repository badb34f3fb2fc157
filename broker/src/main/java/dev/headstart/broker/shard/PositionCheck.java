package dev.headstart.broker.shard;

import java.util.List;

/**
 * The result of {@link ShardService#checkPosition}.
 *
 * @param timeMs no record of {@code available} has a later {@code received_ms}
 * @param resumeOffset the position's offset, or a lower one from which a recovery or a restore has
 *     removed the messages that the consumer had read
 * @param restarts the marks for a position in the shard's current history
 */
public record PositionCheck(
    OffsetRange available, long timeMs, long resumeOffset, List<RestartMark> restarts) {}
