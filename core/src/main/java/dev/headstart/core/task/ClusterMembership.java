package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.io.CorruptDataException;
import java.util.List;

/**
 * What a broker tells agents and workers about its cluster.
 *
 * @param clusterId empty until the broker has joined a cluster
 */
public record ClusterMembership(String clusterId, List<BrokerAddress> brokers) {
  public byte[] encode() {
    return (clusterId + " " + new BrokerList(brokers).format()).getBytes(UTF_8);
  }

  public static ClusterMembership decode(byte[] payload) {
    String[] fields = new String(payload, UTF_8).split(" ", -1);
    if (fields.length != 2) {
      throw new CorruptDataException(
          "a cluster membership has " + fields.length + " fields, expected 2");
    }
    return new ClusterMembership(fields[0], BrokerList.parse(fields[1]).brokers());
  }
}
