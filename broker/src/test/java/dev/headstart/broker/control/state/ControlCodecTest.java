package dev.headstart.broker.control.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.autoscaler.AutoscalerState;
import dev.headstart.core.control.CostStatus;
import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.message.MatchEvent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class ControlCodecTest {
  @Property(seed = "3", tries = 500)
  void readsBackAnyNameAsAKeyAndAsAValue(@ForAll("generateNames") String name) {
    ControllerCheckpoint checkpoint = createCheckpoint(List.of(name));
    ControlEntry event =
        new ControlEntry.AddEvent(
            1,
            new RecordedEvent(
                5,
                new MatchEvent(name, name, name, name),
                /* stale= */ false,
                /* retained= */ true));

    assertThat(
            ControlCodec.decodeValue(
                ControlCodec.encodeValue(checkpoint), ControllerCheckpoint.class))
        .isEqualTo(checkpoint);
    assertThat(ControlCodec.decodeValue(ControlCodec.encodeEntry(event), ControlEntry.class))
        .isEqualTo(event);
  }

  @Test
  void readsAnUnpairedSurrogateInAKeyOfFormatVersion3() {
    String json = new String(ControlCodec.encodeValue(createCheckpoint(List.of("NAME"))), UTF_8);
    byte[] stored = json.replace("NAME", "Final \\uD83C").getBytes(UTF_8);

    assertThat(ControlCodec.decodeValue(stored, ControllerCheckpoint.class).autoscaler().warnings())
        .containsOnlyKeys("Final \ud83c");
  }

  /** Permutations of four-byte groups have equal hashes in Jackson's table of field names. */
  @Test
  void readsKeysWhoseHashesCollide() {
    List<String> groups =
        new ArrayList<>(List.of("abcd", "efgh", "ijkl", "mnop", "qrst", "uvwx", "yz01", "2345"));
    List<String> names = new ArrayList<>();
    Random random = new Random(1);
    while (names.size() < 4000) {
      Collections.shuffle(groups, random);
      names.add("common-start" + String.join("", groups));
    }
    ControllerCheckpoint checkpoint = createCheckpoint(names.stream().distinct().toList());

    assertThat(
            ControlCodec.decodeValue(
                ControlCodec.encodeValue(checkpoint), ControllerCheckpoint.class))
        .isEqualTo(checkpoint);
  }

  @Test
  void refusesToEncodeAnEntryThatCannotBeDecoded() {
    ControlEntry entry = new ControlEntry.SetCalibration(1, "x".repeat(20_000_001));
    assertThatThrownBy(() -> ControlCodec.encodeEntry(entry))
        .isInstanceOf(CorruptDataException.class);
  }

  @Provide
  Arbitrary<String> generateNames() {
    return Arbitraries.of("a", "é", "\ud83c", "\udf89", "\0", "\"", "\\", "\uffff", "\n", "uD83C")
        .list()
        .ofMaxSize(8)
        .map(parts -> String.join("", parts));
  }

  private static ControllerCheckpoint createCheckpoint(List<String> matches) {
    return new ControllerCheckpoint(
        new AutoscalerState(
            matches.stream().collect(toMap(match -> match, match -> List.of())),
            false,
            0,
            0,
            null,
            List.of(),
            0,
            0,
            null),
        CostStatus.ZERO,
        0,
        0);
  }
}
