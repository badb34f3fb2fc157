package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.ShardHash;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A valid batch, split into one message block per shard. */
public final class ParsedBatch implements OfferedBatch {
  private final byte[] body;
  private final LimitsConfig limits;
  private final MessageBlockWriter[] blocksByShard;
  private final Map<String, Integer> messageCountsByMatch;

  private ParsedBatch(
      byte[] body,
      LimitsConfig limits,
      MessageBlockWriter[] blocksByShard,
      Map<String, Integer> messageCountsByMatch) {
    this.body = body;
    this.limits = limits;
    this.blocksByShard = blocksByShard;
    this.messageCountsByMatch = messageCountsByMatch;
  }

  /** Parses a JSON Lines body, or throws a 400 or 413 {@code ApiException} that names the line. */
  public static ParsedBatch parseBody(byte[] body, LimitsConfig limits, int shardCount) {
    MessageBlockWriter[] blocks = new MessageBlockWriter[shardCount];
    Arrays.setAll(blocks, shard -> new MessageBlockWriter());
    MatchCounter matches = new MatchCounter();
    MessageFields fields = new MessageFields();
    try (MessageReader reader = new MessageReader(body, limits)) {
      while (reader.readMessage(fields)) {
        int shard = ShardHash.getShard(fields.match, fields.player, shardCount);
        blocks[shard].writeLanguage(fields.language);
        blocks[shard].append(fields.match, fields.player, fields.id, fields.text, fields.timeMs);
        matches.countMessage(fields.match);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a body from memory", e);
    }
    return new ParsedBatch(body, limits, blocks, matches.getCounts());
  }

  @Override
  public int getMessageCount() {
    return Arrays.stream(blocksByShard).mapToInt(MessageBlockWriter::getCount).sum();
  }

  @Override
  public Map<String, Integer> getMessageCountsByMatch() {
    return messageCountsByMatch;
  }

  @Override
  public List<byte[]> getMessageBlocks() {
    return Arrays.stream(blocksByShard)
        .filter(block -> block.getCount() > 0)
        .map(MessageBlockWriter::toByteArray)
        .toList();
  }

  /** Compresses the block of each shard that has messages. */
  public List<ShardBlock> compressBlocks() {
    List<ShardBlock> blocks = new ArrayList<>();
    for (int shard = 0; shard < blocksByShard.length; shard++) {
      if (blocksByShard[shard].getCount() > 0) {
        blocks.add(ShardBlock.encode(shard, blocksByShard[shard]));
      }
    }
    return blocks;
  }

  /** Parses the body again, and returns the numbers of the lines that have one of {@code keys}. */
  List<Integer> findLineNumbers(Set<MessageKey> keys) {
    List<Integer> lineNumbers = new ArrayList<>();
    MessageFields fields = new MessageFields();
    try (MessageReader reader = new MessageReader(body, limits)) {
      while (reader.readMessage(fields)) {
        if (keys.contains(MessageKey.of(fields.match, fields.player))) {
          lineNumbers.add(reader.getLineNumber());
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a body from memory", e);
    }
    return lineNumbers;
  }
}
