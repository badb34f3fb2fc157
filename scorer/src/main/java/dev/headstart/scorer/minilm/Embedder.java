package dev.headstart.scorer.minilm;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import dev.headstart.scorer.ClassPathResources;
import java.nio.FloatBuffer;
import java.nio.LongBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Runs int8 all-MiniLM-L6-v2 on the calling thread, through the attention of its fourth layer. That
 * carries as much sentiment as all six layers, with 56% of the arithmetic
 * (journal/scorer-speed.md). Not thread-safe.
 */
final class Embedder implements AutoCloseable {
  static final int DIMENSIONS = 384;

  private static final String RESOURCE_NAME = "/all-minilm-l6-v2-q.onnx";
  private static final String OUTPUT_NAME =
      "/encoder/layer.3/attention/output/LayerNorm/Add_1_output_0";
  private static final int MAX_BATCH_SIZE = 16;
  private static final int MAX_PADDING_TOKENS = 2;

  private final OrtEnvironment environment;
  private final OrtSession session;

  Embedder() {
    try {
      environment = OnnxEnvironment.getEnvironment();
      try (OrtSession.SessionOptions options = new OrtSession.SessionOptions()) {
        options.setIntraOpNumThreads(1);
        options.setInterOpNumThreads(1);
        byte[] model =
            OnnxGraphPruner.pruneModel(ClassPathResources.readBytes(RESOURCE_NAME), OUTPUT_NAME);
        session = environment.createSession(model, options);
      }
    } catch (OrtException e) {
      throw new IllegalStateException("cannot load model " + RESOURCE_NAME, e);
    }
  }

  /**
   * Returns the mean-pooled, unit-length embedding of each token sequence, in order. Padding costs
   * as much as real tokens, so sequences of similar length are batched together.
   */
  float[][] embedSequences(List<int[]> sequences) {
    List<Integer> order =
        IntStream.range(0, sequences.size())
            .boxed()
            .sorted(Comparator.comparingInt(index -> sequences.get(index).length))
            .toList();
    List<int[]> sorted = order.stream().map(sequences::get).toList();
    float[][] embeddings = new float[sorted.size()][];
    int start = 0;
    while (start < sorted.size()) {
      int maxLength = sorted.get(start).length + MAX_PADDING_TOKENS;
      int maxEnd = Math.min(sorted.size(), start + MAX_BATCH_SIZE);
      int end = start + 1;
      while (end < maxEnd && sorted.get(end).length <= maxLength) {
        end++;
      }
      for (float[] embedding : embedBatch(sorted.subList(start, end), sorted.get(end - 1).length)) {
        embeddings[order.get(start++)] = embedding;
      }
    }
    return embeddings;
  }

  private float[][] embedBatch(List<int[]> batch, int paddedLength) {
    long[] shape = {batch.size(), paddedLength};
    long[] ids = new long[batch.size() * paddedLength];
    long[] mask = new long[ids.length];
    for (int row = 0; row < batch.size(); row++) {
      int[] sequence = batch.get(row);
      for (int column = 0; column < sequence.length; column++) {
        ids[row * paddedLength + column] = sequence[column];
        mask[row * paddedLength + column] = 1;
      }
    }
    try (OnnxTensor idTensor = createTensor(ids, shape);
        OnnxTensor maskTensor = createTensor(mask, shape);
        OnnxTensor typeTensor = createTensor(new long[ids.length], shape);
        OrtSession.Result result =
            session.run(
                Map.of(
                    "input_ids", idTensor,
                    "attention_mask", maskTensor,
                    "token_type_ids", typeTensor))) {
      FloatBuffer hiddenStates = ((OnnxTensor) result.get(0)).getFloatBuffer();
      float[][] embeddings = new float[batch.size()][];
      for (int row = 0; row < batch.size(); row++) {
        embeddings[row] = poolTokens(hiddenStates, row * paddedLength, batch.get(row).length);
      }
      return embeddings;
    } catch (OrtException e) {
      throw new IllegalStateException(
          "inference failed for " + batch.size() + " texts of " + paddedLength + " tokens", e);
    }
  }

  private OnnxTensor createTensor(long[] values, long[] shape) throws OrtException {
    return OnnxTensor.createTensor(environment, LongBuffer.wrap(values), shape);
  }

  private static float[] poolTokens(FloatBuffer hiddenStates, int firstToken, int tokenCount) {
    float[] embedding = new float[DIMENSIONS];
    for (int token = firstToken; token < firstToken + tokenCount; token++) {
      for (int dimension = 0; dimension < DIMENSIONS; dimension++) {
        embedding[dimension] += hiddenStates.get(token * DIMENSIONS + dimension);
      }
    }
    double squaredNorm = 0;
    for (float value : embedding) {
      squaredNorm += value * value;
    }
    float norm = (float) Math.max(Math.sqrt(squaredNorm), 1e-12);
    for (int dimension = 0; dimension < DIMENSIONS; dimension++) {
      embedding[dimension] /= norm;
    }
    return embedding;
  }

  @Override
  public void close() {
    try {
      session.close();
    } catch (OrtException e) {
      throw new IllegalStateException("cannot close the ONNX session", e);
    }
  }
}
