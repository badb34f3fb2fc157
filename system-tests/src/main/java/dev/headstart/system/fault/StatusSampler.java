package dev.headstart.system.fault;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Samples /readyz and /v1/status, on one thread for each broker. Thread-safe. */
final class StatusSampler {
  private static final long INTERVAL_MS = 100;
  private static final long TIMEOUT_MS = 2000;

  private final BrokerPool brokers;
  private final RunClock clock;
  private final ZoneChecker zones;
  private final Queue<History.StatusSample> samples = new ConcurrentLinkedQueue<>();

  StatusSampler(BrokerPool brokers, RunClock clock, ZoneChecker zones) {
    this.brokers = brokers;
    this.clock = clock;
    this.zones = zones;
  }

  /** Runs until the thread is interrupted. */
  void sampleBroker(int broker) throws InterruptedException {
    while (true) {
      boolean ready =
          brokers.sendRequest(broker, "GET", "/readyz", null, TIMEOUT_MS).status() == 200;
      brokers.setReady(broker, ready);
      BrokerPool.Response response =
          brokers.sendRequest(broker, "GET", "/v1/status", null, TIMEOUT_MS);
      if (response.status() == 200) {
        samples.add(parseSample(broker, ready, response.body()));
        zones.checkStatus(broker, response.body(), clock.getNowMs());
      }
      Thread.sleep(INTERVAL_MS);
    }
  }

  List<History.StatusSample> getSamples() {
    return List.copyOf(samples);
  }

  private History.StatusSample parseSample(int broker, boolean ready, JsonNode status) {
    return new History.StatusSample(
        clock.getNowMs(),
        broker,
        ready,
        status.at("/controller/broker_id").asInt(-1),
        status.at("/controller/epoch").asLong(-1),
        status.at("/workers/hot").asInt(),
        status.at("/load/backlog").asLong(),
        status.path("shards").valueStream().map(shard -> shard.path("leader").asInt(-1)).toList(),
        status
            .path("matches")
            .valueStream()
            .filter(match -> match.path("alert").asBoolean())
            .map(match -> match.path("match").asText())
            .toList());
  }
}
