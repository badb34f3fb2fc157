package dev.headstart.broker.ingress;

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

/** A valid batch, split into one message block per shard. */
public final class ParsedBatch implements OfferedBatch {
  private final MessageBlockWriter[] blocksByShard;
  private final Map<String, Integer> messageCountsByMatch;

  private ParsedBatch(
      MessageBlockWriter[] blocksByShard, Map<String, Integer> messageCountsByMatch) {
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
        blocks[shard].append(fields.match, fields.player, fields.id, fields.text, fields.timeMs);
        matches.countMessage(fields.match);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read a body from memory", e);
    }
    return new ParsedBatch(blocks, matches.getCounts());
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
}
