package dev.headstart.broker.shard;

import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.record.ScoredCursor;
import dev.headstart.core.record.ScoredRecords;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/** Messages and output records as plain values. */
public final class ShardFixtures {
  private ShardFixtures() {}

  public record Message(String match, String player, String text) {}

  /** {@code score} is null for an error, and {@code keyScore} before the key's first score. */
  public record Output(
      long offset, Message message, Float score, long keySequence, Double keyScore) {}

  public static ShardBlock encodeBlock(int shard, List<Message> messages) {
    return ShardBlock.encode(shard, writeMessages(messages));
  }

  public static MessageBlockWriter writeMessages(List<Message> messages) {
    MessageBlockWriter writer = new MessageBlockWriter();
    for (Message message : messages) {
      writer.append(
          message.match(), message.player(), null, message.text(), MessageBlockWriter.NO_TIME);
    }
    return writer;
  }

  /**
   * Returns messages with poorly compressible texts, over two matches and {@code playerCount}
   * players.
   */
  public static List<Message> createMessages(Random random, int count, int playerCount) {
    List<Message> messages = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      int player = random.nextInt(playerCount);
      messages.add(
          new Message(
              "m" + random.nextInt(2),
              player == 0 ? null : "p" + player,
              "göl "
                  + Long.toString(random.nextLong(), 36)
                  + Long.toString(random.nextLong(), 36)));
    }
    return messages;
  }

  public static List<Output> decodeOutput(ScoredRecords records) {
    List<Output> outputs = new ArrayList<>();
    ScoredCursor cursor = records.openCursor();
    while (cursor.next()) {
      MessageCursor message = cursor.getMessage();
      String player = message.getPlayer().isPresent() ? message.getPlayer().toString() : null;
      outputs.add(
          new Output(
              cursor.getOffset(),
              new Message(message.getMatch().toString(), player, message.getText().toString()),
              cursor.getError() == null ? cursor.getScore() : null,
              cursor.getKeySequence(),
              cursor.hasKeyScore() ? cursor.getKeyScore() : null));
    }
    return outputs;
  }

  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }

  public static void flipByte(Path file, int position) throws IOException {
    try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
      content.seek(position);
      int value = content.read();
      content.seek(position);
      content.write(value ^ 0x10);
    }
  }
}
