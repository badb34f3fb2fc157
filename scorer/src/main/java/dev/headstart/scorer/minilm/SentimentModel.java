package dev.headstart.scorer.minilm;

import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import dev.headstart.scorer.ClassPathResources;
import java.nio.FloatBuffer;
import java.nio.IntBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Runs the graph that scorer/training/export.py writes, on the calling thread: a pruned MiniLM
 * encoder, an n-gram table and one linear head per language group. Not thread-safe.
 */
final class SentimentModel implements AutoCloseable {
  private static final String RESOURCE_NAME = "/dev/headstart/scorer/minilm/model.onnx";
  private static final int PADDING_ID = -1;

  private final OrtEnvironment environment;
  private final OrtSession session;

  SentimentModel() {
    try {
      environment = OnnxEnvironment.getEnvironment();
      try (OrtSession.SessionOptions options = new OrtSession.SessionOptions()) {
        options.setIntraOpNumThreads(1);
        options.setInterOpNumThreads(1);
        session = environment.createSession(ClassPathResources.readBytes(RESOURCE_NAME), options);
      }
    } catch (OrtException e) {
      throw new IllegalStateException("cannot load model " + RESOURCE_NAME, e);
    }
  }

  /** Returns one score in [-1, 1] for each element of {@code batch}, which must not be empty. */
  float[] scoreBatch(List<TextFeatures> batch) {
    try (OnnxTensor tokenIds = createIdTensor(batch, TextFeatures::tokenIds);
        OnnxTensor ngramIds = createIdTensor(batch, TextFeatures::ngramIds);
        OnnxTensor lexiconFeatures = createLexiconTensor(batch);
        OrtSession.Result result =
            session.run(
                Map.of(
                    "token_ids", tokenIds,
                    "ngram_ids", ngramIds,
                    "lexicon_features", lexiconFeatures))) {
      return (float[]) result.get(0).getValue();
    } catch (OrtException e) {
      throw new IllegalStateException("inference failed for " + batch.size() + " texts", e);
    }
  }

  private OnnxTensor createIdTensor(List<TextFeatures> batch, Function<TextFeatures, int[]> getIds)
      throws OrtException {
    List<int[]> rows = batch.stream().map(getIds).toList();
    int columnCount = rows.stream().mapToInt(row -> row.length).reduce(1, Math::max);
    int[] ids = new int[rows.size() * columnCount];
    Arrays.fill(ids, PADDING_ID);
    for (int row = 0; row < rows.size(); row++) {
      System.arraycopy(rows.get(row), 0, ids, row * columnCount, rows.get(row).length);
    }
    long[] shape = {rows.size(), columnCount};
    return OnnxTensor.createTensor(environment, IntBuffer.wrap(ids), shape);
  }

  private OnnxTensor createLexiconTensor(List<TextFeatures> batch) throws OrtException {
    FloatBuffer values =
        FloatBuffer.allocate(batch.size() * FeatureExtractor.LEXICON_FEATURE_COUNT);
    batch.forEach(features -> values.put(features.lexiconFeatures()));
    long[] shape = {batch.size(), FeatureExtractor.LEXICON_FEATURE_COUNT};
    return OnnxTensor.createTensor(environment, values.flip(), shape);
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
