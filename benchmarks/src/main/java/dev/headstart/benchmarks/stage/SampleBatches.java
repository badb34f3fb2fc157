package dev.headstart.benchmarks.stage;

import dev.headstart.benchmarks.TagMix;
import dev.headstart.benchmarks.TextsOption;
import dev.headstart.broker.ingress.ParsedBatch;
import dev.headstart.core.Json;
import dev.headstart.core.config.ClusterConfig;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.ZstdBlocks;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;

/** Batches with 80% on one key; enough of them that the branch predictor cannot learn the texts. */
@State(Scope.Thread)
public class SampleBatches {
  static final int MESSAGE_COUNT = 1000;
  static final int BATCH_COUNT = 64;

  /** One batch in each form that it takes in a broker. */
  @SuppressWarnings("ArrayRecordComponent") // Batches are never compared.
  record Batch(
      byte[] body,
      byte[] binaryBody,
      ParsedBatch parsed,
      List<byte[]> blocks,
      List<byte[]> compressedBlocks) {}

  private record Message(
      String match, String player, String id, String text, @Nullable Map<String, String> tags) {}

  @Param("")
  public String textsFile = "";

  @Param("false")
  public boolean hasTags;

  private final List<Batch> batches = new ArrayList<>();
  private int batchIndex;

  @Setup
  public void createBatches() {
    List<String> texts = TextsOption.readTexts(Path.of(textsFile));
    SplittableRandom random = new SplittableRandom(1);
    SplittableRandom tagRandom = new SplittableRandom(2);
    while (batches.size() < BATCH_COUNT) {
      StringBuilder lines = new StringBuilder();
      for (int index = 0; index < MESSAGE_COUNT; index++) {
        boolean hotKey = random.nextDouble() < 0.8;
        Message message =
            new Message(
                "m" + (hotKey ? 1 : random.nextInt(1, 4)),
                "p" + (hotKey ? 9 : random.nextInt(1, 23)),
                "a" + (10_000_000 + batches.size() * MESSAGE_COUNT + index),
                texts.get(random.nextInt(texts.size())),
                hasTags ? TagMix.drawTags(tagRandom) : null);
        lines.append(Json.MAPPER.valueToTree(message).toString()).append('\n');
      }
      byte[] body = lines.toString().getBytes(StandardCharsets.UTF_8);
      ParsedBatch parsed = parseBody(body);
      List<byte[]> blocks = parsed.getMessageBlocks();
      batches.add(
          new Batch(
              body,
              encodeChunks(blocks),
              parsed,
              blocks,
              blocks.stream().map(ZstdBlocks::compress).toList()));
    }
  }

  private static byte[] encodeChunks(List<byte[]> blocks) {
    MessageBlockWriter messages = new MessageBlockWriter();
    blocks.forEach(block -> messages.appendEncoded(block, 0, block.length, 0));
    return ChunkBodies.encodeBody(messages, ClusterConfig.DEFAULTS.shards(), new byte[0]);
  }

  static ParsedBatch parseChunks(byte[] body) {
    return ParsedBatch.parseChunks(
        body, LimitsConfig.DEFAULTS, ClusterConfig.DEFAULTS.shards(), byteCount -> {});
  }

  Batch getNextBatch() {
    batchIndex = (batchIndex + 1) % BATCH_COUNT;
    return batches.get(batchIndex);
  }

  static ParsedBatch parseBody(byte[] body) {
    return ParsedBatch.parseBody(body, LimitsConfig.DEFAULTS, ClusterConfig.DEFAULTS.shards());
  }
}
