package dev.headstart.scorer.minilm;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.headstart.scorer.Scorer;
import java.io.IOException;
import java.util.List;

/**
 * Gives the training scripts the scorer's own features. Reads a JSON array of texts from standard
 * input, and prints a JSON array of their features, or with {@code --scores} of their scores.
 */
public final class FeatureExporter {
  private FeatureExporter() {}

  public static void main(String[] arguments) throws IOException {
    ObjectMapper mapper = new ObjectMapper();
    List<String> texts = List.of(mapper.readValue(System.in, String[].class));
    FeatureExtractor extractor = new FeatureExtractor(FeatureExtractor.DEFAULT_MAX_TOKENS);
    if (List.of(arguments).contains("--scores")) {
      try (Scorer scorer = new MiniLmScorer(extractor)) {
        mapper.writeValue(System.out, scorer.score(texts));
      }
    } else {
      mapper.writeValue(System.out, texts.stream().map(extractor::extractFeatures).iterator());
    }
  }
}
