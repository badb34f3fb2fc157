package dev.headstart.broker.backup;

import static dev.headstart.core.net.TrafficClass.HEARTBEAT;
import static dev.headstart.core.net.TrafficClass.QUERY;
import static dev.headstart.core.net.TrafficClass.SNAPSHOT;

import dev.headstart.broker.cluster.topology.RestoreState;
import dev.headstart.broker.rpc.Codec;
import dev.headstart.broker.rpc.RpcMethod;
import dev.headstart.core.Json;
import dev.headstart.replication.GroupId;
import dev.headstart.replication.snapshot.SnapshotManifest.StoredFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** The calls between brokers for backups and restores. Each may be repeated. */
final class BackupMethods {
  /** One group's part of a backup. */
  record Part(UUID backupId, GroupId group) {}

  /**
   * A shard fails it if it refers to a lane outside {@code knownLanes}, which the cut would omit.
   */
  record PauseRequest(Part part, List<Integer> knownLanes, long timeoutMs) {}

  /** With {@code repairsFirst}, the replica verifies its file, and replaces a damaged one. */
  record ReadRequest(
      Part part, String name, long offsetBytes, int lengthBytes, boolean repairsFirst) {}

  record WriteRequest(Part part, String name, long offsetBytes, ByteBuffer chunk) {
    byte[] encode() {
      byte[] header = Json.encode(new ReadRequest(part, name, offsetBytes, 0, false));
      return ByteBuffer.allocate(Integer.BYTES + header.length + chunk.remaining())
          .putInt(header.length)
          .put(header)
          .put(chunk.duplicate())
          .array();
    }

    static WriteRequest decode(byte[] bytes) {
      int end = Integer.BYTES + ByteBuffer.wrap(bytes).getInt();
      ReadRequest header =
          Json.decode(Arrays.copyOfRange(bytes, Integer.BYTES, end), ReadRequest.class);
      return new WriteRequest(
          header.part(),
          header.name(),
          header.offsetBytes(),
          ByteBuffer.wrap(bytes, end, bytes.length - end));
    }
  }

  record FileRequest(Part part, StoredFile file) {}

  /** How far one replica has come with a backup. */
  enum Progress {
    INCOMPLETE,
    UPLOADED,
    INSTALLED
  }

  /** Acknowledgements wait between this call and the next, so neither may queue behind data. */
  static final RpcMethod<PauseRequest, Boolean> PAUSE_LEADER =
      RpcMethod.ofJson(500, "pause leader", HEARTBEAT, PauseRequest.class, Boolean.class);

  static final RpcMethod<Part, StoredFile> RESUME_LEADER =
      RpcMethod.ofJson(501, "resume leader", HEARTBEAT, Part.class, StoredFile.class);

  static final RpcMethod<ReadRequest, byte[]> READ_CHUNK =
      RpcMethod.of(502, "read backup", SNAPSHOT, Codec.ofJson(ReadRequest.class), Codec.BYTES);

  static final RpcMethod<UUID, Boolean> RENEW_BACKUP =
      RpcMethod.ofJson(503, "renew backup", QUERY, UUID.class, Boolean.class);

  static final RpcMethod<UUID, Boolean> CLOSE_BACKUP =
      RpcMethod.ofJson(504, "close backup", HEARTBEAT, UUID.class, Boolean.class);

  /** Fails unless the receiver has saved this state, and acts on it. */
  static final RpcMethod<RestoreState, Boolean> CONFIRM_RESTORE =
      RpcMethod.ofJson(510, "confirm restore", QUERY, RestoreState.class, Boolean.class);

  /** Returns how many messages the shard had admitted before the call. For its leader. */
  static final RpcMethod<GroupId, Long> COUNT_MESSAGES =
      RpcMethod.ofJson(511, "count messages", QUERY, GroupId.class, Long.class);

  static final RpcMethod<WriteRequest, Boolean> WRITE_CHUNK =
      RpcMethod.of(
          512,
          "write backup",
          SNAPSHOT,
          new Codec<>(WriteRequest::encode, WriteRequest::decode),
          Codec.ofJson(Boolean.class));

  static final RpcMethod<FileRequest, Boolean> COMPLETE_FILE =
      RpcMethod.ofJson(513, "complete file", SNAPSHOT, FileRequest.class, Boolean.class);

  static final RpcMethod<Part, Progress> READ_PROGRESS =
      RpcMethod.ofJson(514, "read progress", QUERY, Part.class, Progress.class);

  /** Starts appending the entry that installs the backup. For the group's leader. */
  static final RpcMethod<Part, Boolean> INSTALL_BACKUP =
      RpcMethod.ofJson(515, "install backup", QUERY, Part.class, Boolean.class);

  private BackupMethods() {}
}
