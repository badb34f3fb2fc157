package dev.headstart.scorer.minilm;

import java.util.Arrays;

/**
 * One direction of an LSTM, with its part of the regression head. Not thread-safe.
 *
 * <p>The JIT compiler vectorizes the loops of {@link #addProduct} and {@link #applyTanh} only while
 * they index every array by the loop variable alone. Java rounds each operation alike on every
 * processor, and each text runs by itself, so a text has one score everywhere.
 */
final class Lstm {
  /** Where the rational approximation of tanh reaches 1. Its error is below 0.0001. */
  private static final float TANH_LIMIT = 4.97f;

  private final float[][] inputWeights;
  private final float[][] hiddenWeights;
  private final float[] biases;
  private final float[] meanWeights;
  private final float[] maxWeights;

  private final float[] gates;
  private final float[] cells;
  private final float[] hidden;
  private final float[] maxima;

  Lstm(ModelReader reader) {
    inputWeights = reader.readMatrix();
    hiddenWeights = reader.readMatrix();
    biases = reader.readVector();
    meanWeights = reader.readVector();
    maxWeights = reader.readVector();
    gates = new float[biases.length];
    cells = new float[hiddenWeights.length];
    hidden = new float[cells.length];
    maxima = new float[cells.length];
  }

  /** Returns the head's output over the mean and maximum of the states. Needs one input or more. */
  float scoreSequence(float[][] inputs, boolean isReversed) {
    Arrays.fill(cells, 0);
    Arrays.fill(maxima, -1);
    float sum = 0;
    for (int step = 0; step < inputs.length; step++) {
      System.arraycopy(biases, 0, gates, 0, gates.length);
      addProduct(inputs[isReversed ? inputs.length - 1 - step : step], inputWeights, gates);
      if (step > 0) {
        addProduct(hidden, hiddenWeights, gates);
      }
      updateState();
      sum += computeDotProduct(hidden, meanWeights);
    }
    return sum / inputs.length + computeDotProduct(maxima, maxWeights);
  }

  /** The weights of the sigmoid gates are halved, because sigmoid(2x) = (tanh(x) + 1) / 2. */
  private void updateState() {
    applyTanh(gates);
    int size = cells.length;
    for (int index = 0; index < size; index++) {
      float input = (gates[index] + 1) * gates[2 * size + index];
      cells[index] = ((gates[size + index] + 1) * cells[index] + input) * 0.5f;
    }
    System.arraycopy(cells, 0, hidden, 0, size);
    applyTanh(hidden);
    for (int index = 0; index < size; index++) {
      hidden[index] *= (gates[3 * size + index] + 1) * 0.5f;
    }
    for (int index = 0; index < size; index++) {
      maxima[index] = Math.max(maxima[index], hidden[index]);
    }
  }

  /** The length of {@code vector} must be a multiple of 4. */
  private static void addProduct(float[] vector, float[][] rows, float[] sums) {
    for (int row = 0; row < vector.length; row += 4) {
      float value0 = vector[row];
      float value1 = vector[row + 1];
      float value2 = vector[row + 2];
      float value3 = vector[row + 3];
      float[] row0 = rows[row];
      float[] row1 = rows[row + 1];
      float[] row2 = rows[row + 2];
      float[] row3 = rows[row + 3];
      for (int index = 0; index < sums.length; index++) {
        sums[index] +=
            (value0 * row0[index] + value1 * row1[index])
                + (value2 * row2[index] + value3 * row3[index]);
      }
    }
  }

  private static void applyTanh(float[] values) {
    for (int index = 0; index < values.length; index++) {
      values[index] = Math.max(-TANH_LIMIT, Math.min(TANH_LIMIT, values[index]));
    }
    for (int index = 0; index < values.length; index++) {
      float value = values[index];
      float square = value * value;
      values[index] =
          value
              * (135135 + square * (17325 + square * (378 + square)))
              / (135135 + square * (62370 + square * (3150 + square * 28)));
    }
  }

  static float computeDotProduct(float[] left, float[] right) {
    float sum = 0;
    for (int index = 0; index < left.length; index++) {
      sum += left[index] * right[index];
    }
    return sum;
  }
}
