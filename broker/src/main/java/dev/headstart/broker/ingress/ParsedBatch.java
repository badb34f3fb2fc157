package dev.headstart.broker.ingress;

import dev.headstart.broker.shard.KeySource;
import dev.headstart.broker.shard.MessageKey;
import dev.headstart.broker.shard.ShardBlock;
import dev.headstart.broker.shard.SmallBlock;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.ShardHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import net.jpountz.xxhash.StreamingXXHash64;
import net.jpountz.xxhash.XXHash64;
import net.jpountz.xxhash.XXHashFactory;

/** A valid batch, split by shard. */
public final class ParsedBatch implements OfferedBatch {
  /** Body hashes are stored with each producer's record, so their definitions never change. */
  private static final XXHashFactory HASHES = XXHashFactory.fastestJavaInstance();

  private static final XXHash64 BODY_HASH = HASHES.hash64();

  /** {@code groups} has the shards with messages, in ascending order. */
  private record Split(List<ShardMessages> groups, Map<String, Integer> countsByMatch) {}

  private final MessageSource source;
  private final int shardCount;
  private final KeyRules keyRules;
  private final Split split;
  private final long bodyHash;
  private final String client;
  private final int messageCount;

  private ParsedBatch(
      MessageSource source,
      int shardCount,
      KeyRules keyRules,
      Split split,
      long bodyHash,
      String client) {
    this.source = source;
    this.shardCount = shardCount;
    this.keyRules = keyRules;
    this.split = split;
    this.bodyHash = bodyHash;
    this.client = client;
    int count = 0;
    for (ShardMessages group : split.groups()) {
      count += group.messageCount();
    }
    messageCount = count;
  }

  /** Parses a JSON Lines body, or throws a 400 or 413 {@code ApiException} that names the line. */
  public static ParsedBatch parseBody(byte[] body, LimitsConfig limits, int shardCount) {
    return parseMessages(new JsonLinesBody(body, limits, false), body, shardCount);
  }

  /** {@code source} has the messages of {@code body}. */
  static ParsedBatch parseMessages(MessageSource source, byte[] body, int shardCount) {
    return new ParsedBatch(
        source,
        shardCount,
        KeyRules.CURRENT,
        splitMessages(source, shardCount, KeyRules.CURRENT),
        BODY_HASH.hash(body, 0, body.length, 0),
        "");
  }

  /**
   * Parses a binary body, or throws a 400 or 413 {@code ApiException} that names the message or
   * chunk. Its hash covers the annotation and each shard's messages, so a retry may group, cut and
   * compress them differently. An empty body has the same hash in both formats.
   *
   * @param memoryReserver gets the decompressed size of each chunk, and may throw
   */
  public static ParsedBatch parseChunks(
      byte[] body, LimitsConfig limits, int shardCount, IntConsumer memoryReserver) {
    ChunksBody source = new ChunksBody(body, limits, shardCount, memoryReserver);
    Split split =
        source
            .groupStorableChunks()
            .map(groups -> new Split(groups, source.getCountsByMatch()))
            .orElseGet(() -> splitMessages(source, shardCount, KeyRules.CURRENT));
    byte[] annotation = source.getAnnotation();
    long seed = body.length == 0 ? 0 : BODY_HASH.hash(annotation, 0, annotation.length, 0);
    try (StreamingXXHash64 hash = HASHES.newStreamingHash64(seed)) {
      for (ShardMessages group : split.groups()) {
        group.blocks().forEach(block -> hash.update(block, 0, block.length));
      }
      return new ParsedBatch(source, shardCount, KeyRules.CURRENT, split, hash.getValue(), "");
    }
  }

