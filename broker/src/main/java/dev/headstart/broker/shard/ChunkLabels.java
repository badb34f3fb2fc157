package dev.headstart.broker.shard;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.codec.PackedInts;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.Identifiers;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.TagCursor;
import dev.headstart.core.message.Tags;
import dev.headstart.core.message.Utf8Slice;
import java.util.Arrays;

/**
 * The labels of each message of a chunk, which are its tags and its language. They follow the
 * {@link ChunkKeys}, so that a replica counts series by tag without the compressed messages. A
 * chunk without labels stores nothing. Immutable.
 *
 * <p>The encoding is the distinct labels, the label indexes of each distinct combination, and a
 * combination index for each message. A label is the length of its name in one byte, the name, and
 * the value in NFC. The language has the empty name, which no tag has.
 */
public final class ChunkLabels {
  public static final ChunkLabels NONE =
      new ChunkLabels(new byte[0], new int[1], new int[1], new int[0], new int[0]);

  private static final int COMBINATION_SIZE_LIMIT = Tags.MAX_COUNT + 2;

  private final byte[] labelBytes;

  // Each ends with the end of its last element.
  private final int[] labelStarts;
  private final int[] combinationStarts;

  private final int[] labelIndexes;
  private final int[] combinationIndexes;

  private ChunkLabels(
      byte[] labelBytes,
      int[] labelStarts,
      int[] combinationStarts,
      int[] labelIndexes,
      int[] combinationIndexes) {
    this.labelBytes = labelBytes;
    this.labelStarts = labelStarts;
    this.combinationStarts = combinationStarts;
    this.labelIndexes = labelIndexes;
    this.combinationIndexes = combinationIndexes;
  }

  /** Lists the labels of uncompressed messages. */
  public static ChunkLabels scanMessages(byte[] block) {
    Builder builder = new Builder();
    int messageCount = 0;
    for (MessageCursor cursor = new MessageCursor(block); cursor.next(); ) {
      builder.addMessage(block, cursor, messageCount++);
    }
    BinaryWriter writer = new BinaryWriter(64);
    builder.writeTo(writer, messageCount);
    return readFrom(new BinaryReader(writer.toByteArray()), messageCount);
  }

  /** Reads the rest of {@code reader}, or throws {@link CorruptDataException}. */
  static ChunkLabels readFrom(BinaryReader reader, int messageCount) {
    if (reader.getRemainingBytes() == 0) {
      return NONE;
    }
    int labelCount = reader.readVarint(reader.getRemainingBytes());
    int[] labelStarts = new int[labelCount + 1];
    for (int label = 0; label < labelCount; label++) {
      labelStarts[label + 1] =
          labelStarts[label] + reader.readVarint(reader.getRemainingBytes() - labelStarts[label]);
    }
    byte[] labelBytes = reader.readRange(labelStarts[labelCount]);
    for (int label = 0; label < labelCount; label++) {
      int length = labelStarts[label + 1] - labelStarts[label];
      if (length == 0 || Byte.toUnsignedInt(labelBytes[labelStarts[label]]) >= length) {
        throw new CorruptDataException("the name of label " + label + " exceeds its length");
      }
    }
    int combinationCount = reader.readVarint(messageCount + 1);
    int[] sizes = PackedInts.readValues(reader, combinationCount, COMBINATION_SIZE_LIMIT);
    int[] combinationStarts = new int[combinationCount + 1];
    for (int combination = 0; combination < combinationCount; combination++) {
      combinationStarts[combination + 1] = combinationStarts[combination] + sizes[combination];
    }
    return new ChunkLabels(
        labelBytes,
        labelStarts,
        combinationStarts,
        PackedInts.readValues(reader, combinationStarts[combinationCount], labelCount),
        PackedInts.readValues(reader, messageCount, combinationCount));
  }

  /** Returns the number of distinct labels. If it is 0, no other method may be called. */
  public int getLabelCount() {
    return labelStarts.length - 1;
  }

  /** Returns the first position of a message's labels, for {@link #getLabelIndex}. */
  public int getFirstPosition(int messageIndex) {
    return combinationStarts[combinationIndexes[messageIndex]];
  }

  public int getEndPosition(int messageIndex) {
    return combinationStarts[combinationIndexes[messageIndex] + 1];
  }

