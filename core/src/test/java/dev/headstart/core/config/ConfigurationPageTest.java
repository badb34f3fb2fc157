package dev.headstart.core.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Compares the tables of docs/configuration.md with {@link HeadstartConfig}. */
class ConfigurationPageTest {
  /** A default that is not in backticks describes a key that is unset. */
  private static final Pattern ROW =
      Pattern.compile("(?m)^\\| `(tenants|\\w+\\.[\\w.]+)` \\| (?:`([^`]+)` \\|)?");

  @Test
  void listsEveryKey() throws IOException {
    assertThat(readDocumentedDefaults().keySet())
        .as("the keys in docs/configuration.md")
        .containsExactlyInAnyOrderElementsOf(listKeys(HeadstartConfig.class, "").toList());
  }

  @Test
  void statesEveryDefault() throws IOException {
    assertThat(readDocumentedDefaults().entrySet())
        .filteredOn(
            row ->
                !HeadstartConfig.DEFAULTS
                    .with(row.getKey(), row.getValue())
                    .equals(HeadstartConfig.DEFAULTS))
        .as("outdated defaults in docs/configuration.md")
        .isEmpty();
  }

  private static Map<String, String> readDocumentedDefaults() throws IOException {
    return ROW.matcher(Files.readString(Path.of("../docs/configuration.md")))
        .results()
        .collect(
            Collectors.toMap(
                row -> row.group(1), row -> Objects.requireNonNullElse(row.group(2), "")));
  }

  private static Stream<String> listKeys(Class<?> type, String path) {
    if (!type.isRecord() || type == Rate.class || type == ByteSize.class) {
      return Stream.of(path.substring(1));
    }
    return Arrays.stream(type.getRecordComponents())
        .flatMap(
            component ->
                listKeys(component.getType(), path + "." + RecordBinder.getKey(component)));
  }
}
