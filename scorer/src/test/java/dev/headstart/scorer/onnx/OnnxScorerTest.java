package dev.headstart.scorer.onnx;

import static dev.headstart.scorer.onnx.TextTokenizerTest.DIRECTORY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.within;

import dev.headstart.scorer.Scorer;
import dev.headstart.scorer.Scorers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The model returns the logits 0, 0 and n ln 4 for a text with n times the token "PogChamp". */
class OnnxScorerTest {
  private static final String FIXED_LENGTH_MODEL =
      DIRECTORY.resolve("fixed-length.onnx").toString();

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

  /** This model takes 128 tokens of wordpiece.json, and unmasked padding makes it negative. */
  @Test
  void padsTheInputOfAFixedLengthModel() {
    try (Scorer scorer = loadScorer(Map.of("model", FIXED_LENGTH_MODEL))) {
      assertThat(scorer.score(List.of("PogChamp"))[0]).isCloseTo(0.5f, within(1e-6f));
    }
  }

  @Test
  void rejectsATokenizerWithMoreTokensThanTheModel() {
    String tokenizer = DIRECTORY.resolve("bpe.json").toString();
    assertThatIllegalArgumentException()
        .isThrownBy(() -> loadScorer(Map.of("model", FIXED_LENGTH_MODEL, "tokenizer", tokenizer)))
        .withMessageContaining("the tokenizer's largest id");
  }

  @Test
  void versionChangesWithExternalWeights(@TempDir Path directory) throws IOException {
    Path model = Files.copy(Path.of(FIXED_LENGTH_MODEL), directory.resolve("model.onnx"));
    Set<String> modelIds = new HashSet<>();
    for (String weights : List.of("first", "second", "first")) {
      Files.writeString(directory.resolve("model.onnx.data"), weights);
      try (Scorer scorer = loadScorer(Map.of("model", model.toString()))) {
        modelIds.add(scorer.getModelId());
      }
    }
    assertThat(modelIds).hasSize(2);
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

  @Test
  void loadsFilesThatAreLinksIntoAnotherDirectory(@TempDir Path directory) throws IOException {
    Path model = directory.resolve("model.onnx");
    Files.createSymbolicLink(model, DIRECTORY.resolve("emote-counter.onnx").toAbsolutePath());
    Files.createSymbolicLink(
        directory.resolve("tokenizer.json"), DIRECTORY.resolve("wordpiece.json").toAbsolutePath());

    assertThatCode(() -> loadScorer(Map.of("model", model.toString(), "tokenizer", "")).close())
        .doesNotThrowAnyException();
  }
}
