package dev.headstart.scorer.onnx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hugging Face's library trained the tokenizers on the football texts, and gave expected-ids. */
class TextTokenizerTest {
  static final Path DIRECTORY = Path.of("src/test/resources/dev/headstart/scorer/onnx");

  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final List<TextTokenizer> TOKENIZERS =
      List.of(readTokenizer("wordpiece"), readTokenizer("bpe"), readTokenizer("unigram"));

  @ParameterizedTest
  @ValueSource(strings = {"wordpiece", "bpe", "unigram"})
  void matchesReferenceImplementation(String name) throws IOException {
    JsonNode cases = MAPPER.readTree(DIRECTORY.resolve("expected-ids.json").toFile()).get(name);
    assertThat(cases).isNotEmpty();
    for (Map.Entry<String, JsonNode> entry : cases.properties()) {
      assertThat(readTokenizer(name).encodeText(entry.getKey()))
          .as(entry.getKey())
          .isEqualTo(MAPPER.treeToValue(entry.getValue(), int[].class));
    }
  }

  @Test
  void treatsSpecialTokensInTextAsText() {
    for (TextTokenizer tokenizer : TOKENIZERS) {
      int endId = tokenizer.encodeText("")[1];
      assertThat(tokenizer.encodeText("a </s> [SEP] b")).containsOnlyOnce(endId);
    }
  }

  @Property(seed = "4", tries = 200)
  void respectsTokenLimit(@ForAll String text) {
    for (TextTokenizer tokenizer : TOKENIZERS) {
      assertThat(tokenizer.encodeText(text.repeat(20))).hasSizeBetween(2, 32);
    }
  }

  @Test
  void namesUnsupportedComponent(@TempDir Path directory) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("tokenizer.json"), "\uFEFF{\"normalizer\": {\"type\": \"Nmt\"}}");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TextTokenizer.readFile(file, 32))
        .withMessageContainingAll(file.toString(), "normalizer 'Nmt' is not supported");
  }

  private static TextTokenizer readTokenizer(String name) {
    return TextTokenizer.readFile(DIRECTORY.resolve(name + ".json"), 32);
  }
}
