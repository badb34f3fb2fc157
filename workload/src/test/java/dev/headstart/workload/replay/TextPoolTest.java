package dev.headstart.workload.replay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.message.Utf8Slice;
import dev.headstart.workload.trace.MessageLine;
import dev.headstart.workload.trace.MessageSpan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TextPoolTest {
  @Test
  void replacesOnlyTextsAboveOwnTextRate(@TempDir Path directory) throws IOException {
    Path texts =
        Files.writeString(
            directory.resolve("texts.jsonl"),
            "{\"time_ms\": 0, \"match\": \"m1\", \"text\": \"pooled\"}");
    TextPool pool = TextPool.loadTexts(texts, 4);
    MessageSpan span = new MessageSpan(new MessageLine(0, "m1", "p1", "own", 3), 500, 3, 0);
    assertThat(
            LongStream.range(0, 3)
                .mapToObj(index -> pool.selectText(span, index, "own", new Utf8Slice())))
        .containsExactly("own", "own", "pooled");
  }
}
