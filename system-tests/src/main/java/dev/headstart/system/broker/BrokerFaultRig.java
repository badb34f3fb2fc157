package dev.headstart.system.broker;

import dev.headstart.cli.local.ClusterProbe;
import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import dev.headstart.core.message.ShardHash;
import dev.headstart.replication.GroupId;
import dev.headstart.workload.replay.ReplayResult;
import dev.headstart.workload.replay.ReplaySettings;
import dev.headstart.workload.replay.Replayer;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.TraceWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Replays a steady, audited load with 80% on one key, and injects a fault at that key's leader. */
public final class BrokerFaultRig {
  private static final Duration TIMEOUT = Duration.ofMinutes(3);
  private static final int FAULT_DELAY_MS = 4000;
  private static final int LINE_INTERVAL_MS = 10;
  private static final String HOT_MATCH = "m1";
  private static final String HOT_PLAYER = "p9";

  private final LocalCluster cluster;
  private final ClusterProbe probe;
  private final double ratePerSecond;
  private final @Nullable Path textsFile;
  private final int hotShard;

  public BrokerFaultRig(LocalCluster cluster, double ratePerSecond, @Nullable Path textsFile) {
    this.cluster = cluster;
    this.probe = new ClusterProbe(cluster);
    this.ratePerSecond = ratePerSecond;
    this.textsFile = textsFile;
    this.hotShard =
        ShardHash.getShard(HOT_MATCH, HOT_PLAYER, cluster.getConfig().cluster().shards());
  }

  /** Returns once the replay has ended and every broker is ready again. */
  public ReplayResult replayWithFault(BrokerFault fault) throws Exception {
    return replayWithFault(fault, GroupId.ofShard(hotShard));
  }

  /** Like {@link #replayWithFault(BrokerFault)}, for the leader of {@code target}. */
  public ReplayResult replayWithFault(BrokerFault fault, GroupId target) throws Exception {
    ReplaySettings settings =
        new ReplaySettings(
            writeTrace(fault.getReplaySeconds()),
            1,
            ReplaySettings.DEFAULT_PRODUCER_COUNT,
            textsFile,
            0,
            ReplaySettings.DEFAULT_DRAIN_TIMEOUT,
            null);
    CountDownLatch started = new CountDownLatch(1);
    FutureTask<ReplayResult> replay =
        new FutureTask<>(
            () -> {
              try {
                return Replayer.replayTrace(
                    probe.getClientConfig(), settings, progress -> started.countDown());
              } finally {
                started.countDown();
              }
            });
    new Thread(replay, "replay").start();
    try {
      Thread.sleep(FAULT_DELAY_MS);
      started.await();
      injectFault(fault, target);
      ReplayResult result = replay.get();
      probe.awaitReady(TIMEOUT, status -> {});
      return result;
    } finally {
      replay.cancel(true);
    }
  }

  public ClusterLayout fetchLayout() throws IOException {
    return sendAdminRequest("GET", "cluster", null);
  }

  /** Applies {@code fault} to the leader of {@code shard}, and returns once it has ended. */
  public void injectFault(BrokerFault fault, int shard) throws IOException, InterruptedException {
    injectFault(fault, GroupId.ofShard(shard));
  }

  private void injectFault(BrokerFault fault, GroupId target)
      throws IOException, InterruptedException {
    GroupView group = awaitGroup(target);
    int leaderId = Objects.requireNonNull(group.leaderId());
    NodeProcess leader = cluster.getBrokers().get(leaderId);
    switch (fault) {
      case NONE -> {}
      case CRASH -> {
        leader.kill();
        Thread.sleep(5000);
      }
      case PAUSE -> applyFor(leader, 15, "kill -s STOP", "kill -s CONT");
      case LONG_PAUSE -> applyFor(leader, 90, "kill -s STOP", "kill -s CONT");
      case EMPTY_DISK -> {
        leader.kill();
        FileTrees.deleteRecursively(leader.getDataDirectory());
      }
      case FULL_DISK ->
          applyFor(leader, 5, "prlimit --fsize=0: --pid", "prlimit --fsize=unlimited: --pid");
      case SLOW_CPU ->
          runCommand(
              "for i in $(seq 200); do kill -s STOP %1$d; sleep 0.075; kill -s CONT %1$d; sleep 0.025; done"
                  .formatted(leader.getProcess().pid()));
      case SLOW_SYNCS -> slowSyncsFor(leader, 20);
      case CRASH_ALL -> cluster.getBrokers().forEach(NodeProcess::kill);
      case ROLLING_RESTART -> {
        for (NodeProcess broker : cluster.getBrokers()) {
          NodeProcess.stopAll(List.of(broker), TIMEOUT);
          broker.start();
          probe.awaitReady(TIMEOUT, status -> {});
        }
      }
      case MOVE_LEADER ->
          moveShard(target.index(), id -> id != leaderId && group.getReplicaIds().contains(id));
      case MOVE_SHARD -> moveShard(target.index(), id -> !group.getReplicaIds().contains(id));
    }
    cluster.startStoppedNodes();
  }

