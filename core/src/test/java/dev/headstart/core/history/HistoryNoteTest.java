package dev.headstart.core.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.headstart.core.Json;
import org.junit.jupiter.api.Test;

class HistoryNoteTest {
  @Test
  void servesANoteOfRelease03Unchanged() {
    String stored =
        """
        {"time_ms":1000,"broker_id":2,
         "traffic":[{"match":"m1","offered":25,"refused":{},"readmitted":0,"counts_by_wait_ms":{}}],
         "sample":{"time_ms":2000,"phase":"quiet","ceiling":6300.0,
          "workers":{"hot":3,"starting":0,"warm":14},
          "load":{"offered_rate":25.0,"admitted_rate":25.0,"refused_rate":0.0,
           "refused_rate_by_reason":{"ceiling":0.0,"capacity":0.0,"disk":0.0},
           "scored_rate":25.0,"capacity":1164.0,"forecast":660.0,"backlog":14,"p99_ms":69.0,
           "failing_scorers":0,"quarantined_texts":0,"models":{"paced":3}},
          "core_seconds":10.0,
          "matches":[{"match":"m1","offered_rate":25.0,
           "signals":{"sentiment":0.0,"keyword":0.1,"event":0.0},"alert":false}],
          "cost":{"core_seconds":10.0,"hot":1.0,"starting":2.0,"warm":3.0,"broker":4.0},
          "tiers":[{"name":"warm","price":0.1,"warm":14,"suspending":0,"resuming":0}],
          "cold_starts":17,"signal_records":[],"problems":[]},
         "events":[],"decisions":[]}""";

    HistoryNote note = Json.decode(stored.getBytes(UTF_8), HistoryNote.class);

    assertThat(Json.decode(Json.encode(note), JsonNode.class))
        .isEqualTo(Json.decode(stored.getBytes(UTF_8), JsonNode.class));
  }
}
