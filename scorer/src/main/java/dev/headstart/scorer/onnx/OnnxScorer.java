package dev.headstart.scorer.onnx;

import ai.onnxruntime.NodeInfo;
import ai.onnxruntime.OnnxJavaType;
import ai.onnxruntime.OnnxTensor;
import ai.onnxruntime.OnnxValue;
import ai.onnxruntime.OrtEnvironment;
import ai.onnxruntime.OrtException;
import ai.onnxruntime.OrtSession;
import ai.onnxruntime.TensorInfo;
import dev.headstart.scorer.LabelMapping;
import dev.headstart.scorer.Scorer;
import java.nio.FloatBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Runs an ONNX text classifier on the calling thread. Each text is a batch of its own, because a
 * dynamically quantized model's result depends on the rest of its batch. Not thread-safe.
 */
final class OnnxScorer implements Scorer {
  private static final String INPUT_IDS = "input_ids";
  private static final String ATTENTION_MASK = "attention_mask";
  private static final List<String> INPUT_NAMES =
      List.of(INPUT_IDS, ATTENTION_MASK, "token_type_ids");

  private final TextTokenizer tokenizer;
  private final LabelMapping labels;
  private final String modelId;
  private final OrtEnvironment environment;
  private final OrtSession session;
  private final Set<String> int32InputNames = new HashSet<>();
  // Negative if the model accepts any length.
  private int fixedLength = -1;

  OnnxScorer(Path modelFile, TextTokenizer tokenizer, LabelMapping labels, String modelId) {
    this.tokenizer = tokenizer;
    this.labels = labels;
    this.modelId = modelId;
    try {
      environment = OnnxEnvironment.getEnvironment();
      try (OrtSession.SessionOptions options = new OrtSession.SessionOptions()) {
        options.setIntraOpNumThreads(1);
        options.setInterOpNumThreads(1);
        session = environment.createSession(modelFile.toString(), options);
      }
    } catch (OrtException e) {
      throw new IllegalArgumentException("cannot load " + modelFile + ": " + e.getMessage(), e);
    }
    try {
      inspectInputs();
      checkVocabulary();
      // The longest input reveals a wrong label count, and a token limit above the model's.
      scoreTokens(tokenizer.encodeText("a goal ".repeat(512)));
    } catch (OrtException | IllegalArgumentException e) {
      close();
      throw new IllegalArgumentException("cannot run " + modelFile + ": " + e.getMessage(), e);
    }
  }

  private void inspectInputs() throws OrtException {
    Set<String> names = session.getInputNames();
    if (!names.contains(INPUT_IDS) || !INPUT_NAMES.containsAll(names)) {
      throw new IllegalArgumentException(
          "its inputs are %s, expected %s, of which only the first is required"
              .formatted(names, INPUT_NAMES));
    }
    for (NodeInfo node : session.getInputInfo().values()) {
      if (node.getInfo() instanceof TensorInfo info && info.getShape().length == 2) {
        fixedLength = Math.max(fixedLength, (int) info.getShape()[1]);
        if (info.type == OnnxJavaType.INT32) {
          int32InputNames.add(node.getName());
        }
      }
    }
    if (fixedLength > 0 && !names.contains(ATTENTION_MASK)) {
      throw new IllegalArgumentException("inputs of a fixed length need " + ATTENTION_MASK);
    }
  }

  /** Another model's tokenizer would otherwise fail only on rare words, and misscore the rest. */
  private void checkVocabulary() {
    int[] ids = tokenizer.encodeText("what a late goal");
    Arrays.fill(
        ids, ids.length / 2, Math.min(ids.length, ids.length / 2 + 1), tokenizer.getLargestId());
    try {
      scoreTokens(ids);
    } catch (OrtException e) {
      throw new IllegalArgumentException(
          "it fails on the tokenizer's largest id, "
              + tokenizer.getLargestId()
              + ": "
              + e.getMessage(),
          e);
    }
  }

  @Override
  public float[] score(List<String> texts) {
    float[] scores = new float[texts.size()];
    try {
      for (int index = 0; index < scores.length; index++) {
        scores[index] = scoreTokens(tokenizer.encodeText(texts.get(index)));
      }
    } catch (OrtException e) {
      throw new IllegalStateException("inference failed: " + e.getMessage(), e);
    }
    return scores;
  }

  private float scoreTokens(int... ids) throws OrtException {
    if (ids.length == 0) {
      return 0;
    }
    Map<String, OnnxTensor> inputs = new HashMap<>();
    try {
      for (String name : session.getInputNames()) {
        inputs.put(name, createInput(name, ids));
      }
      try (OrtSession.Result result = session.run(inputs)) {
        FloatBuffer outputs =
            result.get(0) instanceof OnnxTensor tensor ? tensor.getFloatBuffer() : null;
        if (outputs == null) {
          throw new IllegalArgumentException("its first output is not a float tensor");
        }
        return labels.computeScore(
            IntStream.range(0, outputs.remaining()).mapToDouble(outputs::get).toArray());
      }
    } finally {
      OnnxValue.close(inputs);
    }
  }

  private OnnxTensor createInput(String name, int[] ids) throws OrtException {
    int[] row = new int[Math.max(fixedLength, ids.length)];
    if (name.equals(INPUT_IDS)) {
      System.arraycopy(ids, 0, row, 0, ids.length);
    } else if (name.equals(ATTENTION_MASK)) {
      Arrays.fill(row, 0, ids.length, 1);
    }
    return OnnxTensor.createTensor(
        environment,
        int32InputNames.contains(name)
            ? new int[][] {row}
            : new long[][] {Arrays.stream(row).asLongStream().toArray()});
  }

  @Override
  public String getModelId() {
    return modelId;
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
