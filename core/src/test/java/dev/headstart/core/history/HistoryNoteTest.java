package dev.headstart.core.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.Json;
import org.junit.jupiter.api.Test;

class HistoryNoteTest {
  @Test
  void servesTrafficOfRelease03Unchanged() {
    String stored =
        """
        {"match":"m1","offered":25,"refused":{},"readmitted":0,"counts_by_wait_ms":{}}""";

    HistoryNote.Traffic traffic = Json.decode(stored.getBytes(UTF_8), HistoryNote.Traffic.class);

    assertThat(Json.encode(traffic)).asString(UTF_8).isEqualTo(stored);
  }
}
