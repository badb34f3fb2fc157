package dev.headstart.scorer.onnx;

import static dev.headstart.scorer.onnx.TextTokenizerTest.DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The model returns the logits 0, 0 and n ln 4 for a text with n times the token "PogChamp". */
class OnnxScorerTest {
  static Scorer loadScorer(Map<String, String> overrides) {
    Map<String, String> options = new HashMap<>();
    options.put("model", DIRECTORY.resolve("emote-counter.onnx").toString());
    options.put("tokenizer", DIRECTORY.resolve("wordpiece.json").toString());
    options.put("labels", "Negative, 0, positive");
    options.putAll(overrides);
    return Scorers.load("onnx", options);
  }

  @Test
  void weightsLabelsByProbabilityAndNamesTheFile() {
    try (Scorer scorer = loadScorer(Map.of("name", "emotes"))) {
      assertThat(scorer.score(List.of("", "what a PogChamp", "pogchamp PogChamp")))
          .containsExactly(new float[] {0, 3 / 6f, 15 / 18f}, within(1e-6f));
      assertThat(scorer.getModelId()).isEqualTo("emotes:42ef8f59e9de");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "model,'',needs the option 'model'",
    "model,absent.onnx,cannot read absent.onnx",
    "model,pom.xml,cannot load",
    "tokenizer,'',tokenizer.json",
    "tokenizer,pom.xml,cannot use tokenizer",
    "labels,'',returns 3 values per text",
    "labels,'negative,positive',returns 3 values per text",
    "labels,'bad,good',negative",
    "labels,'-2,0,2',from -1 to 1",
    "output,probabilities,are not probabilities"
  })
  void rejectsInvalidOptionAtStart(String key, String value, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> loadScorer(Map.of(key, value)))
        .withMessageContaining(expectedMessage);
  }
}
