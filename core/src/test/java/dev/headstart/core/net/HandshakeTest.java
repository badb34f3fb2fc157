package dev.headstart.core.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.version.ClusterVersion;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HandshakeTest {
  @Test
  void acceptsBothReleasesUntilTheNewerVersionIsRequired() throws RemoteException {
    Handshake broker = createHandshake(4, 5, ClusterVersion.of(4));

    assertThat(broker.acceptOffer(createOffer(3, 4)).maxVersion()).isEqualTo(4);
    assertThat(broker.acceptOffer(createOffer(4, 5)).clusterVersion())
        .isEqualTo(ClusterVersion.of(4));
    assertThatThrownBy(
            () -> createHandshake(4, 5, new ClusterVersion(4, 5)).acceptOffer(createOffer(3, 4)))
        .hasMessage(
            "this node is too old: it supports versions 3 to 4, and the cluster has been finalized at version 5. Upgrade it");
  }

  @Test
  void refusesANodeThatHasDroppedTheActiveVersion() {
    assertThatThrownBy(
            () -> createHandshake(4, 5, ClusterVersion.of(4)).acceptOffer(createOffer(5, 6)))
        .hasMessageStartingWith(
            "this node is too new: it supports versions 5 to 6, and the cluster has version 4.");
  }

  @Test
  void brokerWithAnOldDiskUsesItsPeersVersion() throws RemoteException {
    Handshake offer = createHandshake(5, 6, ClusterVersion.of(5));

    assertThat(createHandshake(4, 5, ClusterVersion.of(4)).acceptOffer(offer).maxVersion())
        .isEqualTo(5);
    assertThatThrownBy(
            () ->
                createHandshake(3, 4, ClusterVersion.of(4))
                    .acceptOffer(createHandshake(4, 5, ClusterVersion.of(5))))
        .hasMessageStartingWith("the broker is too old");
  }

  @Test
  void readsTheOfferOfARelease04AndRefusesIt() {
    byte[] offer = createOffer(2, 2).encode();
    Handshake decoded = Handshake.decode(Arrays.copyOf(offer, offer.length - 2 * Short.BYTES));

    assertThatThrownBy(() -> createHandshake(3, 4, ClusterVersion.of(4)).acceptOffer(decoded))
        .hasMessage("this node is too old: it supports version 2, and the broker versions 3 to 4");
  }

  private static Handshake createOffer(int minVersion, int maxVersion) {
    return createHandshake(minVersion, maxVersion, ClusterVersion.UNKNOWN);
  }

  private static Handshake createHandshake(int minVersion, int maxVersion, ClusterVersion version) {
    return Handshake.decode(
        new Handshake(minVersion, maxVersion, PeerIdentity.NON_BROKER, version).encode());
  }
}
