package dev.headstart.broker.legacy;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.List;

/**
 * The keys of a chunk as releases before 0.5 stored them: a list of up to 256 keys, and one byte
 * for each message.
 *
 * @param keyBytes the distinct keys, concatenated
 * @param keyStarts the start of each distinct key, and the end of the last one
 * @param keyIndexes the index of each message's key
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record LegacyChunkKeys(byte[] keyBytes, int[] keyStarts, int[] keyIndexes) {
  /** The highest byte of the list's length. */
  public static final int FIRST_BYTE = 0;

  public static LegacyChunkKeys readFrom(BinaryReader reader, int messageCount) {
    List<byte[]> keys = reader.readList(BinaryReader::readBytes);
    BinaryWriter keyBytes = new BinaryWriter(256);
    int[] keyStarts = new int[keys.size() + 1];
    for (int key = 0; key < keys.size(); key++) {
      keyBytes.writeRange(keys.get(key), 0, keys.get(key).length);
      keyStarts[key + 1] = keyBytes.getLengthBytes();
    }
    byte[] storedIndexes = reader.readBytes(); // Empty if there is only one key.
    int[] keyIndexes = new int[Math.max(messageCount, storedIndexes.length)];
    for (int index = 0; index < storedIndexes.length; index++) {
      keyIndexes[index] = Byte.toUnsignedInt(storedIndexes[index]);
    }
    return new LegacyChunkKeys(keyBytes.toByteArray(), keyStarts, keyIndexes);
  }
}
