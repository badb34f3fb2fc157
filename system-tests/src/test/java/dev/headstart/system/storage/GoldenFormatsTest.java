package dev.headstart.system.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.ingress.ParsedBatch;
import dev.headstart.broker.shard.BatchAttempt;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.RequestIds;
import dev.headstart.broker.shard.RetentionOverride;
import dev.headstart.broker.shard.SettingVersion;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.version.VersionRange;
import dev.headstart.core.version.VersionedFeature;
import dev.headstart.replication.StateSnapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Fails when a format changes without a new cluster version. {@code -Dformats.update=N,...}
 * rewrites the files of those versions, which is right only for one that no release has.
 */
class GoldenFormatsTest {
  private static final Path DIRECTORY = Path.of("src", "test", "formats");
  private static final String ADVICE =
      "A format of cluster version %d has changed; see 'Changing a format' in CONTRIBUTING.md. If no release has that version, or no byte has changed, run this test with -Dformats.update=%1$d";

  static IntStream listSupportedVersions() {
    return IntStream.rangeClosed(
        VersionRange.getSupported().min(), VersionRange.getSupported().max());
  }

  @Test
  void newestVersionListsEveryStoredAndSentType() throws Exception {
    int version = VersionRange.getSupported().max();

    assertGolden(version, "types", FormatInventory.listFormats());
  }

  /** The stored entries are the input, so another version of the compressor changes nothing. */
  @ParameterizedTest
  @MethodSource("listSupportedVersions")
  void writesTheEntriesAndCheckpointsOfEachSupportedVersion(int version) throws Exception {
    ShardState shard =
        new ShardState(
            Path.of("never-written"),
            1 << 20,
            new FileRepairer(name -> completedFuture(null)),
            Optional.empty());
    List<String> entryLines = new ArrayList<>();
    List<String> stateLines = new ArrayList<>();
    for (LogEntry entry : isUpdating(version) ? createEntries(version) : readEntries(version)) {
      byte[] bytes = entry.encode();
      shard.apply(LogEntry.decode(ByteBuffer.wrap(bytes)));
      StateSnapshot snapshot = shard.captureSnapshot().get();
      entryLines.add(Base64.getEncoder().encodeToString(bytes));
      stateLines.add(
          HexFormat.of()
                  .formatHex(MessageDigest.getInstance("SHA-256").digest(snapshot.checkpoint()))
              + snapshot.files().stream()
                  .map(file -> " " + file.name() + ":" + file.lengthBytes())
                  .collect(Collectors.joining()));
    }

    assertThat(shard.getClusterVersion()).isEqualTo(version);
    assertThat(shard.getScoredCount()).isPositive();
    assertGolden(version, "entries", entryLines);
    assertGolden(version, "checkpoints", stateLines);
  }

  private static List<LogEntry> createEntries(int version) {
    String body =
        """
        {"match":"m1","player":"p9","id":"a","text":"what a goal","time_ms":5}
        {"match":"m2","text":"que golo","lang":"pt","tags":{"team":"home"}}
        """;
    List<ShardBlock.Chunk> chunks =
        ParsedBatch.parseBody(body.getBytes(UTF_8), LimitsConfig.DEFAULTS, 1)
            .compressBlocks()
            .get(0)
            .chunks();
    BatchId first = new BatchId("producer", 1, 7);
    List<ShardCommand> commands = new ArrayList<>();
    commands.add(new ShardCommand.Register(new BatchAttempt(first, 0)));
    commands.add(new ShardCommand.Append(first, chunks));
    commands.add(
        new ShardCommand.RegisterAndAppend(
            new BatchAttempt(new BatchId(RequestIds.formatSlotId(1, 0), 1, 8), 0), chunks));
    commands.add(new ShardCommand.Scores(0, new float[] {0.5f, -0.25f, 1, Float.NaN}));
    commands.add(
        new ShardCommand.SetRetention(new RetentionOverride(7_200_000, new SettingVersion(1, 2))));
    commands.add(new ShardCommand.RaiseFloor(0, 3));
    if (VersionedFeature.IDEMPOTENCY_KEYS.isActiveIn(version)) {
      commands.add(
          new ShardCommand.RegisterAndAppend(
              new BatchAttempt(new BatchId(RequestIds.formatKeyId(null, "key"), 0, 9), 0), chunks));
    }
    commands.add(new ShardCommand.CommitGap(11));

    List<LogEntry> entries = new ArrayList<>();
    for (ShardCommand command : commands) {
      long clockMs = 700L * (entries.size() + 1);
      entries.add(
          new LogEntry(
                  clockMs,
                  clockMs,
                  1_800_000_000_000L + clockMs,
                  LogEntry.Settings.from(StorageConfig.DEFAULTS),
                  List.of(command))
              .withClusterVersion(version));
    }
    return entries;
  }

  private static List<LogEntry> readEntries(int version) {
    try {
      return Files.readAllLines(getFile(version, "entries")).stream()
          .map(line -> LogEntry.decode(ByteBuffer.wrap(Base64.getDecoder().decode(line))))
          .toList();
    } catch (RuntimeException | IOException e) {
      throw new AssertionError(ADVICE.formatted(version), e);
    }
  }

  private static void assertGolden(int version, String kind, List<String> actualLines)
      throws IOException {
    Path file = getFile(version, kind);
    if (isUpdating(version)) {
      Files.write(file, actualLines);
    }
    assertThat(file).as(ADVICE, version).hasContent(String.join("\n", actualLines));
  }

  private static boolean isUpdating(int version) {
    return List.of(System.getProperty("formats.update", "").split(",", -1))
        .contains(Integer.toString(version));
  }

  private static Path getFile(int version, String kind) {
    return DIRECTORY.resolve("version-" + version + "-" + kind + ".txt");
  }
}
