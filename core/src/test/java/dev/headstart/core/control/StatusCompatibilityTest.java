package dev.headstart.core.control;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.Json;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Brokers are upgraded before tools, so a tool must read a later release's status. */
class StatusCompatibilityTest {
  @Test
  void unknownReadinessCodeKeepsItsMessageAndVerdict() {
    String json =
        """
        {"verdict": "not_ready", "reasons": [
          {"code": "zone_lost", "message": "a"}, {"code": "no_agent", "message": "b"}]}
        """;

    Readiness readiness = Json.decode(json.getBytes(UTF_8), Readiness.class);

    assertThat(readiness.verdict()).isEqualTo(Readiness.Verdict.NOT_READY);
    assertThat(readiness.reasons())
        .extracting(reason -> reason.code().getWireName() + ": " + reason.message())
        .containsExactly("unknown: a", "no_agent: b");
  }

  @Test
  void unknownRefusalReasonCountsOnlyInTheTotal() {
    ObjectNode json = Json.MAPPER.valueToTree(LoadStatus.EMPTY);
    json.put("refused_rate", 7.0).put("short_resource", "zones");
    json.putObject("refused_rate_by_reason").put("zone", 5.0).put("ceiling", 2.0);

    LoadStatus load = Json.decode(Json.encode(json), LoadStatus.class);

    assertThat(load.refusedRate()).isEqualTo(7.0);
    assertThat(load.refusedRateByReason()).isEqualTo(Map.of(Refusal.Reason.CEILING, 2.0));
    assertThat(load.shortResource()).isNull();
  }
}
