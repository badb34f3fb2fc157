package dev.headstart.broker.shard.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.StateLimit;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.KeyTable;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.config.ConfigLoader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.config.Tenants;
import dev.headstart.core.message.Utf8Slice;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class KeyReservationsTest {
  private static final StorageConfig LARGE_LIMITS =
      HeadstartConfig.DEFAULTS
          .with("storage.max_keys_per_shard", "125000")
          .with("storage.max_matches_per_shard", "25000")
          .storage();

  private String producer = "careless";
  private String client = "";
  private Tenants tenants = Tenants.NONE;
  private long requestId;
  private long oldestUnscoredClockMs = Long.MAX_VALUE;
  private KeyReservations reservations =
      new KeyReservations(
          new KeyTable(),
          HeadstartConfig.DEFAULTS
              .with("storage.max_keys_per_shard", "3")
              .with("storage.max_matches_per_shard", "1")
              .storage());

  @Test
  void reservationsCountUntilTheyExpireAndARefusalReservesNothing() {
    assertThat(reserveKeys(0, "m1", "a", "b")).isEmpty();
    assertThat(reserveKeys(0, "m1", "c", "d"))
        .contains(new StateLimit("storage.max_keys_per_shard", 3, Set.of(createKey("m1", "d"))));
    assertThat(reserveKeys(0, "m2", "a"))
        .contains(new StateLimit("storage.max_matches_per_shard", 1, Set.of(createKey("m2", "a"))));
    assertThat(reserveKeys(0, "m1", "a", "b", "e")).isEmpty();
    assertThat(reserveKeys(KeyReservations.LIFETIME_MS - 1, "m1", "c")).isPresent();
    assertThat(reserveKeys(KeyReservations.LIFETIME_MS, "m2", "a", "b", "c")).isEmpty();
  }

  @Test
  void reservationsLastWhileTheirMessagesMayBeUnscored() {
    assertThat(reserveKeys(0, "m1", "a", "b", "c")).isEmpty();
    oldestUnscoredClockMs = 5;
    assertThat(reserveKeys(10 * KeyReservations.LIFETIME_MS, "m1", "d")).isPresent();
    oldestUnscoredClockMs = KeyReservations.LIFETIME_MS;
    assertThat(reserveKeys(11 * KeyReservations.LIFETIME_MS, "m1", "d")).isEmpty();
  }

  @Test
  void cancellationKeepsAKeyOnWhichAnotherRequestRelies() {
    assertThat(reserveKeys(0, "m1", "a", "b", "c")).isEmpty();
    assertThat(reserveKeys(0, "m1", "a")).isEmpty();

    reservations.cancelReservations(
        1, List.of(createKey("m1", "a"), createKey("m1", "b"), createKey("m1", "c")));

    assertThat(reserveKeys(0, "m1", "d", "e")).isEmpty();
    assertThat(reserveKeys(0, "m1", "f")).isPresent();
  }

  @Test
  void aKeyThatWasJustScoredCountsOnce(@TempDir Path directory) throws IOException {
    ShardState state =
        new ShardState(
            directory,
            64 << 20,
            new FileRepairer(name -> new CompletableFuture<>()),
            Optional.empty());
    reservations =
        new KeyReservations(
            state.getKeys(),
            HeadstartConfig.DEFAULTS.with("storage.max_keys_per_shard", "1000").storage());
    assertThat(countAccepted(799, index -> reserveKeys(0, "m1", "p" + index))).isEqualTo(799);
    assertThat(reserveKeys(1, "m1", "a", "b")).isPresent();

    scoreMessage(state, new ShardFixtures.Message("m1", "p0", "text"));

    assertThat(reserveKeys(1, "m1", "a")).isEmpty();
  }

  @Test
  void roomIdsUnderChangingProducerIdsLeaveAMatchForAnotherClient() {
    reservations = new KeyReservations(new KeyTable(), LARGE_LIMITS);
    for (int index = 0; index < 30_000; index++) {
      client = "10.0.0.1";
      producer = "run " + index;
      var unused = reserveKeys(0, "room " + index, "p");
    }
    producer = "gateway";
    client = "10.0.0.2";
    assertThat(reserveKeys(0, "final", "p9")).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "Nothing tells two clients with one address and one token apart",
      withExceptions = AssertionError.class)
  void changingProducerIdsLeaveAMatchForAClientWithTheSameAddressAndToken() {
    reservations = new KeyReservations(new KeyTable(), LARGE_LIMITS);
    client = "10.0.0.1";
    for (int index = 0; index < 30_000; index++) {
      producer = "run " + index;
      var unused = reserveKeys(0, "room " + index, "p");
    }
    producer = "gateway";
    assertThat(reserveKeys(0, "final", "p9")).isEmpty();
  }

  @Test
  void freeTextPlayersStopOnlyTheirOwnMatches() {
    reservations = new KeyReservations(new KeyTable(), LARGE_LIMITS);
    assertThat(countAccepted(150_000, index -> reserveKeys(0, "m" + index % 3, "text " + index)))
        .isEqualTo(100_000);
    assertThat(countAccepted(100, index -> reserveKeys(0, "final", "p" + index))).isEqualTo(100);
  }

  @Test
  void roomIdsStopOnlyTheirOwnProducer() {
    reservations = new KeyReservations(new KeyTable(), LARGE_LIMITS);
    assertThat(countAccepted(30_000, index -> reserveKeys(0, "room " + index, "p")))
        .isEqualTo(20_000);
    producer = "gateway";
    assertThat(reserveKeys(0, "final", "p9")).isEmpty();
  }

  @Test
  void roomsWithManyPlayersLeaveKeysForOtherProducers() {
    reservations = new KeyReservations(new KeyTable(), LARGE_LIMITS);
    assertThat(
            countAccepted(130_000, index -> reserveKeys(0, "room " + index / 22, "p" + index % 22)))
        .isEqualTo(103_125);
    producer = "gateway";
    assertThat(countAccepted(22, index -> reserveKeys(0, "final", "p" + index))).isEqualTo(22);
  }

  @Test
  void scoredKeysDoNotCountTwiceAgainstAProducersShareOfTheReserve(@TempDir Path directory)
      throws IOException {
    ShardState state =
        new ShardState(
            directory,
            64 << 20,
            new FileRepairer(name -> new CompletableFuture<>()),
            Optional.empty());
    reservations =
        new KeyReservations(
            state.getKeys(),
            HeadstartConfig.DEFAULTS.with("storage.max_keys_per_shard", "1000").storage());
    producer = "gateway";
    for (int index = 0; index < 450; index++) {
      assertThat(reserveKeys(index, "m" + index / 22, "p" + index)).isEmpty();
      scoreMessage(state, new ShardFixtures.Message("m" + index / 22, "p" + index, "text"));
    }
    producer = "careless";
    assertThat(countAccepted(500, index -> reserveKeys(1000, "chat", "text " + index)))
        .isEqualTo(350);
    producer = "gateway";
    assertThat(countAccepted(22, index -> reserveKeys(2000, "final", "p" + index))).isEqualTo(22);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneTenantLeavesKeysAndMatchesForTheOthers(boolean createsMatches) {
    tenants = ConfigLoader.parseTenants("{sky: {match_prefix: sky-}, bbc: {match_prefix: bbc-}}");
    StorageConfig config =
        HeadstartConfig.DEFAULTS
            .with("storage.max_keys_per_shard", "1000")
            .with("storage.max_matches_per_shard", createsMatches ? "100" : "1000")
            .storage();
    reservations = new KeyReservations(new KeyTable(), config);
    List<Long> counts = new ArrayList<>();

    for (String prefix : List.of("sky-", "", "bbc-")) {
      counts.add(
          countAccepted(
              2000,
              index -> {
                producer = prefix + index;
                return reserveKeys(0, prefix + (createsMatches ? index : index / 20), "p" + index);
              }));
    }

    assertThat(counts)
        .isEqualTo(createsMatches ? List.of(50L, 25L, 13L) : List.of(500L, 250L, 125L));
  }

  private static void scoreMessage(ShardState state, ShardFixtures.Message message)
      throws IOException {
    long offset = state.getScoredCount();
    List<ShardCommand> commands =
        List.of(
            new ShardCommand.Append(
                new BatchId("gateway", offset, 0),
                ShardFixtures.encodeBlock(0, List.of(message)).chunks()),
            new ShardCommand.Scores(offset, new float[1]));
    state.apply(new LogEntry(0, 0, 0, LogEntry.Settings.from(StorageConfig.DEFAULTS), commands));
  }

  private static long countAccepted(int attemptCount, IntFunction<Optional<StateLimit>> attempt) {
    return IntStream.range(0, attemptCount).mapToObj(attempt).filter(Optional::isEmpty).count();
  }

  private Optional<StateLimit> reserveKeys(long clockMs, String match, String... players) {
    return reservations.reserveKeys(
        (client.isEmpty() ? KeySource.ofProducer(producer) : new KeySource(producer, client))
            .withTenants(tenants),
        ++requestId,
        Stream.of(players).map(player -> createKey(match, player)).toList(),
        clockMs,
        oldestUnscoredClockMs);
  }

  private static MessageKey createKey(String match, String player) {
    return MessageKey.of(Utf8Slice.of(match), Utf8Slice.of(player));
  }
}
