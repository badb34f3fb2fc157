package dev.headstart.workload.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.workload.trace.LineSource;
import dev.headstart.workload.trace.MessageLine;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RandomTagsTest {
  @Test
  void addsEveryValueAndKeepsTheOtherTags() {
    MessageLine line = new MessageLine(0, "m1", "", "goal", 1, "en", Map.of("region", "uk"));
    LineSource lines = new RandomTags(List.of("team=home,away"), 1).wrapLines(() -> line);

    assertThat(Stream.generate(lines::readLine).limit(50))
        .containsOnly(
            line.withTags(Map.of("region", "uk", "team", "home")),
            line.withTags(Map.of("region", "uk", "team", "away")));
  }

  @ParameterizedTest
  @CsvSource({
    "team, NAME=VALUE",
    "a=1 a=2, a new name",
    "=1, a name of 0 bytes",
    "1= 2= 3= 4= 5= 6= 7= 8= 9=, more than 8"
  })
  void refusesInvalidDefinitions(String definitions, String expected) {
    assertThatThrownBy(() -> new RandomTags(List.of(definitions.split(" ", -1)), 1))
        .hasMessageContaining(expected);
  }
}
