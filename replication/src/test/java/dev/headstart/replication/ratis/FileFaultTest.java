package dev.headstart.replication.ratis;

import static dev.headstart.replication.ratis.RaftTestGroup.GROUP;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.io.FileReads;
import dev.headstart.core.io.FileTrees;
import dev.headstart.replication.EntryPosition;
import dev.headstart.replication.LogState;
import dev.headstart.replication.replica.Replica;
import dev.headstart.replication.replica.ReplicaCommand;
import dev.headstart.replication.replica.ReplicaReport;
import dev.headstart.replication.snapshot.SpaceReservations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Fails the file operations of a production replica, Ratis's included. The replica must continue in
 * the same run, and a later run must find every entry, term and vote that it has acknowledged.
 * {@code -Dfaults.seed} selects other operations and other lengths of bursts.
 */
class FileFaultTest {
  private static final long SEED = Long.getLong("faults.seed", 1);

  /** A case mostly waits for the replica's retry delay. */
  private static final int THREAD_COUNT =
      Math.max(16, Math.min(64, 4 * Runtime.getRuntime().availableProcessors()));

  private static final int SNAPSHOT_INDEX = 10;

  /** Term 1 has committed up to here, and has two more entries that term 3 replaces. */
  private static final int SHARED_INDEX = 17;

  private static final EntryPosition INITIAL_END = new EntryPosition(1, SHARED_INDEX + 2);
  private static final EntryPosition FINAL_END = new EntryPosition(3, 26);
  private static final AtomicInteger CASE_COUNT = new AtomicInteger();

  @TempDir static Path root;
  private static Path template;

  /** Has a snapshot at {@code FINAL_END}. */
  private static ScriptedReplica snapshotSource;

  /** Has a log up to {@code FINAL_END}, and the template's snapshot. */
  private static ScriptedReplica logSource;

  enum Phase {
    START,
    APPEND,
    SNAPSHOT,
    INSTALL_SNAPSHOT,
    COPY_LOG,
    REPAIR
  }

  /** Fails {@code count} operations, from match number {@code skippedCount} of {@code pattern}. */
  private record Fault(Phase phase, String pattern, int skippedCount, int count) {
    Predicate<String> createTrigger() {
      AtomicInteger matchCount = new AtomicInteger();
      return operation ->
          operation.matches(pattern) && matchCount.getAndIncrement() == skippedCount;
    }
  }

  private record Outcome(int operationCount, List<String> failedOperations) {}

  @BeforeAll
  static void createReplicas() throws IOException {
    template = root.resolve("template");
    try (ScriptedReplica replica = new ScriptedReplica(template, true, null)) {
      replica.obtainVote(0, 1);
      for (int index = 0; index <= INITIAL_END.index(); index++) {
        replica.appendEntry(1, index, 1);
      }
      replica.getReplica().submitCommand(new ReplicaCommand.MarkInitialized());
      replica.waitUntil(
          "it is initialized", () -> replica.getReplica().createReport().isInitialized());
      saveSnapshot(replica, new EntryPosition(1, SNAPSHOT_INDEX));
    }
    // A killed process leaves the zeros that Ratis has preallocated.
    appendToOpenSegment(template.resolve(GROUP.toString()), new byte[64]);
    snapshotSource = new ScriptedReplica(copyTemplate(), true, null);
    appendFinalEntries(snapshotSource);
    saveSnapshot(snapshotSource, FINAL_END);
    logSource = new ScriptedReplica(copyTemplate(), false, null);
    appendFinalEntries(logSource);
  }

  @AfterAll
  static void closeSources() {
    snapshotSource.close();
    logSource.close();
  }

