package dev.headstart.broker.shard;

import dev.headstart.broker.legacy.LegacyChunkKeys;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.codec.PackedInts;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.ZstdBlocks;
import dev.headstart.core.record.SegmentRecord;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The key of each message of a chunk, stored beside the compressed messages so that a replica
 * applies scores without decompressing them. Only chunks of releases before 0.5 may lack them.
 * Immutable.
 *
 * <p>The encoding is a format byte, the distinct matches, the distinct players, a match index and a
 * player index for each distinct key, and a key index for each message. Indexes are {@link
 * PackedInts}. The {@link ChunkLabels} follow. If the names are long, everything after the format
 * byte is compressed.
 */
public final class ChunkKeys {
  private static final int PLAIN_FORMAT = 1;
  private static final int COMPRESSED_FORMAT = 2;
  private static final int MIN_COMPRESSED_NAME_BYTES = 1024;

  /** A chunk has at most 16 MiB, and a message at least 4 bytes. */
  private static final int MAX_MESSAGES = 1 << 22;

  /** The distinct keys, concatenated in order of their first messages. */
  private final byte[] keyBytes;

  /** Ends with the end of the last key. */
  private final int[] keyStarts;

  private final int[] keyIndexes;

  /**
   * The encoded {@link ChunkLabels}. Null unless these keys were decoded from a format with them.
   */
  private final byte @Nullable [] labels;

  private ChunkKeys(byte[] keyBytes, int[] keyStarts, int[] keyIndexes, byte @Nullable [] labels) {
    this.labels = labels;
    this.keyBytes = keyBytes;
    this.keyStarts = keyStarts;
    this.keyIndexes = keyIndexes;
  }

  /** Returns the keys in a message record, if it has them. */
  public static Optional<ChunkKeys> findKeys(SegmentRecord record) {
    int messageCount = (int) (record.getEndOffset() - record.getFirstOffset());
    return record.findPayloadMetadata().map(encoded -> decode(encoded, messageCount));
  }

  /** Lists the keys of uncompressed messages. */
  public static ChunkKeys scanMessages(byte[] block, int start, int end) {
    Builder builder = new Builder();
    for (MessageCursor cursor = new MessageCursor(block, start, end - start); cursor.next(); ) {
      builder.addMessage(block, cursor);
    }
    return builder.build();
  }

  /** Reverses {@link Builder#encode}, or throws {@link CorruptDataException}. */
  public static ChunkKeys decode(ByteBuffer encoded, int messageCount) {
    if (messageCount < 0 || messageCount > MAX_MESSAGES) {
      throw new CorruptDataException("a chunk declares " + messageCount + " messages");
    }
    BinaryReader reader = new BinaryReader(encoded);
    if (reader.peekByte() == LegacyChunkKeys.FIRST_BYTE) {
      LegacyChunkKeys legacy = LegacyChunkKeys.readFrom(reader, messageCount);
      return new ChunkKeys(
          legacy.keyBytes(), legacy.keyStarts(), legacy.keyIndexes(), /* labels= */ null);
    }
    if (reader.readVersion("the keys of a chunk", PLAIN_FORMAT, COMPRESSED_FORMAT)
        == COMPRESSED_FORMAT) {
      int length = reader.readVarint(Integer.MAX_VALUE);
      reader = new BinaryReader(ZstdBlocks.decompress(reader.readRange(length)));
    }
    Names matches = Names.readFrom(reader);
    Names players = Names.readFrom(reader);
    int keyCount = reader.readVarint(messageCount);
    int[] matchIndexes = PackedInts.readValues(reader, keyCount, matches.getCount());
    int[] playerIndexes = PackedInts.readValues(reader, keyCount, players.getCount());
    int[] keyStarts = new int[keyCount + 1];
    for (int key = 0; key < keyCount; key++) {
      keyStarts[key + 1] =
          Math.addExact(
              keyStarts[key],
              matches.getLength(matchIndexes[key]) + players.getLength(playerIndexes[key]));
    }
    byte[] keyBytes = new byte[keyStarts[keyCount]];
    for (int key = 0; key < keyCount; key++) {
      int playerStart = matches.copyName(matchIndexes[key], keyBytes, keyStarts[key]);
      players.copyName(playerIndexes[key], keyBytes, playerStart);
    }
    return new ChunkKeys(
        keyBytes,
        keyStarts,
        PackedInts.readValues(reader, messageCount, keyCount),
        reader.readRange(reader.getRemainingBytes()));
  }

  /** Returns the labels that were stored with these keys. Releases before 0.5 stored none. */
  public Optional<ChunkLabels> findLabels() {
    return Optional.ofNullable(labels)
        .map(encoded -> ChunkLabels.readFrom(new BinaryReader(encoded), keyIndexes.length));
  }

  /** Returns the number of distinct keys. */
  public int getKeyCount() {
    return keyStarts.length - 1;
  }

  /** Returns the index of a message's key among the distinct keys. */
  public int getKeyIndex(int messageIndex) {
    return keyIndexes[messageIndex];
  }

  /** Returns the array that holds every distinct key. Callers must not modify it. */
  public byte[] getKeyBytes() {
    return keyBytes;
  }

  public int getKeyStart(int keyIndex) {
    return keyStarts[keyIndex];
  }

