package dev.headstart.scorer.minilm;

import dev.headstart.scorer.ClassPathResources;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Reads, in order, the matrices that scorer/training/export.py writes. Not thread-safe. */
final class ModelReader {
  /** A large matrix in row-major int8, with one scale per column. Immutable. */
  static final class Table {
    private final byte[] values;
    private final float[] scales;

    private Table(byte[] values, float[] scales) {
      this.values = values;
      this.scales = scales;
    }

    int getColumnCount() {
      return scales.length;
    }

    void addRow(int rowIndex, float[] sums) {
      int offset = rowIndex * scales.length;
      for (int column = 0; column < scales.length; column++) {
        sums[column] += values[offset + column] * scales[column];
      }
    }
  }

  private final ByteBuffer buffer;

  ModelReader(String resourceName) {
    buffer =
        ByteBuffer.wrap(ClassPathResources.readBytes(resourceName)).order(ByteOrder.LITTLE_ENDIAN);
  }

  float[] readVector() {
    float[] vector = new float[buffer.getInt()];
    buffer.asFloatBuffer().get(vector);
    buffer.position(buffer.position() + Float.BYTES * vector.length);
    return vector;
  }

  float[][] readMatrix() {
    float[][] rows = new float[buffer.getInt()][];
    for (int index = 0; index < rows.length; index++) {
      rows[index] = readVector();
    }
    return rows;
  }

  Table readTable() {
    float[] scales = readVector();
    byte[] values = new byte[buffer.getInt() * scales.length];
    buffer.get(values);
    return new Table(values, scales);
  }
}
