package dev.headstart.replication.ratis;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.headstart.core.config.ReplicationConfig;
import dev.headstart.replication.ReplicatedGroup;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.RaftServerConfigKeys.Rpc;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Ratis's settings. journal/replicated-log.md has the evidence for each. */
final class RatisSettings {
  static final SizeInBytes MAX_LOG_RECORD_SIZE =
      SizeInBytes.valueOf(ReplicatedGroup.MAX_ENTRY_BYTES + 1024L);
  private static final long MAX_SEGMENT_BYTES = 16 << 20;

  private RatisSettings() {}

  static RaftProperties createProperties(ReplicationConfig config, Path storageDirectory) {
    RaftProperties properties = new RaftProperties();
    properties.set(RaftConfigKeys.Rpc.TYPE_KEY, RatisRpcType.class.getName());
    // With a single volume, Ratis formats it if listing it fails. The second one never exists.
    RaftServerConfigKeys.setStorageDir(
        properties, List.of(storageDirectory.toFile(), storageDirectory.resolve("none").toFile()));

    TimeDuration electionTimeout =
        TimeDuration.valueOf(config.electionTimeout().toMillis(), MILLISECONDS);
    // LeaderFailureDetector acts first. Ratis's own election would compete with its candidate.
    Rpc.setTimeoutMin(properties, electionTimeout.multiply(2));
    Rpc.setTimeoutMax(properties, electionTimeout.multiply(3));
    Rpc.setFirstElectionTimeoutMin(properties, electionTimeout);
    Rpc.setFirstElectionTimeoutMax(properties, electionTimeout.multiply(2));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(
        properties, electionTimeout.multiply(6));
    // By default Ratis closes the server for good after a pause of 60 s.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    // A new replica becomes a voter within this many entries of the commit index.
    RaftServerConfigKeys.setStagingCatchupGap(properties, 20);
    RaftServerConfigKeys.setStagingTimeout(properties, TimeDuration.valueOf(20, SECONDS));
    // No call id is ever retried: the state machines remove duplicates themselves.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, TimeDuration.ONE_SECOND);

    long segmentBytes = Math.min(MAX_SEGMENT_BYTES, config.snapshotLogSize().bytes() / 4);
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf(segmentBytes));
    Log.setPurgeGap(properties, 1);
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf(2 * MAX_SEGMENT_BYTES));
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf(4096));
    Log.Appender.setBufferByteLimit(properties, MAX_LOG_RECORD_SIZE);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_LOG_RECORD_SIZE.getSize() + 8));
    // Above the limits on pending writes and appends in flight: a full queue blocks its producer
    // under the log's lock, which the consumer needs after a failed write.
    Log.setQueueElementLimit(properties, 1 << 20);
    Log.setQueueByteLimit(properties, SizeInBytes.valueOf(20 * MAX_LOG_RECORD_SIZE.getSize()));
    // An entry counts towards a majority only after its fsync.
    Log.setUnsafeFlushEnabled(properties, false);
    Log.setAsyncFlushEnabled(properties, false);
    // Logging each commit index would double the entries and the fsyncs.
    Log.setLogMetadataEnabled(properties, false);
    // InboundRpc orders appends, so a follower can write one while it syncs the previous one.
    Log.setAppendEntriesComposeEnabled(properties, false);
    return properties;
  }
}
