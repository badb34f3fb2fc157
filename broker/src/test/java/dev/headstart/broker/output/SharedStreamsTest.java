package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdInputStream;
import dev.headstart.broker.http.InMemoryShards;
import dev.headstart.broker.http.TestServer;
import dev.headstart.broker.shard.BatchId;
import dev.headstart.broker.shard.ShardFixtures;
import dev.headstart.broker.shard.segment.SegmentLog;
import dev.headstart.broker.shard.state.FileRepairer;
import dev.headstart.broker.shard.state.LogEntry;
import dev.headstart.broker.shard.state.ShardCommand;
import dev.headstart.broker.shard.state.ShardState;
import dev.headstart.broker.shard.state.StoredRecordReader;
import dev.headstart.core.config.HeadstartConfig;
import dev.headstart.core.config.StorageConfig;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.OffsetStripe;
import dev.headstart.core.record.ScoreCodes;
import dev.headstart.core.record.StoredRecords;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams that share their work give the bytes of an unfiltered, uncompressed one. */
class SharedStreamsTest {
  private static final String TARGET = "/v1/scores?follow=false&shard=0";

  private final TestServer server = new TestServer(HeadstartConfig.DEFAULTS);
  private final InMemoryShards shards = new InMemoryShards();
  private final Random random = new Random(1);
  private volatile long ageMs;
  private ShardState state;
  private List<String> allLines;

