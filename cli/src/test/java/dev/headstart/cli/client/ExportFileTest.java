package dev.headstart.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.client.ScoredMessage;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ExportFileTest {
  @TempDir Path directory;

  private static ScoredMessage createRecord(String extraFields) {
    String json = "{\"shard\":0,\"offset\":0,\"match\":\"m\",\"text\":\"t\"" + extraFields + "}";
    return Json.decode(json.getBytes(StandardCharsets.UTF_8), ScoredMessage.class);
  }

  /** With 30,000 earlier records, the last one's field makes the export rewrite its file. */
  @ParameterizedTest
  @ValueSource(ints = {1, 30_000})
  void letsOnlyTheOwnerReadTheTexts(int earlierRecordCount) throws IOException {
    Path file = directory.resolve("range.jsonl");
    try (ExportFile output = new ExportFile(file)) {
      ScoredMessage record = createRecord("");
      for (int index = 0; index < earlierRecordCount; index++) {
        output.addRecord(record);
      }
      output.addRecord(createRecord(",\"lang\":\"pt\""));
      output.commit();
    }

    assertThat(Files.readAllLines(file)).hasSize(earlierRecordCount + 1);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
        .isEqualTo("rw-------");
  }

  @Test
  void createsTheDirectoryOfTheFile() throws IOException {
    Path file = directory.resolve("2027/05/range.jsonl.gz");
    try (ExportFile output = new ExportFile(file)) {
      output.commit();
    }

    assertThat(file).isNotEmptyFile();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a.parquet", "a.CSV", "a.csv.gz", "a.jsonl.zst", "a.zip"})
  void refusesTheExtensionOfAnotherFormat(String name) {
    assertThatThrownBy(() -> new ExportFile(directory.resolve(name)).close())
        .isInstanceOf(InvalidInputException.class)
        .hasMessageContaining(".jsonl.gz");
    assertThat(directory).isEmptyDirectory();
  }
}
