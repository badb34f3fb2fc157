package dev.headstart.replication.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.CorruptDataException;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class ClusterScopeTest {
  @Property(seed = "41", tries = 500)
  void acceptsOnlyPayloadsWithItsOwnPrefix(@ForAll byte[] payload) {
    ClusterScope cluster = new ClusterScope(() -> "cluster");

    assertThat(cluster.removeClusterId(cluster.addClusterId(payload))).isEqualTo(payload);
    assertThatThrownBy(() -> cluster.removeClusterId(payload))
        .isInstanceOfAny(CorruptDataException.class, IllegalStateException.class);
  }
}
