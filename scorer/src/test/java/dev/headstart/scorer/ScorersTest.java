package dev.headstart.scorer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScorersTest {
  private static final String EXAMPLE = "../examples/custom-scorer";

  @TempDir Path directory;

  @Test
  void loadsExampleJar() {
    String classes = directory.resolve("classes").toString();
    Path jar = directory.resolve("custom scorer.jar");
    runTool(
        "javac",
        "-cp",
        "target/classes",
        "-d",
        classes,
        EXAMPLE + "/src/com/example/ExcitementScorerProvider.java");
    runTool("jar", "cf", jar.toString(), "-C", classes, ".", "-C", EXAMPLE + "/resources", ".");
    try (Scorer scorer = Scorers.load("Excitement", Map.of("max_marks", "2"), Optional.of(jar))) {
      assertThat(scorer.score(List.of("goal", "goal!", "goal!!!"))).containsExactly(0, 0.5f, 1);
      assertThat(scorer.getModelId()).isEqualTo("excitement:" + Digests.computeVersion(jar));
    }
  }

  @Test
  void setsContextClassLoaderForJar() throws IOException {
    Path classes = Files.createDirectories(directory.resolve("classes/META-INF/services"));
    Files.writeString(classes.resolve(ScorerProvider.class.getName()), "Probe");
    Path source =
        Files.writeString(
            directory.resolve("Probe.java"),
            """
            public class Probe implements dev.headstart.scorer.ScorerProvider {
              public String getName() { return "probe"; }
              public dev.headstart.scorer.Scorer create(java.util.Map<String, String> options) {
                float atCreation = probe();
                return texts -> new float[] {atCreation, probe()};
              }
              static float probe() {
                ClassLoader loader = Thread.currentThread().getContextClassLoader();
                return loader.getResource("Probe.class") == null ? 0 : 1;
              }
            }
            """);
    String root = directory.resolve("classes").toString();
    Path jar = directory.resolve("probe.jar");
    runTool("javac", "-cp", "target/classes", "-d", root, source.toString());
    runTool("jar", "cf", jar.toString(), "-C", root, ".");
    ClassLoader original = Thread.currentThread().getContextClassLoader();
    try (Scorer scorer = Scorers.load("probe", Map.of(), Optional.of(jar))) {
      assertThat(scorer.score(List.of("a", "b"), List.of("", "en"))).containsExactly(1, 1);
    }
    assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(original);
  }

  @Test
  void listsAvailableScorersForUnknownName() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Scorers.load("bert", Map.of()))
        .withMessage("unknown scorer 'bert'; available scorers: [http, minilm, onnx, paced]");
  }

  @ParameterizedTest
  @CsvSource({
    "paced,wait,1,supported options: [wait_ms]",
    "paced,wait_ms,-1,from 0 to 60000",
    "paced,wait_ms,NaN,but is 'NaN'",
    "paced,wait_ms,1ms,must be a number",
    "minilm,max_tokens,8.5,must be an integer",
    "minilm,max_tokens,999,from 4 to 256"
  })
  void rejectsInvalidOption(String name, String key, String value, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Scorers.load(name, Map.of(key, value)))
        .withMessageContainingAll(name, key, expectedMessage);
  }

  @Test
  void rejectsInvalidJars() throws IOException {
    Path jar = directory.resolve("scorer.jar");
    assertJarRejected(jar, "does not exist");
    Files.writeString(jar, "text");
    assertJarRejected(jar, "is not a readable jar");
    runTool("jar", "cf", jar.toString(), "-C", EXAMPLE + "/src", ".");
    assertJarRejected(jar, "has no META-INF/services/dev.headstart.scorer.ScorerProvider");
    runTool("jar", "cf", jar.toString(), "-C", EXAMPLE + "/resources", ".");
    assertJarRejected(jar, "com.example.ExcitementScorerProvider not found");
  }

  private static void assertJarRejected(Path jar, String expectedMessage) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Scorers.load("excitement", Map.of(), Optional.of(jar)))
        .withMessageContaining(expectedMessage);
  }

  private static void runTool(String name, String... arguments) {
    assertThat(ToolProvider.findFirst(name).orElseThrow().run(System.out, System.err, arguments))
        .isZero();
  }
}
