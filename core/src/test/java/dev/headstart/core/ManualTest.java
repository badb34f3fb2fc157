package dev.headstart.core;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.control.Readiness;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Checks the manual's relative links, its table of contents and the runbook's readiness codes. */
class ManualTest {
  private static final Path ROOT = Path.of("..");
  private static final Path DOCS_DIRECTORY = ROOT.resolve("docs");

  private static final Pattern CODE_BLOCK = Pattern.compile("(?ms)^ *```.*?^ *```");
  private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.+)$");

  /** A target that starts with a URL scheme does not match. */
  private static final Pattern RELATIVE_LINK = Pattern.compile("]\\((?!\\w+:)([^)\\s]+)\\)");

  @Test
  void resolvesEveryRelativeLink() throws IOException {
    List<Path> pages = new ArrayList<>(listPages(ROOT));
    pages.addAll(listPages(DOCS_DIRECTORY));

    List<String> brokenLinks = new ArrayList<>();
    for (Path page : pages) {
      for (String target : findMatches(RELATIVE_LINK, page)) {
        if (!isResolvable(page, target)) {
          brokenLinks.add(ROOT.relativize(page) + " -> " + target);
        }
      }
    }

    assertThat(brokenLinks).as("links to a missing file or heading").isEmpty();
  }

  @Test
  void listsEveryPageInTheTableOfContents() throws IOException {
    Path contentsPage = DOCS_DIRECTORY.resolve("README.md");

    assertThat(findMatches(RELATIVE_LINK, contentsPage))
        .as("the links in docs/README.md")
        .containsAll(
            listPages(DOCS_DIRECTORY).stream()
                .filter(page -> !page.equals(contentsPage))
                .map(page -> page.getFileName().toString())
                .toList());
  }

  @Test
  void explainsEveryReadinessCodeInTheRunbook() throws IOException {
    assertThat(Files.readString(DOCS_DIRECTORY.resolve("runbook.md")))
        .as("docs/runbook.md")
        .contains(
            Arrays.stream(Readiness.Code.values())
                .filter(code -> code != Readiness.Code.UNKNOWN)
                .map(code -> "`" + code.getWireName() + "`")
                .toList());
  }

  private static boolean isResolvable(Path page, String target) throws IOException {
    List<String> parts = List.of(target.split("#", 2));
    Path file = parts.get(0).isEmpty() ? page : page.resolveSibling(parts.get(0));
    return Files.exists(file)
        && (parts.size() == 1
            || findMatches(HEADING, file).stream()
                .map(ManualTest::formatAnchor)
                .anyMatch(parts.get(1)::equals));
  }

  /** Returns the anchor that GitHub generates for {@code heading}. */
  private static String formatAnchor(String heading) {
    return heading.toLowerCase(Locale.ROOT).replaceAll("(?U)[^\\w\\- ]", "").replace(' ', '-');
  }

  /** Returns the first group of each match of {@code pattern} outside the page's code blocks. */
  private static List<String> findMatches(Pattern pattern, Path page) throws IOException {
    String prose = CODE_BLOCK.matcher(Files.readString(page)).replaceAll("");
    return pattern.matcher(prose).results().map(match -> match.group(1)).toList();
  }

  private static List<Path> listPages(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(file -> file.toString().endsWith(".md")).sorted().toList();
    }
  }
}
