package dev.headstart.core.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.version.ClusterVersion;
import dev.headstart.core.version.VersionRange;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The first request on every internal connection, and its response. The request offers a range of
 * cluster versions, and the response narrows it to the highest that both nodes support.
 *
 * <p>The encoding is the same in all versions: the lowest and highest version (2 bytes each), the
 * broker id (4), the generation (8), the nonce (8), and the cluster id and the machine id, each as
 * a length (2) and UTF-8 text. From version 3 the two numbers of {@code clusterVersion} follow (2
 * each). Further bytes are ignored, so a later version can append fields.
 */
public record Handshake(
    int minVersion, int maxVersion, PeerIdentity identity, ClusterVersion clusterVersion) {
  public static final MessageType TYPE = MessageType.fromAnyNode(0, "handshake");

  private static final int FIXED_BYTES = 32;
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  /** Returns the handshake with which this release offers all its versions. */
  public static Handshake createOffer(PeerIdentity identity) {
    return createOffer(identity, ClusterVersion.UNKNOWN);
  }

  /** Returns the offer of a broker whose cluster has {@code clusterVersion}. */
  public static Handshake createOffer(PeerIdentity identity, ClusterVersion clusterVersion) {
    VersionRange supported = VersionRange.getSupported();
    return new Handshake(supported.min(), supported.max(), identity, clusterVersion);
  }

  public VersionRange getVersions() {
    return new VersionRange(minVersion, maxVersion);
  }

  /** Sends this offer, and returns the peer's response. */
  public CompletableFuture<Handshake> sendOffer(Connection connection) {
    return connection.request(TYPE, encode(), TIMEOUT).thenApply(Handshake::decode);
  }

  /** Returns the response to a peer's {@code offer}, or throws if the nodes are incompatible. */
  public Handshake acceptOffer(Handshake offer) throws RemoteException {
    int version = Math.min(maxVersion, offer.maxVersion);
    if (version < Math.max(minVersion, offer.minVersion)) {
      throw new RemoteException(
          ErrorCode.UNSUPPORTED_VERSION,
          "this node is too %s: it supports %s, and the broker %s"
              .formatted(
                  offer.maxVersion < minVersion ? "old" : "new",
                  offer.getVersions(),
                  getVersions()));
    }
    String ownId = identity.clusterId();
    String offeredId = offer.identity.clusterId();
    if (!ownId.isEmpty() && !offeredId.isEmpty() && !ownId.equals(offeredId)) {
      throw new RemoteException(
          ErrorCode.FOREIGN_CLUSTER, "its cluster is %s, expected %s".formatted(ownId, offeredId));
    }
    ClusterVersion latest = clusterVersion.merge(offer.clusterVersion);
    Optional<String> violation =
        latest
            .findViolation("this node", offer.getVersions())
            .or(() -> latest.findViolation("the broker", getVersions()));
    if (violation.isPresent()) {
      throw new RemoteException(ErrorCode.UNSUPPORTED_VERSION, violation.get());
    }
    return new Handshake(version, version, identity, clusterVersion);
  }

  public byte[] encode() {
    byte[] clusterId = identity.clusterId().getBytes(UTF_8);
    byte[] machineId = identity.machineId().getBytes(UTF_8);
    return ByteBuffer.allocate(FIXED_BYTES + clusterId.length + machineId.length)
        .putShort((short) minVersion)
        .putShort((short) maxVersion)
        .putInt(identity.getBrokerId())
        .putLong(identity.incarnation().generation())
        .putLong(identity.incarnation().nonce())
        .putShort((short) clusterId.length)
        .put(clusterId)
        .putShort((short) machineId.length)
        .put(machineId)
        .putShort((short) clusterVersion.active())
        .putShort((short) clusterVersion.required())
        .array();
  }

  public static Handshake decode(byte[] payload) {
    ByteBuffer buffer = ByteBuffer.wrap(payload);
    try {
      int minVersion = buffer.getShort();
      int maxVersion = buffer.getShort();
      Incarnation incarnation =
          new Incarnation(buffer.getInt(), buffer.getLong(), buffer.getLong());
      return new Handshake(
          minVersion,
          maxVersion,
          new PeerIdentity(readText(buffer), incarnation, readText(buffer)),
          buffer.hasRemaining()
              ? new ClusterVersion(buffer.getShort(), buffer.getShort())
              : ClusterVersion.UNKNOWN);
    } catch (BufferUnderflowException e) {
      throw new CorruptDataException("a handshake of " + payload.length + " bytes is truncated", e);
    }
  }

  private static String readText(ByteBuffer buffer) {
    byte[] text = new byte[Short.toUnsignedInt(buffer.getShort())];
    buffer.get(text);
    return new String(text, UTF_8);
  }
}
