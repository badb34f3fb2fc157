package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.SyntheticRecords;
import dev.headstart.core.Json;
import dev.headstart.core.record.ScoredCursor;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.CharRange;
import net.jqwik.api.constraints.Chars;
import net.jqwik.api.constraints.StringLength;

class ScoreWriterTest {
  @Property(seed = "21")
  void keepsAnyTextInsideItsString(
      @ForAll @CharRange(from = 0, to = 0xFF) String text, @ForAll boolean withEmoji)
      throws IOException {
    String expected = withEmoji ? text + "😀" : text;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ScoreWriter writer =
        new ScoreWriter(
            output, new StreamFormat(StreamFormat.Framing.LINES, ContentCoding.IDENTITY))) {
      ScoredCursor cursor = new SyntheticRecords(0, 2, expected).openCursor();
      while (cursor.next()) {
        writer.writeRecord(0, cursor, new OffsetList(1));
      }
    }
    List<String> lines = output.toString(UTF_8).lines().toList();
    assertThat(lines).hasSize(2);
    for (String line : lines) {
      assertThat(Json.MAPPER.readTree(line).get("text").asText()).isEqualTo(expected);
    }
  }

  @Property(seed = "22", tries = 5000)
  void parsesAnOffsetListOrRejectsIt(
      @ForAll @Chars({'0', '1', '9', ':', ',', '-'}) @StringLength(max = 8) String text) {
    try {
      String canonical = OffsetList.parse("from", text, 2).toString();
      assertThat(OffsetList.parse("from", canonical, 2)).hasToString(canonical);
    } catch (ApiException e) {
      assertThat(e.getResponse().getStatus()).isEqualTo(400);
    }
  }
}
