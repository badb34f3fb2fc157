package dev.headstart.broker.ingress;

import dev.headstart.broker.http.ApiException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.MessageFields;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntConsumer;

/**
 * A valid binary body; see {@link ChunkBodies}. Its decompressed size is at most {@code
 * limits.max_body_size}, and the work of parsing it is linear in that size. Immutable.
 */
final class ChunksBody implements MessageSource {
  /** A reader decompresses a whole chunk to get one message. */
  private static final int MAX_STORED_CHUNK_BYTES = 2 * ChunkBodies.TARGET_CHUNK_BYTES;

  /** Each stored chunk is a record, so a body has few besides the last one of each shard. */
  private static final int MIN_MEAN_CHUNK_BYTES = 8 << 10;

  /** {@code shard} is that of {@link ChunkValidator#validateChunk}. */
  @SuppressWarnings("ArrayRecordComponent") // Chunks are never compared.
  private record ValidChunk(int shard, int messageCount, byte[] messages, ChunkFrame frame) {
    boolean isStorable() {
      return shard != ChunkValidator.NO_SHARD
          && messages.length <= MAX_STORED_CHUNK_BYTES
          && frame.isStorable();
    }
  }

  private final LimitsConfig limits;
  private final int shardCount;
  private final ChunkValidator validator;
  private final List<ValidChunk> chunks = new ArrayList<>();
  private final ByteArrayOutputStream annotation = new ByteArrayOutputStream(0);
  private int contentBytes;

  /**
   * Parses {@code body}, or throws a 400 or 413 {@link ApiException} that names the chunk.
   *
   * @param memoryReserver gets the decompressed size of each chunk, and may throw
   */
  ChunksBody(byte[] body, LimitsConfig limits, int shardCount, IntConsumer memoryReserver) {
    this.limits = limits;
    this.shardCount = shardCount;
    validator = new ChunkValidator(limits, shardCount);
    ByteBuffer input = ByteBuffer.wrap(body);
    for (int chunkNumber = 1; input.hasRemaining(); chunkNumber++) {
      int start = input.position();
      try {
        readChunk(input, chunkNumber, memoryReserver);
      } catch (InvalidInputException e) {
        String advice = body[0] == '{' ? "; for JSON Lines, use another Content-Type" : "";
        throw new ApiException(
            400, "chunk %d (byte %d): %s%s".formatted(chunkNumber, start, e.getMessage(), advice));
      }
    }
  }

  private void readChunk(ByteBuffer input, int chunkNumber, IntConsumer memoryReserver) {
    if (input.remaining() < ChunkBodies.CHUNK_HEADER_BYTES) {
      throw new InvalidInputException("the body ends inside its header of 8 bytes");
    }
    long messageCount = Integer.toUnsignedLong(input.getInt());
    long length = Integer.toUnsignedLong(input.getInt());
    if (length > input.remaining()) {
      throw new InvalidInputException(
          "its big-endian length is %d, but %d bytes remain".formatted(length, input.remaining()));
    }
    byte[] data = new byte[(int) length];
    input.get(data);
    if (messageCount == 0) {
      annotation.writeBytes(data);
      return;
    }
    ChunkFrame frame = new ChunkFrame(data);
    int maxBodyBytes = (int) limits.maxBodySize().bytes();
    byte[] messages =
        frame
            .decompressContent(maxBodyBytes - contentBytes)
            .orElseThrow(() -> ApiException.ofOversizedBody(maxBodyBytes));
    contentBytes += messages.length;
    memoryReserver.accept(messages.length);
    int shard = validator.validateChunk(messages, messageCount, chunkNumber);
    chunks.add(new ValidChunk(shard, (int) messageCount, messages, frame));
  }

  /** Returns the client's own frames, unless the messages must be split and compressed again. */
  Optional<List<ShardMessages>> groupStorableChunks() {
    if (chunks.size() > shardCount + contentBytes / MIN_MEAN_CHUNK_BYTES
        || !chunks.stream().allMatch(ValidChunk::isStorable)) {
      return Optional.empty();
    }
    List<ShardMessages> groups = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      List<byte[]> blocks = new ArrayList<>();
      List<byte[]> frames = new ArrayList<>();
      int messageCount = 0;
      for (ValidChunk chunk : chunks) {
        if (chunk.shard() == shard) {
          blocks.add(chunk.messages());
          frames.add(chunk.frame().getBytes());
          messageCount += chunk.messageCount();
        }
      }
      if (messageCount > 0) {
        groups.add(new ShardMessages.Compressed(shard, messageCount, blocks, frames));
      }
    }
    return Optional.of(groups);
  }

  Map<String, Integer> getCountsByMatch() {
    return validator.getCountsByMatch();
  }

  byte[] getAnnotation() {
    return annotation.toByteArray();
  }

  @Override
  public void readMessages(KeyRules keyRules, MessageVisitor visitor) {
    long maxIdentifierBytes = limits.maxIdentifierSize().bytes();
    MessageFields fields = new MessageFields();
    int messageNumber = 0;
    for (ValidChunk chunk : chunks) {
      for (MessageCursor cursor = new MessageCursor(chunk.messages()); cursor.next(); ) {
        fields.pointAt(cursor);
        keyRules.normalizeAndCheckSize("match", fields.match, maxIdentifierBytes);
        keyRules.normalizeAndCheckSize("player", fields.player, maxIdentifierBytes);
        visitor.visitMessage(fields, ++messageNumber);
      }
    }
  }

  @Override
  public int estimateBlockBytes() {
    return contentBytes;
  }
}
