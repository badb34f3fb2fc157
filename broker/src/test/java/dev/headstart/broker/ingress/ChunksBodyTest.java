package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdOutputStream;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.core.Json;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.message.ZstdBlocks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChunksBodyTest {
  private static final int SHARD_COUNT = 3;
  private static final byte[] NO_ANNOTATION = {};
  private static final String[] NAMES = {"a", "b", "9", "é", "e\u0301", "中", "x".repeat(130)};
  private static final String[] WORDS = {"goal ", "😀", "é", "\n", "\"", "\0", "long ".repeat(30)};

  private static ParsedBatch parseChunks(byte[] body) {
    return ParsedBatch.parseChunks(body, LimitsConfig.DEFAULTS, SHARD_COUNT, byteCount -> {});
  }

  private static byte[] createChunk(int messageCount, byte[] data) {
    return ByteBuffer.allocate(8 + data.length)
        .putInt(messageCount)
        .putInt(data.length)
        .put(data)
        .array();
  }

  private static byte[] concatenate(List<byte[]> arrays) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    arrays.forEach(output::writeBytes);
    return output.toByteArray();
  }

  private static MessageBlockWriter createMessages(Random random, int count) {
    MessageBlockWriter messages = new MessageBlockWriter();
    for (int index = 0; index < count; index++) {
      StringBuilder text = new StringBuilder();
      random.ints(random.nextInt(5), 0, WORDS.length).forEach(word -> text.append(WORDS[word]));
      Map<String, String> tags = new LinkedHashMap<>();
      for (int tagCount = random.nextBoolean() ? 0 : random.nextInt(9); tagCount > 0; tagCount--) {
        tags.put(
            NAMES[random.nextInt(NAMES.length - 1)] + tagCount / 2,
            WORDS[random.nextInt(WORDS.length)]);
      }
      messages.writeTags(Tags.encodeMap(tags));
      messages.writeLanguage(Utf8Slice.of(random.nextInt(4) == 0 ? "pt" : null));
      messages.append(
          NAMES[random.nextInt(NAMES.length)],
          random.nextBoolean() ? null : NAMES[random.nextInt(NAMES.length)],
          random.nextBoolean() ? null : "id" + index,
          text.toString(),
          random.nextBoolean()
              ? MessageBlockWriter.NO_TIME
              : random.nextLong() >> random.nextInt(64));
    }
    return messages;
  }

  private static MessageBlockWriter createPlainMessages(int count) {
    MessageBlockWriter messages = new MessageBlockWriter();
    for (int index = 0; index < count; index++) {
      messages.append("m1", "p" + index % 30, "id" + index, "what a goal, what a night", index);
    }
    return messages;
  }

  /** Invalid UTF-8 becomes U+FFFD here, so a batch that has some differs from its JSON. */
  private static ParsedBatch parseAsJson(byte[] block) {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (MessageCursor cursor = new MessageCursor(block); cursor.next(); ) {
      Map<String, Object> message = new LinkedHashMap<>();
      message.put("match", cursor.getMatch().decodeOptional());
      message.put("player", cursor.getPlayer().decodeOptional());
      message.put("id", cursor.getId().decodeOptional());
      message.put("text", cursor.getText().decodeOptional());
      message.put("lang", cursor.getLanguage().decodeOptional());
      message.put("tags", Tags.decodeMap(cursor.getTags()));
      if (cursor.getTimeMs() != MessageBlockWriter.NO_TIME) {
        message.put("time_ms", cursor.getTimeMs());
      }
      lines.writeBytes(Json.encode(message));
      lines.write('\n');
    }
    return ParsedBatch.parseBody(lines.toByteArray(), LimitsConfig.DEFAULTS, SHARD_COUNT);
  }

  private static List<String> describeStoredBlocks(ParsedBatch batch) {
    List<String> descriptions = new ArrayList<>();
    for (ShardBlock block : batch.compressBlocks()) {
      List<byte[]> contents =
          block.chunks().stream()
              .map(chunk -> ZstdBlocks.decompress(chunk.compressedMessages()))
              .toList();
      String hex = HexFormat.of().formatHex(concatenate(contents));
      descriptions.add(block.shard() + " " + block.getMessageCount() + " " + hex);
    }
    return descriptions;
  }

  private static void assertSameMessages(ParsedBatch actual, ParsedBatch expected) {
    assertThat(describeStoredBlocks(actual)).isEqualTo(describeStoredBlocks(expected));
    assertThat(actual.getMessageCountsByMatch()).isEqualTo(expected.getMessageCountsByMatch());
    assertThat(actual.getMessageCount()).isEqualTo(expected.getMessageCount());
  }

  private static byte[] mutateBytes(byte[] original, Random random) {
    byte[] bytes = original.clone();
    int index = random.nextInt(bytes.length);
    switch (random.nextInt(5)) {
      case 0 -> bytes[index] ^= (byte) (1 << random.nextInt(8));
      case 1 -> bytes[index] = (byte) random.nextInt();
      case 2 -> bytes[index] = (byte) (random.nextBoolean() ? 0 : 0x80);
      case 3 -> bytes = Arrays.copyOf(bytes, index + 1);
      default -> {
        bytes = Arrays.copyOf(bytes, bytes.length + 1);
        System.arraycopy(original, index, bytes, index + 1, original.length - index);
        bytes[index] = (byte) random.nextInt();
      }
    }
    return bytes;
  }

  @Property(seed = "1", tries = 200)
  void savesWhatJsonSavesWithOneHashForEveryGrouping(@ForAll Random random) {
    MessageBlockWriter messages = createMessages(random, 1 + random.nextInt(200));
    ParsedBatch expected = parseAsJson(messages.toByteArray());

    ParsedBatch grouped = parseChunks(ChunkBodies.encodeBody(messages, SHARD_COUNT, NO_ANNOTATION));
    ParsedBatch ungrouped = parseChunks(ChunkBodies.encodeBody(messages, 1, NO_ANNOTATION));

    assertSameMessages(grouped, expected);
    assertSameMessages(ungrouped, expected);
    assertThat(grouped.getBodyHash()).isEqualTo(ungrouped.getBodyHash());
  }

  @Property(seed = "2", tries = 8000)
  void refusesDamagedMessagesOrSavesWhatJsonWould(@ForAll Random random) {
    // One key makes a chunk storable, so that its bytes reach the log unchanged.
    MessageBlockWriter single = createMessages(random, 1);
    int count = random.nextBoolean() ? 1 + random.nextInt(4) : 8;
    byte[] original =
        count < 8
            ? createMessages(random, count).toByteArray()
            : concatenate(Collections.nCopies(count, single.toByteArray()));
    byte[] block = mutateBytes(original, random);
    ParsedBatch batch;
    try {
      batch = parseChunks(createChunk(count, ZstdBlocks.compress(block)));
    } catch (ApiException e) {
      assertThat(e.getResponse().getStatus()).isEqualTo(400);
      return;
    }
    assertSameMessages(batch, parseAsJson(block));
  }

  @Property(seed = "3", tries = 8000)
  void refusesADamagedBodyOrSavesValidMessages(@ForAll Random random) {
    byte[] body = ChunkBodies.encodeBody(createPlainMessages(40), SHARD_COUNT, new byte[] {1});
    for (int count = 1 + random.nextInt(2); count > 0; count--) {
      body = mutateBytes(body, random);
    }
    ParsedBatch batch;
    try {
      batch = parseChunks(body);
    } catch (ApiException e) {
      assertThat(e.getResponse().getStatus()).isIn(400, 413);
      return;
    }
    assertSameMessages(batch, parseAsJson(concatenate(batch.getMessageBlocks())));
  }

  @Test
  void storesTheClientsFrameOnlyIfThatIsAsGoodAsItsOwn() throws IOException {
    MessageBlockWriter messages = new MessageBlockWriter();
    for (int index = 0; index < 100; index++) {
      messages.append("m1", "p1", "id" + index, "what a goal", index);
    }
    byte[] frame = Zstd.compress(messages.toByteArray(), 19);
    ByteArrayOutputStream streamed = new ByteArrayOutputStream();
    try (OutputStream output = new ZstdOutputStream(streamed)) {
      output.write(messages.toByteArray());
      output.flush();
    }
    ParsedBatch withSize = parseChunks(createChunk(100, frame));
    ParsedBatch withoutSize = parseChunks(createChunk(100, streamed.toByteArray()));

    assertThat(frame).isNotEqualTo(ZstdBlocks.compress(messages.toByteArray()));
    assertThat(withSize.compressBlocks().get(0).chunks().get(0).compressedMessages())
        .startsWith(frame);
    assertSameMessages(withoutSize, withSize);
    assertThat(withoutSize.getBodyHash()).isEqualTo(withSize.getBodyHash());
  }

  @Test
  void mergesManySmallChunks() {
    MessageBlockWriter message = new MessageBlockWriter();
    message.append("m1", null, null, "goal ".repeat(20), 0);
    byte[] chunk = createChunk(1, ZstdBlocks.compress(message.toByteArray()));

    ParsedBatch batch = parseChunks(concatenate(Collections.nCopies(500, chunk)));

    assertThat(batch.compressBlocks().get(0).chunks())
        .extracting(ShardBlock.Chunk::messageCount)
        .containsExactly(500);
  }

  @Test
  void keepsTheDefinitionOfTheHash() {
    MessageBlockWriter messages = createPlainMessages(40);
    byte[] annotated = ChunkBodies.encodeBody(messages, SHARD_COUNT, new byte[] {1});

    assertThat(parseChunks(annotated).getBodyHash())
        .isEqualTo(1694570688209679679L)
        .isNotEqualTo(
            parseChunks(ChunkBodies.encodeBody(messages, 1, NO_ANNOTATION)).getBodyHash());
    assertThat(parseChunks(new byte[0]).getBodyHash())
        .isEqualTo(parseAsJson(new byte[0]).getBodyHash());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          026d 00 00 0261 00   026d 00 00 02ff 00 | message 2 (chunk 1, decompressed byte 7): field "text" is not valid UTF-8
          026d 00 00 04eda080 00                  | field "text" is not valid UTF-8
          02c3 02a9 00 0261 00                    | field "match" is not valid UTF-8
          01 00 00 0261 00                        | field "match" is required and must not be empty
          026d 00 00 00 00                        | field "text" is required
          82006d 00 00 0261 00                    | field "match" has a varint that exceeds 64 bits or its shortest form
          026d 00 00 0261 ffffffffffffffffff02    | field "time_ms" has a varint that exceeds 64 bits
          026d 00 00 ffffffffffffffffff01 00      | field "text" is longer than the rest of the chunk
          026d 00 00 0261                         | field "time_ms" is cut off
          000000 026d 00 00 0261 00               | reserved for a later version
          0000 01 026d 00 00 0261 00              | field "tags" is empty
          0000 7f 026d 00 00 0261 00              | field "tags" is longer than the rest of the chunk
          0000 03 0261 026d 00 00 0261 00         | field "tags" must consist of whole pairs
          0000 04 026100 026d 00 00 0261 00       | field "tags" must consist of whole pairs
          0000 04 000261 026d 00 00 0261 00       | field "tags" has a name of 0 bytes
          0000 05 026102ff 026d 00 00 0261 00     | field "tags" is not valid UTF-8
          0000 07 026101026101 026d 00 00 0261 00 | field "tags.a" occurs twice
          0000 04 026101 0000 04 026201           | field "tags" occurs twice
          0000 1c 026101026201026301026401026501026601026701026801026901 | more than 8 tags
          026d 00 00 0261 00                      | chunk 1 (byte 0): its message count is 2, but it has 1 messages
          """)
  void namesTheMessageAndField(String hex, String expected) {
    byte[] block = HexFormat.of().parseHex(hex.replace(" ", ""));

    assertThatThrownBy(() -> parseChunks(createChunk(2, ZstdBlocks.compress(block))))
        .hasMessageContaining(expected);
  }

  @Test
  void refusesFramesThatCouldForgeKeysOrReferences() {
    byte[] frame = ZstdBlocks.compress(createPlainMessages(1).toByteArray());
    byte[] skippable = HexFormat.of().parseHex("502a4d1800000000");

    assertThatThrownBy(() -> parseChunks(createChunk(1, concatenate(List.of(frame, skippable)))))
        .hasMessageContaining("exactly one frame");
    assertThatThrownBy(() -> parseChunks(createChunk(1, concatenate(List.of(skippable, frame)))))
        .hasMessageContaining("magic number");
    assertThatThrownBy(() -> parseChunks("{\"match\":\"m\",\"text\":\"\"}".getBytes(UTF_8)))
        .hasMessageContaining("for JSON Lines, use another Content-Type");
  }

  @ParameterizedTest
  @CsvSource({
    "257, 1, 1, max_identifier_size",
    "1, 65536, 1, max_line_size",
    "1, 60000, 70, max_body_size"
  })
  void appliesTheLimits(int matchBytes, int textBytes, int count, String limit) throws IOException {
    MessageBlockWriter messages = new MessageBlockWriter();
    for (int index = 0; index < count; index++) {
      messages.append("m".repeat(matchBytes), null, null, "t".repeat(textBytes), 0);
    }
    ByteArrayOutputStream withoutSize = new ByteArrayOutputStream();
    try (OutputStream output = new ZstdOutputStream(withoutSize)) {
      output.write(messages.toByteArray());
      output.flush();
    }

    for (byte[] frame :
        List.of(ZstdBlocks.compress(messages.toByteArray()), withoutSize.toByteArray())) {
      byte[] chunk = createChunk(count, frame);
      assertThatThrownBy(() -> parseChunks(concatenate(List.of(chunk, chunk))))
          .hasMessageContaining("limits." + limit);
    }
  }
}
