package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.legacy.LegacyScoreRun;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a score record: each distinct key's state before the run, then a score and a key
 * index for each message, then the {@link ModelNames}. From these a reader derives {@code
 * key_sequence} and {@code key_score} with no other record and no hashing. Not thread-safe.
 *
 * <p>Keys are in order of their first messages, so such a message stores 0, and any other its key's
 * index + 1, as a varint. A payload without the {@link #MARKER} is a {@link LegacyScoreRun}.
 */
public final class ScoreRun {
  /** Bounds the work of a read that starts in the middle of a run. */
  public static final int MAX_MESSAGES = 8192;

  private static final int MARKER = 0xFF;

  /** The lengths of the lists, and one model name. */
  private static final int FIXED_BYTES = 64;

  private final long[] sequences;
  private final double[] keyScores;
  private final float[] scores;
  private final char[] keyIndexes;
  private final KeyState foldedState = new KeyState(0, Double.NaN);

  /** Null in a version 2 record. */
  private final String @Nullable [] models;

  /** {@code sequences} and {@code keyScores} are the states of the distinct keys. */
  public ScoreRun(
      long[] sequences,
      double[] keyScores,
      float[] scores,
      char[] keyIndexes,
      String @Nullable [] models) {
    this.sequences = sequences;
    this.keyScores = keyScores;
    this.scores = scores;
    this.keyIndexes = keyIndexes;
    this.models = models;
  }

  public static ScoreRun decode(SegmentRecord record) {
    BinaryReader reader = record.openPayload();
    if (reader.peekByte() != MARKER) {
      LegacyScoreRun legacy = LegacyScoreRun.readFrom(reader);
      return new ScoreRun(
          legacy.sequences(),
          legacy.keyScores(),
          legacy.scores(),
          legacy.keyIndexes(),
          readModels(record, reader, legacy.scores()));
    }
    reader.skipBytes(1);
    long[] sequences = new long[reader.readVarint(MAX_MESSAGES)];
    double[] keyScores = new double[sequences.length];
    for (int key = 0; key < sequences.length; key++) {
      sequences[key] = reader.readVarint();
      keyScores[key] = sequences[key] == 0 ? Double.NaN : reader.readDouble();
    }
    float[] scores = reader.readFloats();
    char[] keyIndexes = new char[scores.length];
    int keyCount = 0;
    for (int index = 0; index < scores.length; index++) {
      int code = reader.readVarint(keyCount);
      keyIndexes[index] = (char) (code == 0 ? keyCount++ : code - 1);
    }
    if (keyCount > sequences.length) {
      throw new CorruptDataException(
          "a run has " + keyCount + " keys, but " + sequences.length + " states");
    }
    return new ScoreRun(
        sequences, keyScores, scores, keyIndexes, readModels(record, reader, scores));
  }

  /** Must be called before the first {@link #foldScore}. */
  public byte[] encode() {
    BinaryWriter writer = createWriter();
    writer.writeByte(MARKER);
    writer.writeVarint(sequences.length);
    for (int key = 0; key < sequences.length; key++) {
      writer.writeVarint(sequences[key]);
      if (sequences[key] != 0) {
        writer.writeDouble(keyScores[key]);
      }
    }
    writer.writeFloats(scores);
    int keyCount = 0;
    for (char key : keyIndexes) {
      writer.writeVarint(key == keyCount ? 0 : key + 1);
      keyCount += key == keyCount ? 1 : 0;
    }
    return finishEncoding(writer);
  }

  /** Like {@link #encode}, for a log entry of a release before 0.5. */
  public byte[] encodeLegacy() {
    BinaryWriter writer = createWriter();
    new LegacyScoreRun(sequences, keyScores, scores, keyIndexes).writeTo(writer);
    return finishEncoding(writer);
  }

  /**
   * Folds a message into its key's state, and returns that state, which is valid until the next
   * call. Call it once per index, in order.
   */
  public KeyState foldScore(int index) {
    int key = keyIndexes[index];
    foldedState.reset(sequences[key], keyScores[key]);
    if (models == null) {
      foldedState.reset(
          sequences[key] + 1, LegacyScoreRun.foldVersion2Score(keyScores[key], scores[index]));
    } else {
      foldedState.addScore(ScoreCodes.toScore(scores[index]));
    }
    sequences[key] = foldedState.getSequence();
    keyScores[key] = foldedState.getScore();
    return foldedState;
  }

  /** Returns the sequence of one of the distinct keys, after the messages folded so far. */
  public long getKeySequence(int keyIndex) {
    return sequences[keyIndex];
  }

  /** Like {@link #getKeySequence}, for the running score. */
  public double getKeyScore(int keyIndex) {
    return keyScores[keyIndex];
  }

  /** Returns an empty string if the score has no model. */
  public String getModel(int index) {
    return models == null ? "" : models[index];
  }

  public float getScore(int index) {
    return scores[index];
  }

  private BinaryWriter createWriter() {
    return new BinaryWriter(
        FIXED_BYTES
            + sequences.length * (Long.BYTES + Double.BYTES)
            + scores.length * (Float.BYTES + Character.BYTES));
  }

  private byte[] finishEncoding(BinaryWriter writer) {
    if (models != null) {
      ModelNames.writeNames(models, writer);
    }
    return writer.toByteArray();
  }

  private static String @Nullable [] readModels(
      SegmentRecord record, BinaryReader reader, float[] scores) {
    return record.getTimeMs() == SegmentRecord.NO_TIME
        ? null
        : ModelNames.readNames(reader, scores.length);
  }
}
