package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.BrokerView;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.membership.ClusterLayout.ReplicaView;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlacementReadinessTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "abc|333|",
        "---|333|",
        "ab-|333|zone_majority: Brokers [2] have no node.zone",
        "abc-|3333|zone_majority: Brokers [3] have no node.zone",
        "aabc|3333|zone_majority: Zone a holds a majority of shard-0, so its loss would stop them and can lose acknowledged messages. Replicas move",
        "aabb|3333|zone_majority: Zone a holds a majority of shard-0, so its loss would stop them and can lose acknowledged messages. The zones have too few",
        "abcab|55533|replica_count: The brokers differ",
        "abcab|55555|replica_count: cluster.replicas is 5, but the count is 3 for shard-0. Replicas move",
        "abcaa|55555|replica_count: cluster.replicas is 5, but the count is 3 for shard-0. The zones have too few",
        "---|555|replica_count: cluster.replicas is 5, but the count is 3 for shard-0. That needs running brokers on 5 machines"
      })
  void reportsWhatIsWrongWithAGroupOnTheFirstThreeBrokers(
      String zones, String replicaCounts, String expectedPrefix) {
    assertThat(listReasons(zones, replicaCounts))
        .hasSize(expectedPrefix == null ? 0 : 1)
        .allMatch(reason -> reason.startsWith(expectedPrefix));
  }

  @ParameterizedTest
  @CsvSource({"aa-bc,33333", "aa-,333"})
  void asksForTheMissingZoneBeforeItPromisesMoves(String zones, String replicaCounts) {
    assertThat(listReasons(zones, replicaCounts))
        .last()
        .asString()
        .startsWith("zone_majority: Zone a holds a majority")
        .endsWith("First restart brokers [2] with a node.zone.");
  }

  private static List<String> listReasons(String zones, String replicaCounts) {
    List<BrokerView> brokers =
        IntStream.range(0, zones.length())
            .mapToObj(
                id ->
                    new BrokerView(
                        id,
                        "host",
                        1 + id,
                        "machine-" + id,
                        false,
                        true,
                        0,
                        true,
                        null,
                        List.of(),
                        zones.charAt(id) == '-' ? null : zones.substring(id, id + 1),
                        replicaCounts.charAt(id) - '0'))
            .toList();
    GroupView group =
        new GroupView(
            "shard-0",
            0,
            1,
            0,
            null,
            IntStream.range(0, 3).mapToObj(id -> new ReplicaView(id, 0, null)).toList(),
            false);

    return PlacementReadiness.listReasons(new ClusterLayout(brokers, List.of(group))).stream()
        .map(reason -> reason.code().getWireName() + ": " + reason.message())
        .toList();
  }
}