  @Test
  void survivesTheFaultsThatRatisMisinterprets() throws Exception {
    List<Outcome> outcomes =
        runCases(
            List.of(
                // Ratis would format the directory.
                new Fault(Phase.START, "listFiles .*/raft", 1, 1),

                // Ratis would delete the open segment as empty.
                new Fault(Phase.START, "length .*/log_inprogress_.*", 0, 1),
                // Ratis would append after the preallocated zeros, where no reader looks.
                new Fault(Phase.START, "length .*/log_inprogress_.*", 1, 1),
                // Ratis would start in term 0.
                new Fault(Phase.START, "exists .*/raft-meta", 2, 1),
                new Fault(Phase.START, "newInputStream .*/log_.*", 1, 3),
                new Fault(Phase.START, "read .*/log_.*", 3, 1),
                // The term in memory exceeds the stored one.
                new Fault(Phase.APPEND, "open .*/raft-meta.tmp", 0, 1),
                // Ratis renames the empty temporary file over the stored term and vote.
                new Fault(Phase.APPEND, "write .*/raft-meta.tmp", 1, 1),
                // Ratis ignores a truncation that fails halfway.
                new Fault(Phase.APPEND, "move .*/log_inprogress_.*", 0, 1),
                new Fault(Phase.INSTALL_SNAPSHOT, "move .*/staging/.*", 0, 1)));
    assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.failedOperations()).isNotEmpty());
  }

  @Test
  void writesAFileAgainAfterItsFsyncHasFailed() throws Exception {
    List<Outcome> outcomes =
        runCases(
            List.of(
                new Fault(Phase.START, "force .*/log_inprogress_.*", 1, 1),
                new Fault(Phase.SNAPSHOT, "force .*/state/.*", 0, 1),
                new Fault(Phase.INSTALL_SNAPSHOT, "force .*/staging/.*", 0, 1),
                new Fault(Phase.REPAIR, "force .*/state/.*", 0, 1)));
    assertThat(outcomes).allSatisfy(outcome -> assertThat(outcome.failedOperations()).isNotEmpty());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, FileReads.MIN_ATTEMPT_COUNT})
  void rewritesAFileWithoutARestartOnlyIfItStaysUnreadable(int errorCount) throws Exception {
    Path directory = copyTemplate();
    try (FileFaults faults = new FileFaults(directory);
        ScriptedReplica replica = new ScriptedReplica(directory, false, logSource)) {
      replica.waitUntil("it has started", () -> replica.getReplica().findNode().isPresent());
      RaftNode node = replica.getReplica().findNode().orElseThrow();
      faults.failMatching("read .*/state/values-0", errorCount);
      node.repairFile("values-0").join();
      assertThat(faults.getFailedOperations()).hasSize(errorCount);
      assertThat(replica.getRepairCount()).isEqualTo(errorCount == 1 ? 0 : 1);
      assertThat(replica.getReplica().findNode()).containsSame(node);
    }
  }

  @Test
  void keepsAnUnreadableLogWhileAnotherReplicaIsUnreachable() throws Exception {
    Path directory = copyTemplate();
    try (FileFaults faults = new FileFaults(directory)) {
      faults.failMatching("read .*/log_inprogress_.*", Integer.MAX_VALUE);
      try (ScriptedReplica replica = new ScriptedReplica(directory, false, logSource)) {
        replica.waitUntil(
            "its first start has failed",
            () ->
                String.valueOf(replica.getReplica().createReport().problem())
                    .contains("is unreadable"));
        faults.stopFailing();
        assertComplete(replica, Phase.START, INITIAL_END);
      }
    }
  }

  /** The source lacks the missing file too, as if it had expired. */
  @ParameterizedTest
  @CsvSource({"2, 26, true", "1, 26, false", "2, 18, false"})
  void givesUpAnIncompleteSnapshotWithoutSpaceOnlyIfBothPeersSupersedeItsLog(
      int peerCount, long peerIndex, boolean startsEmpty) throws Exception {
    Path directory = copyTemplate();
    Path sourceDirectory = copyTemplate();
    Files.delete(directory.resolve(GROUP + "/state/values-0"));
    RaftLogFiles log = new RaftLogFiles(directory.resolve(GROUP.toString()), GROUP);
    Files.delete(log.resolveSegment(log.listSegmentNames().get(0)));
    SpaceReservations reservations = new SpaceReservations();
    reservations.reserveSpace(this, Long.MAX_VALUE, () -> Long.MAX_VALUE, 0);
    try (ScriptedReplica source = new ScriptedReplica(sourceDirectory, true, null)) {
      appendFinalEntries(source);
      saveSnapshot(source, new EntryPosition(FINAL_END.term(), peerIndex));
      Files.delete(sourceDirectory.resolve(GROUP + "/state/values-0"));
      try (ScriptedReplica replica =
          new ScriptedReplica(
              directory, false, source, List.of(2, 0).subList(0, peerCount), reservations)) {
        replica.waitUntil(
            "its first start has ended",
            () -> !"starting".equals(replica.getReplica().createReport().problem()));
        assertThat(replica.getReplica().findNode().isPresent()).isEqualTo(startsEmpty);
        assertThat(Files.notExists(directory.resolve(GROUP + "/snapshot"))).isEqualTo(startsEmpty);
        assertThat(Files.notExists(directory.resolve(GROUP + "/caught-up"))).isEqualTo(startsEmpty);
      }
    }
  }

  @Test
  void replicaWithoutSpaceFetchesANewerSnapshotThatNoLeaderRequires() throws Exception {
    try (ScriptedReplica source = new ScriptedReplica(copyTemplate(), true, null);
        ScriptedReplica replica = new ScriptedReplica(copyTemplate(), false, source)) {
      replica.waitUntil("it has started", () -> replica.getReplica().findNode().isPresent());
      appendFinalEntries(source);
      saveSnapshot(source, FINAL_END);
      replica.fillDiskUntilTransfer();

      replica.waitUntil(
          "it has the source's snapshot",
          () -> replica.getReplica().getSnapshots().getPosition().equals(FINAL_END));
      replica.waitUntil("it has restarted", () -> replica.getValues().equals(source.getValues()));
    }
  }

  @Test
  void ignoresAReportOfAFileThatHasExpired() throws Exception {
    try (ScriptedReplica replica = new ScriptedReplica(copyTemplate(), false, logSource)) {
      replica.waitUntil("it has started", () -> replica.getReplica().findNode().isPresent());
      RaftNode node = replica.getReplica().findNode().orElseThrow();
      node.repairFile("expired").join();
      node.repairFile("values-0").join(); // A restart would precede this.
      assertThat(replica.getReplica().findNode()).containsSame(node);
      assertThat(replica.getRepairCount()).isZero();
    }
  }

  @Test
  @ExpectedToFail(
      value = "A start rewrites the open log segment and the member file",
      withExceptions = AssertionError.class)
  void startsWhileTheDiskTakesNoWrite() throws Exception {
    Path directory = copyTemplate();
    try (FileFaults faults = new FileFaults(directory)) {
      faults.failMatching("write .*", Integer.MAX_VALUE);
      try (ScriptedReplica replica = new ScriptedReplica(directory, false, null)) {
        replica.waitUntil(
            "its first start has ended",
            () -> !"starting".equals(replica.getReplica().createReport().problem()));
        assertThat(replica.getReplica().findNode()).isPresent();
      }
    }
  }

  /** Without a source, the replica rebuilds the file from its log. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsARepairAtStart(boolean hasSource) throws Exception {
    Path directory = copyTemplate();
    Files.delete(directory.resolve(GROUP + "/state/values-0"));
    try (ScriptedReplica replica =
        new ScriptedReplica(directory, false, hasSource ? logSource : null)) {
      replica.waitUntil("it has started", () -> replica.getReplica().findNode().isPresent());
      assertThat(replica.getRepairCount()).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"state/dropped", "raft/.*/log_0-\\d+"})
  void repeatsAFailedDeletionAtALaterSnapshot(String pathPattern) throws Exception {
    Path directory = copyTemplate();
    try (FileFaults faults = new FileFaults(directory);
        ScriptedReplica replica = new ScriptedReplica(directory, true, snapshotSource)) {
      replica.waitUntil("it has started", () -> replica.getReplica().findNode().isPresent());
      Path dropped = Files.createFile(directory.resolve(GROUP + "/state/dropped"));
      RaftLogFiles log = new RaftLogFiles(directory.resolve(GROUP.toString()), GROUP);
      Path firstSegment = log.resolveSegment(log.listSegmentNames().get(0));
      faults.failMatching("delete.* .*/" + pathPattern, 1);
      for (long index = SNAPSHOT_INDEX + 1; index <= INITIAL_END.index(); index++) {
        saveSnapshot(replica, new EntryPosition(1, index));
      }
      replica.waitUntil(
          "the files are deleted", () -> !Files.exists(dropped) && !Files.exists(firstSegment));
      assertThat(faults.getFailedOperations()).hasSize(1);
    }
  }

  @Test
  void closesOnlyAfterAHungFileCreationHasEnded(@TempDir Path directory) throws Exception {
    CompletableFuture<Boolean> hasHung = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    try (FileFaults faults = new FileFaults(directory);
        RaftTestGroup group = new RaftTestGroup(directory)) {
      RaftNode node = group.startNode(1, RaftTestGroup.MAX_ELECTION_TIMEOUT);
      faults.setObserver(
          operation -> {
            if (operation.matches("open .*/log_inprogress_0") && hasHung.complete(true)) {
              release.join();
            }
          });
      var unused =
          group.sendAppend(1, RaftRequests.createAppend(0, 1, -1, RaftRequests.createEntry(1, 0)));
      hasHung.get(30, SECONDS);
      CompletableFuture<Void> closing = CompletableFuture.runAsync(node::close);
      try {
        // Ratis gives up on its writer after 3 s. A slow machine can only make this check weaker.
        assertThatThrownBy(() -> closing.get(6, SECONDS)).isInstanceOf(TimeoutException.class);
      } finally {
        release.complete(true);
      }
      closing.get(60, SECONDS);
    }
  }

  @Test
  void syncsTheNameOfASegmentThatReplacesOneWithTheSameName() throws Exception {
    Path directory = copyTemplate();
    try (FileFaults faults = new FileFaults(directory);
        ScriptedReplica replica = new ScriptedReplica(directory, false, null)) {
      long index = INITIAL_END.index() + 1;
      replica.appendEntry(2, index, 1);
      faults.failFrom(operation -> false, 0);
      replica.appendEntry(3, index, 1);
      assertThat(faults.getOperations())
          .anyMatch(operation -> operation.matches("delete .*/log_inprogress_" + index))
          .anyMatch(operation -> operation.matches("force .*/current"));
    }
  }

  @Test
  void survivesASampleOfFaults() throws Exception {
    List<Fault> faults = new ArrayList<>();
    for (Phase phase : Phase.values()) {
      List<Fault> all = listFaults(phase);
      Collections.shuffle(all, new Random(SEED));
      faults.addAll(all.subList(0, 8));
    }
    runSweep(faults);
  }

  @Tag("long")
  @ParameterizedTest
  @EnumSource
  void survivesAFaultOfEachOperation(Phase phase) throws Exception {
    runSweep(listFaults(phase));
  }

  /** Each operation of the phase fails alone, and as the first of 2 to 5. */
  private static List<Fault> listFaults(Phase phase) throws Exception {
    int operationCount = runCase(new Fault(phase, "", 0, 0)).operationCount();
    Random random = new Random(SEED);
    List<Fault> faults = new ArrayList<>();
    for (int index = 0; index < operationCount; index++) {
      faults.add(new Fault(phase, ".*", index, 1));
      faults.add(new Fault(phase, ".*", index, 2 + random.nextInt(4)));
    }
    return faults;
  }

  /** Timing changes the number of operations slightly, so the last faults may not occur. */
  private static void runSweep(List<Fault> faults) throws Exception {
    long injectedCount =
        runCases(faults).stream().filter(outcome -> !outcome.failedOperations().isEmpty()).count();
    System.out.printf("%d of %d faults occurred%n", injectedCount, faults.size());
    assertThat(injectedCount).isGreaterThan(faults.size() * 3L / 4);
  }

  private static List<Outcome> runCases(List<Fault> faults) throws Exception {
    List<AssertionError> failures = Collections.synchronizedList(new ArrayList<>());
    List<Callable<Outcome>> cases = new ArrayList<>();
    for (Fault fault : faults) {
      cases.add(
          () -> {
            try {
              return runCase(fault);
            } catch (AssertionError e) {
              failures.add(e);
              return new Outcome(0, List.of());
            }
          });
    }
    ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);
    List<Future<Outcome>> results = executor.invokeAll(cases);
    executor.shutdown();
    failures.forEach(failure -> System.out.println("FAILED " + failure.getMessage()));
    assertThat(failures.stream().map(Throwable::getMessage)).isEmpty();
    List<Outcome> outcomes = new ArrayList<>();
    for (Future<Outcome> result : results) {
      outcomes.add(result.get());
    }
    return outcomes;
  }

  private static Outcome runCase(Fault fault) throws IOException {
    Phase phase = fault.phase();
    Path directory = copyTemplate();
    if (phase == Phase.REPAIR) {
      damageFiles(directory.resolve(GROUP.toString()));
    }
    try (FileFaults faults = new FileFaults(directory)) {
      try {
        boolean failsAtStart = phase == Phase.START || phase == Phase.REPAIR;
        faults.failFrom(fault.createTrigger(), failsAtStart ? fault.count() : 0);
        EntryPosition end;
        int operationCount;
        try (ScriptedReplica replica =
            new ScriptedReplica(
                directory,
                phase == Phase.SNAPSHOT,
                phase == Phase.COPY_LOG || phase == Phase.REPAIR ? logSource : snapshotSource)) {
          replica.waitUntil("it has started", () -> replica.getReplica().findNode().isPresent());
          if (!failsAtStart) {
            faults.failFrom(fault.createTrigger(), fault.count());
          }
          end = runPhase(phase, replica);
          faults.stopFailing();
          operationCount = faults.getOperations().size();
          assertComplete(replica, phase, end);
          assertThat(faults.listFilesWithDroppedPages()).as("files with dropped pages").isEmpty();
        }
        try (ScriptedReplica restarted = new ScriptedReplica(directory, false, null)) {
          assertComplete(restarted, phase, end);
        }
        FileTrees.deleteRecursively(directory);
        return new Outcome(operationCount, faults.getFailedOperations());
      } catch (AssertionError e) {
        throw new AssertionError(
            fault + " " + faults.getFailedOperations() + ": " + e.getMessage().strip(), e);
      }
    }
  }

  /** Returns the last entry that the replica holds afterwards. */
  private static EntryPosition runPhase(Phase phase, ScriptedReplica scripted) {
    Replica replica = scripted.getReplica();
    switch (phase) {
      case START, REPAIR -> {
        scripted.appendEntry(1, INITIAL_END.index() + 1, 1);
        return new EntryPosition(1, INITIAL_END.index() + 1);
      }
      case SNAPSHOT -> {
        // The fifth snapshot purges the log.
        for (long index = INITIAL_END.index() - 5; index <= INITIAL_END.index(); index++) {
          saveSnapshot(scripted, new EntryPosition(1, index));
        }
        return INITIAL_END;
      }
      case APPEND -> {
        scripted.obtainVote(2, 2);
        scripted.obtainVote(0, 3);
        appendFinalEntries(scripted);
      }
      case INSTALL_SNAPSHOT ->
          scripted.waitUntil(
              "it has the snapshot",
              () -> {
                replica.requireSnapshot(FINAL_END.index());
                return replica.createReport().applied().equals(FINAL_END);
              });
      case COPY_LOG ->
          scripted.waitUntil(
              "it has the log",
              () -> {
                ReplicaReport report = replica.createReport();
                if (report.getLastEntry().equals(INITIAL_END)) {
                  replica.submitCommand(new ReplicaCommand.CopyLog(2, SNAPSHOT_INDEX, FINAL_END));
                }
                return report.getLastEntry().equals(FINAL_END);
              });
    }
    return FINAL_END;
  }

  private static void assertComplete(ScriptedReplica replica, Phase phase, EntryPosition end) {
    replica.waitUntil(
        "its log is open",
        () -> {
          LogState log = replica.getReplica().createReport().log();
          if (log != null) {
            assertThat(log).isEqualTo(new LogState(end.term(), end, RaftTestGroup.VOTER_IDS, true));
          }
          return log != null;
        });
    String votedFor = phase == Phase.INSTALL_SNAPSHOT || phase == Phase.COPY_LOG ? "" : "0";
    DurableState state = new DurableState(end.term(), votedFor, end.index());
    replica.waitUntil(
        "it has synced " + state,
        () ->
            replica
                .getReplica()
                .findNode()
                .map(RaftNode::getDurableState)
                .equals(Optional.of(state)));
    replica.commitEntries(end);
    List<String> expected =
        LongStream.rangeClosed(1, end.index())
            .mapToObj(
                index -> ScriptedReplica.formatValue(index > SHARED_INDEX ? end.term() : 1, index))
            .toList();
    replica.waitUntil("it holds " + expected, () -> replica.getValues().equals(expected));
  }

  private static void appendFinalEntries(ScriptedReplica replica) {
    for (int index = SHARED_INDEX + 1; index <= FINAL_END.index(); index++) {
      replica.appendEntry(3, index, index == SHARED_INDEX + 1 ? 1 : 3);
    }
  }

  private static void saveSnapshot(ScriptedReplica replica, EntryPosition position) {
    replica.waitUntil(
        "it has a snapshot at " + position,
        () -> {
          replica.commitEntries(position);
          return replica.getReplica().getSnapshots().getPosition().equals(position);
        });
  }

  /** Tears the log's tail, and truncates a state file. */
  private static void damageFiles(Path replicaDirectory) throws IOException {
    appendToOpenSegment(replicaDirectory, new byte[] {5, 8, 1, 16, 3, 7, 1, 2, 3, 4, 9});
    Files.write(replicaDirectory.resolve("state/values-0"), new byte[3]);
  }

  private static void appendToOpenSegment(Path replicaDirectory, byte[] bytes) throws IOException {
    RaftLogFiles log = new RaftLogFiles(replicaDirectory, GROUP);
    List<String> names = log.listSegmentNames();
    Files.write(log.resolveSegment(names.get(names.size() - 1)), bytes, StandardOpenOption.APPEND);
  }

  private static Path copyTemplate() throws IOException {
    Path target = root.resolve("case-" + CASE_COUNT.incrementAndGet());
    try (Stream<Path> paths = Files.walk(template)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(template.relativize(path)));
      }
    }
    return target;
  }
}
