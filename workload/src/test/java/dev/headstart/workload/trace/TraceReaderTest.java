package dev.headstart.workload.trace;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.message.MatchEventType;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TraceReaderTest {
  private static final String FIRST_LINE =
      "{\"time_ms\": 5, \"match\": \"m1\", \"text\": \"¡gol! ⚽😀\"}";
  private static final MessageLine FIRST_MESSAGE = new MessageLine(5, "m1", "", "¡gol! ⚽😀", 1);

  @TempDir Path directory;

  private static List<TraceLine> readAll(Path file) {
    try (TraceReader reader = TraceReader.open(file)) {
      return Stream.generate(reader::readLine).takeWhile(Objects::nonNull).toList();
    }
  }

  @Test
  void acceptsFilesAsEditorsSaveThem() throws IOException {
    String content =
        "\uFEFF"
            + FIRST_LINE
            + "\r\n\r\n  \r\n"
            + "{\"Time_ms\": 7.5, \"match\": 12, \"player\": 9, \"text\": \"\", \"Weight\": 2.5, \"extra\": {\"a\": [1]}}\r\n"
            + "{\"time_ms\": 8, \"match\": \"m1\", \"event\": \"Red_Card\", \"player\": null}";
    assertThat(readAll(Files.writeString(directory.resolve("trace.jsonl"), content)))
        .containsExactly(
            FIRST_MESSAGE,
            new MessageLine(7, "12", "9", "", 2.5),
            new EventLine(8, "m1", "", MatchEventType.RED_CARD));
  }

  @Test
  void ignoresAnArrayNamedTags() throws IOException {
    String line = FIRST_LINE.replace("{", "{\"tags\": [\"a\", {\"text\": \"b\"}], ");

    assertThat(readAll(Files.writeString(directory.resolve("trace.jsonl"), line)))
        .containsExactly(FIRST_MESSAGE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      {"time_ms": 4, "match": "m1", "text": ""} | must be sorted
      {"match": "m1", "text": ""} | time_ms is missing
      {"time_ms": 1700000000000, "match": "m1", "text": ""} | from the start of the trace
      {"time_ms": "6", "match": "m1", "text": ""} | must be a JSON number
      {"time_ms": 6, "text": ""} | match is missing
      {"time_ms": 6, "match": "m1"} | either text or event
      {"time_ms": 6, "match": "m1", "text": ["a"]} | text must be a string
      {"time_ms": 6, "match": "m1", "text": "", "weight": -1} | weight must be between
      {"time_ms": 6, "match": "m1" | invalid JSON
      {"time_ms": 6, "match": "m1", "text": "", "tags": "a"} | tags must be an object
      {"time_ms": 6, "match": "m1", "text": "", "tags": {"a": 1}} | tags.a must be a string
      {"time_ms": 6, "match": "m1", "text": "", "tags": {"": "b"}} | a name of 0 bytes
      [1, 2] | one JSON object per line
      time_ms,match,text | invalid JSON
      """)
  void namesLineAndCause(String line, String expectedCause) throws IOException {
    Path file =
        Files.writeString(directory.resolve("trace.jsonl"), FIRST_LINE + "\n\n" + line + "\n");
    assertThatThrownBy(() -> readAll(file))
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContainingAll("line 3", expectedCause);
  }

  @Test
  void rejectsLatin1AndEmptyFiles() throws IOException {
    Path file = directory.resolve("trace.jsonl");
    Files.writeString(
        file,
        "{\"time_ms\": 5, \"match\": \"m1\", \"text\": \"olé olé\"}",
        StandardCharsets.ISO_8859_1);
    assertThatThrownBy(() -> readAll(file)).hasMessageContainingAll("line 1", "UTF-8");
    Files.writeString(file, "\n");
    assertThatThrownBy(() -> TraceSummary.scanFile(file)).hasMessageContaining("no message lines");
  }

  @Test
  void readsWrittenGzipAndRejectsItsTruncation() throws IOException {
    Path file = directory.resolve("new/trace.jsonl.gz");
    List<TraceLine> lines =
        List.of(
            FIRST_MESSAGE,
            new MessageLine(6, "m1", "p9", "a\n\"b\"", 0.25, "pt", Map.of("team", "home", "é", "")),
            new EventLine(6, "m2", "p1", MatchEventType.GOAL));
    TraceWriter.writeAll(new ArrayDeque<>(lines)::poll, file);
    assertThat(readAll(file)).isEqualTo(lines);
    Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 12));
    assertThatThrownBy(() -> readAll(file)).isInstanceOf(InvalidInputException.class);
  }

  @Property(seed = "7", tries = 500)
  void corruptFileGivesValidLinesOrAnInputError(
      @ForAll @IntRange(max = 100) int index, @ForAll byte replacement) throws IOException {
    byte[] content = (FIRST_LINE + "\n" + FIRST_LINE).getBytes(StandardCharsets.UTF_8);
    content[index] = replacement;
    Path file = Files.write(Files.createTempFile("trace", ".jsonl"), content);
    try {
      assertThat(readAll(file))
          .hasSize(2)
          .isSortedAccordingTo(Comparator.comparingLong(TraceLine::timeMs));
    } catch (InvalidInputException e) {
      assertThat(e).hasMessageContaining(file.toString());
    } finally {
      Files.delete(file);
    }
  }

  @Test
  void writtenTraceIsReadableOnlyByItsOwner() throws IOException {
    Path file = directory.resolve("recording.jsonl");
    TraceWriter.create(file).close();
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }
}