  public int getLabelIndex(int position) {
    return labelIndexes[position];
  }

  /** Points {@code name}, which is empty for the language, and {@code value} at a label. */
  public void readLabel(int labelIndex, Utf8Slice name, Utf8Slice value) {
    int nameStart = labelStarts[labelIndex] + 1;
    int valueStart = nameStart + Byte.toUnsignedInt(labelBytes[nameStart - 1]);
    name.set(labelBytes, nameStart, valueStart - nameStart);
    value.set(labelBytes, valueStart, labelStarts[labelIndex + 1] - valueStart);
  }

  /** Collects the labels of one chunk, with no object per message. Not thread-safe. */
  static final class Builder {
    private static final Utf8Slice LANGUAGE_NAME = Utf8Slice.of("");

    /** The bytes before a message's key. The first combination is the empty one. */
    private final ByteStringTable combinations = new ByteStringTable();

    private final ByteStringTable labels = new ByteStringTable();
    private final TagCursor tags = new TagCursor();
    private byte[] label = new byte[64];
    private int[] combinationSizes = {};
    private int[] labelIndexes = {};
    private int positionCount;
    private int[] combinationIndexes = {};

    /** Adds the cursor's current message in {@code block}. */
    void addMessage(byte[] block, MessageCursor cursor, int messageIndex) {
      if (cursor.getKeyStart() > cursor.getMessageStart() || labels.getSize() > 0) {
        addCombination(block, cursor, messageIndex);
      }
    }

    int getLabelBytes() {
      return labels.getLengthBytes();
    }

    void reset() {
      if (labels.getSize() > 0) {
        combinations.clear();
        labels.clear();
        positionCount = 0;
      }
    }

    void writeTo(BinaryWriter writer, int messageCount) {
      if (labels.getSize() == 0) {
        return;
      }
      writer.writeVarint(labels.getSize());
      for (int index = 0; index < labels.getSize(); index++) {
        writer.writeVarint(labels.getEnd(index) - labels.getStart(index));
      }
      writer.writeRange(labels.getBytes(), 0, labels.getLengthBytes());
      writer.writeVarint(combinations.getSize());
      PackedInts.writeValues(
          combinationSizes, combinations.getSize(), COMBINATION_SIZE_LIMIT, writer);
      PackedInts.writeValues(labelIndexes, positionCount, labels.getSize(), writer);
      PackedInts.writeValues(combinationIndexes, messageCount, combinations.getSize(), writer);
    }

    private void addCombination(byte[] block, MessageCursor cursor, int messageIndex) {
      if (messageIndex >= combinationIndexes.length) {
        combinationIndexes = Arrays.copyOf(combinationIndexes, 2 * messageIndex + 64);
        combinationSizes = Arrays.copyOf(combinationSizes, combinationIndexes.length + 1);
      }
      if (combinations.getSize() == 0) {
        Arrays.fill(combinationIndexes, 0, messageIndex, combinations.addString(block, 0, 0));
      }
      int knownCount = combinations.getSize();
      int combination =
          combinations.addString(block, cursor.getMessageStart(), cursor.getKeyStart());
      combinationIndexes[messageIndex] = combination;
      if (combination == knownCount) {
        int firstPosition = positionCount;
        for (tags.pointAt(cursor.getTags()); tags.next(); ) {
          addLabel(tags.getName(), tags.getValue());
        }
        if (cursor.getLanguage().isPresent()) {
          addLabel(LANGUAGE_NAME, cursor.getLanguage());
        }
        combinationSizes[combination] = positionCount - firstPosition;
      }
    }

    private void addLabel(Utf8Slice name, Utf8Slice sentValue) {
      Utf8Slice value = Identifiers.toNormalized(sentValue);
      int length = 1 + name.getLength() + value.getLength();
      if (length > label.length) {
        label = new byte[2 * length];
      }
      label[0] = (byte) name.getLength();
      System.arraycopy(name.getBytes(), name.getOffset(), label, 1, name.getLength());
      System.arraycopy(
          value.getBytes(), value.getOffset(), label, 1 + name.getLength(), value.getLength());
      if (positionCount == labelIndexes.length) {
        labelIndexes = Arrays.copyOf(labelIndexes, 2 * positionCount + 64);
      }
      labelIndexes[positionCount++] = labels.addString(label, 0, length);
    }
  }
}