  private static Split splitMessages(MessageSource source, int shardCount, KeyRules keyRules) {
    MessageBlockWriter[] blocks = new MessageBlockWriter[shardCount];
    int capacity = source.estimateBlockBytes() / shardCount + 64;
    MatchCounter matches = new MatchCounter();
    source.readMessages(
        keyRules,
        (fields, lineNumber) -> {
          int shard =
              shardCount == 1 ? 0 : ShardHash.getShard(fields.match, fields.player, shardCount);
          if (blocks[shard] == null) {
            blocks[shard] = new MessageBlockWriter(capacity);
          }
          blocks[shard].append(fields);
          matches.countMessage(fields.match);
        });
    List<ShardMessages> groups = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      if (blocks[shard] != null) {
        groups.add(new ShardMessages.Uncompressed(shard, blocks[shard]));
      }
    }
    return new Split(groups, matches.getCounts());
  }

  /** Returns the same messages, as sent by {@code sender}; see {@link KeySource#client}. */
  ParsedBatch withClient(String sender) {
    return new ParsedBatch(source, shardCount, keyRules, split, bodyHash, sender);
  }

  /** Returns the batch as a broker with {@code otherRules} splits it. */
  ParsedBatch splitAgain(KeyRules otherRules) {
    Split otherSplit = splitMessages(source, shardCount, otherRules);
    return new ParsedBatch(source, shardCount, otherRules, otherSplit, bodyHash, client);
  }

  /** Returns whether each line belongs to the same shard in both batches. */
  boolean hasSameSplit(ParsedBatch other) {
    return listShardsOfLines().equals(other.listShardsOfLines());
  }

  private List<Integer> listShardsOfLines() {
    List<Integer> shards = new ArrayList<>();
    source.readMessages(
        keyRules,
        (fields, lineNumber) ->
            shards.add(ShardHash.getShard(fields.match, fields.player, shardCount)));
    return shards;
  }

  /** Returns a random one of the shards that have messages, or 0. */
  int selectShard() {
    List<ShardMessages> groups = split.groups();
    return groups.isEmpty()
        ? 0
        : groups.get(ThreadLocalRandom.current().nextInt(groups.size())).shard();
  }

  String getClient() {
    return client;
  }

  long getBodyHash() {
    return bodyHash;
  }

  @Override
  public int getMessageCount() {
    return messageCount;
  }

  @Override
  public Map<String, Integer> getMessageCountsByMatch() {
    return split.countsByMatch();
  }

  @Override
  public List<byte[]> getMessageBlocks() {
    List<byte[]> blocks = new ArrayList<>();
    split.groups().forEach(group -> blocks.addAll(group.blocks()));
    return blocks;
  }

  /**
   * Returns the block of each shard that has messages, compressed unless the client has done so.
   */
  public List<ShardBlock> compressBlocks() {
    return split.groups().stream().map(ShardMessages::compressBlock).toList();
  }

  /** Returns the uncompressed block of each shard with messages, or none if they are not small. */
  List<SmallBlock> listSmallBlocks(long arrivalNs, long attemptNs) {
    int byteCount = 0;
    for (ShardMessages group : split.groups()) {
      byteCount += group.getByteCount();
    }
    List<SmallBlock> blocks = new ArrayList<>();
    if (byteCount <= SmallBlock.MAX_BATCH_BYTES) {
      for (ShardMessages group : split.groups()) {
        blocks.add(new SmallBlock(group.shard(), group.messages(), arrivalNs, attemptNs));
      }
    }
    return blocks;
  }

  /** Returns the ascending numbers of the lines that have one of {@code keys}. */
  List<Integer> findLineNumbers(Set<MessageKey> keys) {
    List<Integer> lineNumbers = new ArrayList<>();
    MessageBlockWriter message = new MessageBlockWriter();
    MessageKey probe = new MessageKey();
    source.readMessages(
        keyRules,
        (fields, lineNumber) -> {
          message.reset();
          message.append(fields);
          MessageCursor cursor = new MessageCursor(message.getBuffer(), 0, message.getSize());
          if (cursor.next() && keys.contains(probe.pointAt(message.getBuffer(), cursor))) {
            lineNumbers.add(lineNumber);
          }
        });
    return lineNumbers;
  }

  /** Returns the ascending numbers of the lines whose match {@code isSelected} accepts. */
  List<Integer> findMatchLines(Predicate<String> isSelected) {
    List<Integer> lineNumbers = new ArrayList<>();
    source.readMessages(
        keyRules,
        (fields, lineNumber) -> {
          if (isSelected.test(fields.match.toString())) {
            lineNumbers.add(lineNumber);
          }
        });
    return lineNumbers;
  }
}
