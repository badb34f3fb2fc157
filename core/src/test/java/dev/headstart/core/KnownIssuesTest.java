package dev.headstart.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks that the open bugs of docs/known-issues.md name exactly the expected failures. */
class KnownIssuesTest {
  private static final Path ROOT = Path.of("..");
  private static final Path PAGE = ROOT.resolve("docs/known-issues.md");
  private static final String LIMITS_HEADING = "## Limits";

  private static final Pattern TEST_NAME = Pattern.compile("`(\\w+Test\\.\\w+)`");
  private static final Pattern EXPECTED_FAILURE =
      Pattern.compile("(?ms)^ *@ExpectedToFail\\b.*?^ *(?:\\w+ )*void (\\w+)\\(");

  @Test
  void everyOpenBugNamesATest() throws IOException {
    assertThat(listBugRows())
        .isNotEmpty()
        .filteredOn(row -> !TEST_NAME.matcher(row).find())
        .as("rows above '%s' without a test", LIMITS_HEADING)
        .isEmpty();
  }

  @Test
  void openBugsNameExactlyTheTestsThatAreExpectedToFail() throws IOException {
    List<String> namedTests =
        listBugRows().stream()
            .flatMap(row -> TEST_NAME.matcher(row).results())
            .map(match -> match.group(1))
            .toList();

    assertThat(namedTests)
        .as("the tests that docs/known-issues.md names")
        .hasSameElementsAs(listExpectedFailures());
  }

  private static List<String> listBugRows() throws IOException {
    return Files.readAllLines(PAGE).stream()
        .takeWhile(line -> !line.equals(LIMITS_HEADING))
        .filter(line -> line.startsWith("| ") && !line.startsWith("| Trigger |"))
        .toList();
  }

  /** Returns names of the form {@code ClassName.methodName}. */
  private static List<String> listExpectedFailures() throws IOException {
    List<String> names = new ArrayList<>();
    for (Path file : listTestSources()) {
      String className = file.getFileName().toString().replace(".java", "");
      for (Matcher match = EXPECTED_FAILURE.matcher(Files.readString(file)); match.find(); ) {
        names.add(className + "." + match.group(1));
      }
    }
    return names;
  }

  private static List<Path> listTestSources() throws IOException {
    List<Path> sources = new ArrayList<>();
    try (Stream<Path> modules = Files.list(ROOT)) {
      for (Path directory :
          modules.map(module -> module.resolve("src/test")).filter(Files::isDirectory).toList()) {
        try (Stream<Path> files = Files.walk(directory)) {
          files.filter(file -> file.toString().endsWith(".java")).forEach(sources::add);
        }
      }
    }
    return sources;
  }
}