  public int getKeyEnd(int keyIndex) {
    return keyStarts[keyIndex + 1];
  }

  /** Returns the id of each distinct key in {@code table}; see {@link ByteStringTable#findId}. */
  public int[] findIds(ByteStringTable table) {
    return table.findIds(keyBytes, keyStarts);
  }

  public MessageKey copyKey(int keyIndex) {
    return MessageKey.wrap(
        Arrays.copyOfRange(keyBytes, getKeyStart(keyIndex), getKeyEnd(keyIndex)));
  }

  /** Returns a copy of a message's key. */
  public MessageKey getKey(int messageIndex) {
    return copyKey(keyIndexes[messageIndex]);
  }

  /** Concatenated fields, each with its length prefix. */
  @SuppressWarnings("ArrayRecordComponent") // Names are never compared.
  private record Names(byte[] bytes, int[] starts) {
    static Names readFrom(BinaryReader reader) {
      int[] starts = new int[reader.readVarint(reader.getRemainingBytes()) + 1];
      byte[] bytes = reader.readRange(reader.readVarint(Integer.MAX_VALUE));
      for (int index = 1; index < starts.length; index++) {
        starts[index] = MessageKey.findFieldEnd(bytes, starts[index - 1]);
      }
      return new Names(bytes, starts);
    }

    static void writeNames(ByteStringTable names, BinaryWriter writer) {
      writer.writeVarint(names.getSize());
      writer.writeVarint(names.getLengthBytes());
      writer.writeRange(names.getBytes(), 0, names.getLengthBytes());
    }

    int getCount() {
      return starts.length - 1;
    }

    int getLength(int index) {
      return starts[index + 1] - starts[index];
    }

    /** Returns the position after the copy. */
    int copyName(int index, byte[] target, int position) {
      System.arraycopy(bytes, starts[index], target, position, getLength(index));
      return position + getLength(index);
    }
  }

  /** Collects the keys of one chunk, with no object per message or key. Not thread-safe. */
  public static final class Builder {
    private final ByteStringTable keys = new ByteStringTable();
    private final ByteStringTable matches = new ByteStringTable();
    private final ByteStringTable players = new ByteStringTable();
    private final ChunkLabels.Builder labels = new ChunkLabels.Builder();
    private int[] keyIndexes = new int[64];
    private int messageCount;

    /** Adds the cursor's current message in {@code block}. */
    public void addMessage(byte[] block, MessageCursor cursor) {
      if (messageCount == keyIndexes.length) {
        keyIndexes = Arrays.copyOf(keyIndexes, 4 * messageCount);
      }
      labels.addMessage(block, cursor, messageCount);
      keyIndexes[messageCount++] = keys.addString(block, cursor.getKeyStart(), cursor.getKeyEnd());
    }

    public int getMessageCount() {
      return messageCount;
    }

    /** Starts the next chunk, and keeps the memory. */
    public void reset() {
      keys.clear();
      matches.clear();
      players.clear();
      labels.reset();
      messageCount = 0;
    }

    public ChunkKeys build() {
      int[] keyStarts = new int[keys.getSize() + 1];
      for (int key = 0; key < keys.getSize(); key++) {
        keyStarts[key + 1] = keys.getEnd(key);
      }
      return new ChunkKeys(
          Arrays.copyOf(keys.getBytes(), keys.getLengthBytes()),
          keyStarts,
          Arrays.copyOf(keyIndexes, messageCount),
          /* labels= */ null);
    }

    public byte[] encode() {
      int keyCount = keys.getSize();
      int[] matchIndexes = new int[keyCount];
      int[] playerIndexes = new int[keyCount];
      byte[] bytes = keys.getBytes();
      for (int key = 0; key < keyCount; key++) {
        int playerStart = MessageKey.findFieldEnd(bytes, keys.getStart(key));
        matchIndexes[key] = matches.addString(bytes, keys.getStart(key), playerStart);
        playerIndexes[key] = players.addString(bytes, playerStart, keys.getEnd(key));
      }
      int nameBytes = matches.getLengthBytes() + players.getLengthBytes() + labels.getLabelBytes();
      BinaryWriter writer = new BinaryWriter(32 + nameBytes + 3 * keyCount + 2 * messageCount);
      writer.writeByte(PLAIN_FORMAT);
      Names.writeNames(matches, writer);
      Names.writeNames(players, writer);
      writer.writeVarint(keyCount);
      PackedInts.writeValues(matchIndexes, keyCount, matches.getSize(), writer);
      PackedInts.writeValues(playerIndexes, keyCount, players.getSize(), writer);
      PackedInts.writeValues(keyIndexes, messageCount, keyCount, writer);
      labels.writeTo(writer, messageCount);
      byte[] plain = writer.toByteArray();
      return nameBytes < MIN_COMPRESSED_NAME_BYTES ? plain : compressEncoding(plain);
    }

    private static byte[] compressEncoding(byte[] plain) {
      byte[] frame = ZstdBlocks.compress(plain, 1, plain.length - 1);
      BinaryWriter writer = new BinaryWriter(frame.length + 16);
      writer.writeByte(COMPRESSED_FORMAT);
      writer.writeVarint(frame.length);
      writer.writeRange(frame, 0, frame.length);
      return writer.toByteArray();
    }
  }
}
