package dev.headstart.core.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.config.BrokerAddress;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class PeerTableTest {
  private static final BrokerAddress FIRST = new BrokerAddress(0, "first", 7400);
  private static final BrokerAddress SECOND = new BrokerAddress(1, "second", 7400);

  private final List<String> closedHosts = new ArrayList<>();
  private final PeerTable<String> table = new PeerTable<>(BrokerAddress::host, closedHosts::add);

  @Test
  void replacesOnlyThePeerWhoseAddressChanged() {
    table.updateBrokers(List.of(FIRST, SECOND));
    table.updateBrokers(List.of(FIRST, new BrokerAddress(1, "moved", 7400)));

    assertThat(closedHosts).containsExactly("second");
    assertThat(table.findPeer(0)).contains("first");
    assertThat(table.findPeer(1)).contains("moved");
  }

  @Test
  void opensNoPeerAfterClose() {
    table.updateBrokers(List.of(FIRST));
    table.close();
    table.updateBrokers(List.of(FIRST));

    assertThat(closedHosts).containsExactly("first");
    assertThat(table.findPeer(0)).isEmpty();
  }
}
