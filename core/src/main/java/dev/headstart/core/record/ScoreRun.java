package dev.headstart.core.record;

import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.codec.BinaryWriter;
import java.util.List;

/**
 * The payload of a score record: each distinct key's state before the run, then a score and a key
 * index for each message. That is 5 bytes a message, from which a reader derives {@code
 * key_sequence} and {@code key_score} with no other record and no hashing. Not thread-safe.
 */
public final class ScoreRun {
  /** Bounds the work of a read that starts in the middle of a run. */
  public static final int MAX_MESSAGES = 8192;

  /** A key index is one byte. */
  public static final int MAX_KEYS = 256;

  private final List<KeyState> keyStates;
  private final float[] scores;
  private final byte[] keyIndexes;

  public ScoreRun(List<KeyState> keyStates, float[] scores, byte[] keyIndexes) {
    this.keyStates = keyStates;
    this.scores = scores;
    this.keyIndexes = keyIndexes;
  }

  public static ScoreRun readFrom(BinaryReader reader) {
    return new ScoreRun(
        reader.readList(KeyState::readFrom), reader.readFloats(), reader.readBytes());
  }

  /** Must be called before the first {@link #foldScore}. */
  public byte[] encode() {
    BinaryWriter writer =
        new BinaryWriter(
            3 * Integer.BYTES
                + keyStates.size() * (Long.BYTES + Double.BYTES)
                + scores.length * (Float.BYTES + Byte.BYTES));
    writer.writeList(keyStates, KeyState::writeTo);
    writer.writeFloats(scores);
    writer.writeBytes(keyIndexes);
    return writer.toByteArray();
  }

  /**
   * Folds a message into its key's state and returns that state. Call it once per index, in order.
   */
  public KeyState foldScore(int index) {
    KeyState state = keyStates.get(Byte.toUnsignedInt(keyIndexes[index]));
    state.addScore(scores[index]);
    return state;
  }

  public float getScore(int index) {
    return scores[index];
  }
}
