package dev.headstart.broker.cluster;

import dev.headstart.core.io.FileTrees;
import java.nio.file.Files;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Overlaps moves with crashes, wipes and partitions, while several entries are in flight. */
@Tag("long")
class RandomFaultTest extends ClusterTestBase {
  private static final int BROKER_COUNT = 4;

  private final Random random = new Random(Long.getLong("faults.seed", 1));

  @Test
  void replicasAgreeAndRecoverAfterEveryFault() throws Exception {
    AtomicBoolean stopped = new AtomicBoolean();
    try (FaultyNetwork network = new FaultyNetwork()) {
      cluster.setRaftPorts(network::getRelayPort);
      cluster.startAll(BROKER_COUNT);
      FutureTask<Boolean> writer =
          new FutureTask<>(
              () -> {
                while (!stopped.get()) {
                  cluster.appendPipelined(4);
                  Thread.sleep(10);
                }
                return true;
              });
      new Thread(writer).start();
      for (int round = 0; round < Integer.getInteger("faults.rounds", 8); round++) {
        var unused =
            cluster
                .getBroker(random.nextInt(BROKER_COUNT))
                .getAdmin()
                .moveShard(0, random.nextInt(BROKER_COUNT));
        Thread.sleep(random.nextInt(900));
        injectFault(network, random.nextInt(BROKER_COUNT));
        cluster.awaitReady();
      }
      stopped.set(true);
      writer.get();
      cluster.close();
      cluster.startAll(BROKER_COUNT);
      cluster.waitUntil("one broker holds no replica", () -> listHolders().length == 3);
      cluster.assertConsistent(listHolders());
    } finally {
      stopped.set(true);
    }
  }

  private int[] listHolders() {
    return IntStream.range(0, BROKER_COUNT)
        .filter(id -> Files.exists(cluster.getShardDirectory(id)))
        .toArray();
  }

  private void injectFault(FaultyNetwork network, int targetId) throws Exception {
    int kind = random.nextInt(6);
    int durationMs = random.nextInt(1200);
    System.out.println(
        LocalTime.now(ZoneOffset.UTC)
            + " fault "
            + kind
            + " on broker "
            + targetId
            + " for "
            + durationMs
            + " ms");
    if (kind == 0) {
      cluster.close();
      cluster.startAll(BROKER_COUNT);
    } else if (kind <= 2) {
      network.setBlocked((senderId, receiverId) -> (kind == 1 ? senderId : receiverId) == targetId);
      Thread.sleep(durationMs);
      network.setBlocked((senderId, receiverId) -> false);
    } else {
      cluster.stopBroker(targetId);
      if (kind == 3) {
        FileTrees.deleteRecursively(cluster.getDataDirectory(targetId));
      }
      Thread.sleep(durationMs);
      cluster.startBroker(targetId);
    }
  }
}