  @BeforeEach
  void saveRecords(@TempDir Path directory) throws Exception {
    state =
        new ShardState(
            directory, 64 << 20, new FileRepairer(name -> completedFuture(null)), Optional.empty());
    for (int batch = 1; batch <= 40; batch++) {
      saveBatch(batch);
    }
    shards.endOffsets.set(0, state.getScoredCount());
    shards.recordSource = (firstOffset, endOffset) -> readRecords(firstOffset);
    OutputRoutes.registerRoutes(
        server.router, HeadstartConfig.DEFAULTS.limits(), shards, server.meters);
    allLines = readLines("");
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "0, m0, , 0",
    "0, m7, , 1234",
    "0, , p1, 77",
    "0, m1, p2, 0",
    "0, absent, , 0",
    "60000, m0, , 0",
    "60000, m7, , 1234",
    "60000, , p1, 77",
    "60000, m1, p2, 0"
  })
  void filteredStreamHasExactlyItsLines(
      long recordAgeMs, @Nullable String match, @Nullable String player, int firstOffset)
      throws Exception {
    ageMs = recordAgeMs;
    List<String> expected =
        allLines.stream()
            .skip(firstOffset)
            .filter(line -> match == null || line.contains("\"match\":\"" + match + "\""))
            .filter(line -> player == null || line.contains("\"player\":\"" + player + "\""))
            .toList();
    String filter =
        (match == null ? "" : "&match=" + match) + (player == null ? "" : "&player=" + player);

    // The first stream leaves ranges that start before the second one's offset.
    assertThat(readLines("&match=m2")).isNotEmpty();
    assertThat(readLines("&from=0:" + firstOffset + filter)).isEqualTo(expected);
    assertThat(expected.isEmpty()).isEqualTo("absent".equals(match));
  }

  @Test
  void filteredStreamsShareOneIndex() {
    RangeCache<IndexedRecords> cache = RangeCache.createIndexCache();

    assertThat(cache.getRange(0, readRecords(100), 100, task -> {}, () -> {}))
        .isNotNull()
        .isSameAs(cache.getRange(0, readRecords(101), 101, task -> {}, () -> {}));
  }

  @Test
  void streamOfHistorySkipsOnlyChunksWithoutItsMatch() {
    RecordFilter filter =
        new RecordFilter(Utf8Slice.of("m7"), Utf8Slice.of(null), OffsetStripe.WHOLE_SHARD, null);
    StoredRecords records = StoredRecordReader.read(state, 0, 64 << 20, SegmentLog::readTail);
    ChunkSkipper skipper = new ChunkSkipper(records, filter);

    List<String> skipped =
        IntStream.range(0, allLines.size())
            .filter(skipper::canSkipRecord)
            .mapToObj(allLines::get)
            .toList();

    assertThat(skipped).isNotEmpty().noneMatch(line -> line.contains("\"m7\""));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 700})
  void zstdStreamIsOneFrameOfSharedAndOwnBlocks(int firstOffset) throws Exception {
    for (int offset : List.of(300, firstOffset)) {
      byte[] body =
          server
              .openStream(TARGET + "&from=0:" + offset, "Accept-Encoding", "zstd")
              .body()
              .readAllBytes();

      assertThat(Zstd.findFrameCompressedSize(body)).isEqualTo(body.length);
      String text = new String(decompress(body), UTF_8);
      assertThat(text.lines().filter(line -> !line.isEmpty()))
          .containsExactlyElementsOf(allLines.subList(offset, allLines.size()));
      assertThat(body.length).isLessThan(text.length() / 3);
    }
  }

  @Test
  void compressedBlocksAreValidInAnyOrder() throws IOException {
    List<byte[]> pieces = new ArrayList<>();
    for (int index = 0; index < 300; index++) {
      // Short periods at the start are what a compressor would encode as repeated offsets.
      StringBuilder text = new StringBuilder();
      for (int part = random.nextInt(index == 0 ? 40_000 : 200); part >= 0; part--) {
        text.append("abcdefgh".substring(random.nextInt(8)).repeat(1 + random.nextInt(9)));
      }
      pieces.add(text.toString().getBytes(UTF_8));
    }
    List<byte[]> blocks = new ArrayList<>();
    for (byte[] piece : pieces) {
      blocks.add(SplicedZstdStream.compressBlocks(piece, 0, piece.length));
    }

    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    ByteArrayOutputStream frame = new ByteArrayOutputStream();
    try (SplicedZstdStream stream = new SplicedZstdStream(frame)) {
      for (int index : random.ints(1000, 0, pieces.size()).toArray()) {
        expected.write(pieces.get(index));
        stream.writeBlocks(blocks.get(index));
      }
    }

    assertThat(decompress(frame.toByteArray())).isEqualTo(expected.toByteArray());
  }

  private static byte[] decompress(byte[] frame) throws IOException {
    try (InputStream input = new ZstdInputStream(new ByteArrayInputStream(frame))) {
      return input.readAllBytes();
    }
  }

  /** Every other batch has one match, and some scores are errors or from another model. */
  private void saveBatch(int batch) throws IOException {
    int count = 1 + random.nextInt(1000);
    List<ShardFixtures.Message> messages = new ArrayList<>();
    float[] scores = new float[count];
    String[] models = new String[count];
    for (int index = 0; index < count; index++) {
      messages.add(
          new ShardFixtures.Message(
              "m" + (batch % 2 == 0 ? batch % 5 : random.nextInt(8)),
              "p" + random.nextInt(4),
              "goal " + random.nextInt(1000)));
      scores[index] =
          switch (random.nextInt(30)) {
            case 0 -> ScoreCodes.REJECTED;
            case 1 -> ScoreCodes.RETRYING;
            case 2 -> ScoreCodes.UNREADABLE;
            default -> random.nextFloat();
          };
      models[index] = Float.isNaN(scores[index]) ? "" : "model:" + index / 300;
    }
    state.apply(
        new LogEntry(
            batch,
            batch,
            1_800_000_000_000L + batch,
            LogEntry.Settings.from(StorageConfig.DEFAULTS),
            List.of(
                new ShardCommand.Append(
                    new BatchId("p", batch, 0), ShardFixtures.encodeBlock(0, messages).chunks()),
                new ShardCommand.Scores(state.getScoredCount(), scores, models))));
  }

  private StoredRecords readRecords(long offset) {
    StoredRecords read = StoredRecordReader.read(state, offset, 30_000, SegmentLog::readTail);
    return new StoredRecords(
        0, read.firstOffset(), read.nextOffset(), 0, ageMs, read.messages(), read.scores());
  }

  private List<String> readLines(String query) throws Exception {
    return server.sendGet(TARGET + query).body().lines().filter(line -> !line.isEmpty()).toList();
  }
}
