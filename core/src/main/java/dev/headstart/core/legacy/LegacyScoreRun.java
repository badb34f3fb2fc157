package dev.headstart.core.legacy;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.List;
import java.util.Map;

/**
 * The payload of a score record of a release before 0.5, up to its model names: lists of
 * fixed-width key states, scores and key indexes. It is still written for the log entries of those
 * releases.
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record LegacyScoreRun(
    long[] sequences, double[] keyScores, float[] scores, char[] keyIndexes) {
  /** A key index is one byte. */
  public static final int MAX_KEY_COUNT = 256;

  public static LegacyScoreRun readFrom(BinaryReader reader) {
    List<Map.Entry<Long, Double>> states =
        reader.readList(input -> Map.entry(input.readLong(), input.readDouble()));
    float[] scores = reader.readFloats();
    byte[] storedIndexes = reader.readBytes();
    char[] keyIndexes = new char[storedIndexes.length];
    for (int index = 0; index < keyIndexes.length; index++) {
      keyIndexes[index] = (char) Byte.toUnsignedInt(storedIndexes[index]);
    }
    return new LegacyScoreRun(
        states.stream().mapToLong(Map.Entry::getKey).toArray(),
        states.stream().mapToDouble(Map.Entry::getValue).toArray(),
        scores,
        keyIndexes);
  }

  /** Returns a key's running score after a message in a segment record of format version 2. */
  public static double foldVersion2Score(double keyScore, float messageScore) {
    if (Float.isNaN(messageScore)) {
      return keyScore;
    }
    return Double.isNaN(keyScore) ? messageScore : 0.99 * keyScore + 0.01 * messageScore;
  }

  public void writeTo(BinaryWriter writer) {
    writer.writeInt(sequences.length);
    for (int key = 0; key < sequences.length; key++) {
      writer.writeLong(sequences[key]);
      writer.writeDouble(keyScores[key]);
    }
    writer.writeFloats(scores);
    writer.writeInt(keyIndexes.length);
    for (char key : keyIndexes) {
      writer.writeByte(key);
    }
  }
}
