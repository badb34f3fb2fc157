package dev.headstart.broker.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ByteStringTableTest {
  private final ByteStringTable table = new ByteStringTable();

  @Test
  void behavesLikeAMapThroughAdditionsAndRemovals() {
    Random random = new Random(1);
    Map<String, Integer> idsByString = new HashMap<>();
    Map<String, Integer> capturedIds = Map.of();
    ByteStringTable captured = table.captureStrings();
    for (int step = 0; step < 50_000; step++) {
      String string = "x".repeat(random.nextInt(20)) + random.nextInt(100);
      byte[] padded = ("<" + string + ">".repeat(random.nextInt(9))).getBytes(UTF_8);
      int id = table.findId(padded, 1, 1 + string.length());
      assertThat(id).isEqualTo(idsByString.getOrDefault(string, ByteStringTable.NO_ID));
      if (id == ByteStringTable.NO_ID) {
        idsByString.put(string, table.addString(padded, 1, 1 + string.length()));
      } else if (random.nextBoolean()) {
        table.removeString(id);
        idsByString.remove(string);
      }
      if (step == 5000) {
        captured = table.captureStrings();
        capturedIds = Map.copyOf(idsByString);
      }
    }
    assertThat(table.getSize()).isEqualTo(idsByString.size());
    assertThat(idsByString.values()).doesNotHaveDuplicates().allMatch(id -> id < 2000);
    assertThat(table.getBytes().length).isLessThan(3 * table.getLengthBytes());
    assertStrings(table, idsByString);
    assertStrings(captured, capturedIds);
  }

  private static void assertStrings(ByteStringTable strings, Map<String, Integer> expectedIds) {
    assertThat(expectedIds).isNotEmpty();
    expectedIds.forEach(
        (string, id) ->
            assertThat(
                    new String(
                        strings.getBytes(),
                        strings.getStart(id),
                        strings.getEnd(id) - strings.getStart(id),
                        UTF_8))
                .isEqualTo(string));
  }
}
