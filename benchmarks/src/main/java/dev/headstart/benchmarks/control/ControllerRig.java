package dev.headstart.benchmarks.control;

import dev.headstart.cli.local.LocalCluster;
import dev.headstart.cli.local.NodeProcess;
import dev.headstart.client.ClientConfig;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Producer;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.control.ClusterStatus;
import dev.headstart.core.io.ResourceStack;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Broker processes, embedded agents and a steady load, with the waits that the rounds need. */
final class ControllerRig {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(6);
  private static final int PRODUCER_COUNT = 8;
  private static final int BATCHES_PER_SECOND = 10;
  static final int MESSAGE_RATE = 40_000;

  final LocalCluster cluster;
  final List<EmbeddedAgent> agents = new ArrayList<>();
  private final HeadstartClient client;
  private final List<HeadstartClient> brokerClients = new ArrayList<>();

  /** Starts everything, and registers it with {@code resources}. */
  ControllerRig(HeadstartConfig config, int agentCount, boolean syncFences, ResourceStack resources)
      throws Exception {
    cluster = resources.add(new LocalCluster(config));
    for (NodeProcess broker : cluster.getBrokers()) {
      broker.start();
    }
    ClientConfig clientConfig = ClientConfig.of(cluster.getUrls());
    client =
        resources.add(HeadstartClient.connect(clientConfig.withBrokers(cluster.getUrls(), false)));
    for (URI url : cluster.getUrls()) {
      brokerClients.add(
          resources.add(HeadstartClient.connect(clientConfig.withBrokers(List.of(url), false))));
    }
    ScheduledExecutorService timer = Executors.newScheduledThreadPool(PRODUCER_COUNT + 2);
    resources.add(timer::shutdownNow);
    resources.add(() -> agents.parallelStream().forEach(EmbeddedAgent::close));
    for (int index = 0; index < agentCount; index++) {
      Path directory =
          Files.createDirectory(config.node().dataDirectory().resolve("agent-" + index));
      agents.add(
          new EmbeddedAgent(
              "agent-" + index,
              config,
              syncFences ? Optional.of(directory.resolve("fence")) : Optional.empty(),
              timer));
    }
    waitForStatus(
        "the first workers",
        status -> status.fleet().agents() == agentCount && status.load().capacity() > MESSAGE_RATE);
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      startProducer(timer);
    }
  }

  static void waitUntil(String description, long pollIntervalMs, Callable<Boolean> condition)
      throws Exception {
    long deadlineNs = System.nanoTime() + WAIT_TIMEOUT.toNanos();
    while (!condition.call()) {
      if (System.nanoTime() > deadlineNs) {
        throw new IOException("timed out waiting for " + description);
      }
      Thread.sleep(pollIntervalMs);
    }
  }

  ClusterStatus waitForStatus(String description, Predicate<ClusterStatus> condition)
      throws Exception {
    AtomicReference<ClusterStatus> latest = new AtomicReference<>();
    waitUntil(
        description,
        100,
        () -> {
          ClusterStatus status = Json.decode(client.getJson("/v1/status"), ClusterStatus.class);
          latest.set(status);
          return status.controller() != null && condition.test(status);
        });
    return Objects.requireNonNull(latest.get());
  }

  /** Relies on the client's retries: a broker answers 503 until it is ready. */
  void waitForBrokers() throws IOException {
    for (HeadstartClient broker : brokerClients) {
      broker.getJson("/readyz");
    }
  }

  void pinWorkers(int workerCount, Duration duration) throws IOException {
    client.requestJson(
        Role.ADMIN,
        "PUT",
        "/v1/settings/pin",
        Json.encode(Map.of("workers", workerCount, "duration", duration.toSeconds() + "s")),
        REQUEST_TIMEOUT);
  }

  /** Returns the sum of the Raft terms of all groups, which every election raises. */
  long sumTerms() throws IOException {
    Map<String, Long> termsByGroup = new HashMap<>();
    for (HeadstartClient broker : brokerClients) {
      new String(
              broker.requestJson(Role.CONSUME, "GET", "/metrics", null, REQUEST_TIMEOUT),
              StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("headstart_replication_term{"))
          .map(line -> line.split(" ", 2))
          .forEach(
              fields ->
                  termsByGroup.merge(fields[0], (long) Double.parseDouble(fields[1]), Math::max));
    }
    if (termsByGroup.size() != cluster.getConfig().cluster().shards() + 1) {
      throw new IOException("/metrics has terms only for " + termsByGroup.keySet());
    }
    return termsByGroup.values().stream().mapToLong(Long::longValue).sum();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Each round waits for the scored rate.
  private void startProducer(ScheduledExecutorService timer) {
    Producer producer = client.createProducer();
    List<byte[]> lines =
        IntStream.range(0, MESSAGE_RATE / PRODUCER_COUNT / BATCHES_PER_SECOND)
            .mapToObj(
                index ->
                    Json.encode(
                        Map.of(
                            "match",
                            "m1",
                            "player",
                            "p" + index % 22,
                            "text",
                            "watching the match")))
            .toList();
    long intervalMs = 1000 / BATCHES_PER_SECOND;
    timer.scheduleAtFixedRate(
        () -> {
          try {
            producer.sendLines(lines);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        },
        ThreadLocalRandom.current().nextLong(intervalMs),
        intervalMs,
        TimeUnit.MILLISECONDS);
  }
}