  private GroupView awaitGroup(GroupId target) throws IOException, InterruptedException {
    for (long waitedMs = 0; waitedMs < TIMEOUT.toMillis(); waitedMs += 100) {
      GroupView group =
          fetchLayout()
              .findGroup(target.toString())
              .orElseThrow(() -> new InvalidInputException("the cluster has no " + target));
      if (group.leaderId() != null
          && group.replicas().stream().allMatch(replica -> replica.problem() == null)) {
        return group;
      }
      Thread.sleep(100);
    }
    throw new IOException(target + " has no leader with caught-up followers");
  }

  private void moveShard(int shard, IntPredicate isTarget)
      throws IOException, InterruptedException {
    int targetId =
        IntStream.range(0, cluster.getBrokers().size())
            .filter(isTarget)
            .findFirst()
            .orElseThrow(() -> new InvalidInputException("this fault needs at least 4 brokers"));
    for (long waitedMs = 0; ; waitedMs += 100) {
      try {
        sendAdminRequest("POST", "shards/" + shard + "/move", Json.encode(Map.of("to", targetId)));
        return;
      } catch (RequestRejectedException e) {
        // On a busy machine, a replica that was caught up a moment ago can lag now.
        if (!e.getDetail().contains("must be caught up") || waitedMs >= TIMEOUT.toMillis()) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }

  private ClusterLayout sendAdminRequest(String method, String path, byte @Nullable [] body)
      throws IOException {
    try (HeadstartClient client = HeadstartClient.connect(probe.getClientConfig())) {
      return Json.decode(
          client.requestJson(Role.ADMIN, method, "/v1/admin/" + path, body, Duration.ofSeconds(10)),
          ClusterLayout.class);
    }
  }

  private Path writeTrace(int seconds) throws IOException {
    Path file = cluster.getConfig().node().dataDirectory().resolve("fault-trace.jsonl");
    double count = ratePerSecond * LINE_INTERVAL_MS / 1000;
    try (TraceWriter writer = TraceWriter.create(file)) {
      for (int timeMs = 0; timeMs < 1000 * seconds; timeMs += LINE_INTERVAL_MS) {
        writer.writeLine(
            new MessageLine(timeMs, HOT_MATCH, HOT_PLAYER, "what a goal", 0.8 * count));
        writer.writeLine(
            new MessageLine(timeMs, "m2", "p" + timeMs % 23, "poor pass", 0.2 * count));
      }
    }
    return file;
  }

  /**
   * Runs {@code command}, and {@code undoCommand} after {@code seconds}, each with the node's pid.
   */
  private static void applyFor(NodeProcess node, int seconds, String command, String undoCommand)
      throws IOException, InterruptedException {
    runCommand(command + " " + node.getProcess().pid());
    try {
      Thread.sleep(1000L * seconds);
    } finally {
      runCommand(undoCommand + " " + node.getProcess().pid());
    }
  }

  private static void slowSyncsFor(NodeProcess node, int seconds)
      throws IOException, InterruptedException {
    if (!System.getenv().getOrDefault("LD_PRELOAD", "").contains("slow-syncs")) {
      throw new InvalidInputException(
          "the fault slow_syncs needs this command to run under bin/slow-syncs");
    }
    Path marker = Files.createFile(node.getDataDirectory().resolve("slow-syncs"));
    try {
      Thread.sleep(1000L * seconds);
    } finally {
      Files.delete(marker);
    }
  }

  private static void runCommand(String command) throws IOException, InterruptedException {
    if (new ProcessBuilder("/bin/sh", "-c", command).start().waitFor() != 0) {
      throw new IOException("'" + command + "' failed");
    }
  }
}
