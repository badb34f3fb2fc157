package dev.headstart.system.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The encoding of docs/binary-batches.md. It shares no code with the product's encoder. */
final class BinaryBody {
  static final String CONTENT_TYPE = "application/vnd.headstart.chunks.v1";
  private static final int UNGROUPED_CHUNK_SIZE = 7;

  private BinaryBody() {}

  /**
   * @param grouped one chunk for each shard, which a broker stores as it is, instead of small
   *     chunks, which it compresses again
   */
  static byte[] encodeBody(BatchContent content, int shardCount, boolean grouped) {
    Map<Integer, List<Integer>> indexesByChunk =
        IntStream.range(0, content.messageCount())
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index ->
                        grouped
                            ? getShard(content.getKey(index), shardCount)
                            : index / UNGROUPED_CHUNK_SIZE,
                    TreeMap::new,
                    Collectors.toList()));
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (List<Integer> indexes : indexesByChunk.values()) {
      ByteArrayOutputStream messages = new ByteArrayOutputStream();
      indexes.forEach(index -> writeMessage(messages, content, index));
      byte[] frame = Zstd.compress(messages.toByteArray(), 1);
      body.writeBytes(ByteBuffer.allocate(8).putInt(indexes.size()).putInt(frame.length).array());
      body.writeBytes(frame);
    }
    return body.toByteArray();
  }

  private static int getShard(int key, int shardCount) {
    long hash = 0xCBF29CE484222325L;
    for (String name : List.of(BatchContent.getMatch(key), BatchContent.getPlayer(key))) {
      for (byte value : name.getBytes(UTF_8)) {
        hash = (hash ^ (value & 0xff)) * 0x100000001B3L;
      }
      hash = (hash ^ 0xff) * 0x100000001B3L;
    }
    hash = (hash ^ (hash >>> 32)) * 0x9E3779B97F4A7C15L;
    return (int) (((hash >>> 32) * shardCount) >>> 32);
  }

  private static void writeMessage(ByteArrayOutputStream output, BatchContent content, int index) {
    List<Map.Entry<String, String>> tags = content.getTags(index);
    if (!tags.isEmpty()) {
      ByteArrayOutputStream pairs = new ByteArrayOutputStream();
      for (Map.Entry<String, String> tag : tags) {
        writeString(pairs, tag.getKey());
        writeString(pairs, tag.getValue());
      }
      output.writeBytes(new byte[2]);
      writeBytes(output, pairs.toByteArray());
    }
    if (!content.getLanguage(index).isEmpty()) {
      output.write(0);
      writeString(output, content.getLanguage(index));
    }
    int key = content.getKey(index);
    writeString(output, BatchContent.getMatch(key));
    writeString(output, BatchContent.getPlayer(key));
    writeString(output, content.sequence() + "-" + index);
    writeString(output, content.getText(index));
    output.write(0); // time_ms is absent.
  }

  private static void writeString(ByteArrayOutputStream output, String text) {
    writeBytes(output, text.getBytes(UTF_8));
  }

  private static void writeBytes(ByteArrayOutputStream output, byte[] bytes) {
    int value = bytes.length + 1;
    for (; value >= 128; value >>>= 7) {
      output.write((value & 127) | 128);
    }
    output.write(value);
    output.writeBytes(bytes);
  }
}
