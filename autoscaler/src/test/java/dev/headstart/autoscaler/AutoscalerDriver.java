package dev.headstart.autoscaler;

import dev.headstart.autoscaler.feedback.BacklogReading;
import dev.headstart.autoscaler.feedback.WorkerRateEstimator;
import dev.headstart.autoscaler.feedback.WorkerThroughput;
import dev.headstart.autoscaler.forecast.Phase;
import dev.headstart.autoscaler.pool.PoolAction;
import dev.headstart.autoscaler.pool.PoolState;
import dev.headstart.autoscaler.pool.PoolWorker;
import dev.headstart.autoscaler.signal.TrafficDigest;
import dev.headstart.autoscaler.signal.TrafficSampler;
import dev.headstart.core.Json;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.message.MatchEvent;
import dev.headstart.core.message.MatchEventType;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Drives an {@link Autoscaler} with one match, and a fleet that obeys it at the reference delays.
 */
final class AutoscalerDriver {
  private static final int LINES_PER_INTERVAL = 25;

  private final Random random = new Random(17);
  private final TrafficSampler sampler = new TrafficSampler("b1", true);
  private final Map<String, PoolWorker> workers = new LinkedHashMap<>();
  private final List<MatchEvent> events = new ArrayList<>();
  private final List<PastEvent> handledEvents = new ArrayList<>();
  private final HeadstartConfig config;
  private Autoscaler autoscaler;

  long nowMs;
  int launchCount;
  Decision decision;
  double rate = 40_000;

  /** The rate that hot workers report; none reports while it is 0. */
  double workerRate;

  double combinedRate;
  double secondMatchRate;
  double warningShare;
  List<String> warningWords = List.of("zork", "blip", "quux", "frob");
  boolean sendDigests = true;
  BacklogReading backlog = new BacklogReading(0, 0, 0);
  ToLongFunction<String> resumeMsByTier = tier -> 10_000;
  RuntimeSettings settings = RuntimeSettings.NONE;

  /** Starts without workers, and runs until the reserve is built. */
  AutoscalerDriver(HeadstartConfig config) {
    this.config = config;
    autoscaler = new Autoscaler(config, AutoscalerState.INITIAL);
    runSeconds(90);
  }

  void sendEvent(MatchEventType type) {
    events.add(new MatchEvent("m1", type, "p9"));
  }

  void sendEvent(String match, String name) {
    events.add(new MatchEvent(match, name, null, null));
  }

  void sendEvent(MatchEvent event) {
    events.add(event);
  }

  void sendWarningText(double share, int seconds) {
    warningShare = share;
    runSeconds(seconds);
    warningShare = 0;
  }

  /** Ramps to 400,000/s in 12 s, and back in 36 s. */
  void runBurst() {
    for (int second = 0; second < 48; second++) {
      rate += second < 12 ? 30_000 : -10_000;
      runSeconds(1);
    }
  }

  /** Replaces the autoscaler by a new one that has only the JSON-encoded state and the events. */
  void failOver() {
    AutoscalerState state = Json.decode(Json.encode(getState()), AutoscalerState.class);
    autoscaler = new Autoscaler(config, AutoscalerState.INITIAL);
    autoscaler.adoptState(state, handledEvents, nowMs);
  }

  /** Dates every worker's state from the next decision, as a restarted broker does. */
  void resetStateTimes() {
    workers.replaceAll(
        (id, worker) ->
            new PoolWorker(
                id, worker.state(), nowMs + TrafficDigest.INTERVAL_MS, worker.tier(), id));
  }

  AutoscalerState getState() {
    return autoscaler.getState(nowMs);
  }

  long countWorkers(PoolState state) {
    return workers.values().stream().filter(worker -> worker.state() == state).count();
  }

  /** Returns the phase after {@code seconds}. */
  Phase runSeconds(int seconds) {
    for (long endMs = nowMs + seconds * 1000L; nowMs < endMs; ) {
      nowMs += TrafficDigest.INTERVAL_MS;
      workers.replaceAll(
          (id, worker) -> isReady(worker) ? new PoolWorker(id, PoolState.HOT, nowMs) : worker);
      decision =
          autoscaler.decide(
              new Observation(
                  sendDigests ? List.of(createDigest()) : List.of(),
                  List.copyOf(events),
                  List.copyOf(workers.values()),
                  1000,
                  reportThroughput(),
                  backlog,
                  0,
                  1600,
                  settings,
                  nowMs),
              nowMs);
      events.forEach(event -> handledEvents.add(new PastEvent(event, nowMs)));
      events.clear();
      decision.actions().forEach(this::applyAction);
    }
    return decision.phase();
  }

  private List<WorkerThroughput> reportThroughput() {
    if (workerRate == 0 || nowMs % 1000 != 0) {
      return List.of();
    }
    double count = Math.min(workerRate, rate / countWorkers(PoolState.HOT));
    double textByteCount = count * WorkerRateEstimator.REFERENCE_TEXT_BYTES;
    return workers.values().stream()
        .filter(worker -> worker.state() == PoolState.HOT)
        .map(
            worker ->
                new WorkerThroughput(worker.id(), count, textByteCount, 1000 * count / workerRate))
        .toList();
  }

  private boolean isReady(PoolWorker worker) {
    long ageMs = nowMs - worker.stateSinceMs();
    return (worker.state() == PoolState.STARTING && ageMs >= 60_000)
        || (worker.state() == PoolState.RESUMING
            && ageMs >= resumeMsByTier.applyAsLong(worker.tier()));
  }

  private TrafficDigest createDigest() {
    for (int line = 0; line < LINES_PER_INTERVAL; line++) {
      String word =
          random.nextDouble() < warningShare
              ? warningWords.get(random.nextInt(warningWords.size()))
              : "";
      byte[] text =
          ("w" + random.nextInt(200) + " w" + random.nextInt(200) + " " + word)
              .getBytes(StandardCharsets.UTF_8);
      sampler.offer("m1", text, 0, text.length, rate / 4 / LINES_PER_INTERVAL);
    }
    if (secondMatchRate > 0) {
      sampler.offerUnsampled("m2", secondMatchRate / 4);
    }
    if (combinedRate > 0) {
      sampler.offerUnsampled(TrafficSampler.OVERFLOW_MATCH, combinedRate / 4);
    }
    return sampler.drain(TrafficDigest.INTERVAL_MS);
  }

  private void applyAction(PoolAction action) {
    switch (action.type()) {
      case LAUNCH ->
          IntStream.range(0, action.count())
              .forEach(unused -> setState("w" + launchCount++, PoolState.STARTING, ""));
      case RESUME ->
          action.workerIds().forEach(id -> setState(id, PoolState.RESUMING, action.tier()));
      case SUSPEND -> action.workerIds().forEach(id -> setState(id, PoolState.WARM, action.tier()));
      case TERMINATE -> action.workerIds().forEach(workers::remove);
    }
  }

  private void setState(String id, PoolState state, String tier) {
    workers.put(id, new PoolWorker(id, state, nowMs, tier, id));
  }
}
