package dev.headstart.autoscaler.signal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class TokenTableTest {
  @Test
  void evictsRareTokensAndRetainsFrequentOnesAcrossRescaling() {
    TokenTable table = new TokenTable();
    for (int interval = 0; interval < 3000; interval++) {
      table.advanceWindow(TokenTable.Window.RECENT, 20);
      table.addCount(table.getCounts("frequent"), TokenTable.Window.RECENT, 10);
      for (int index = 0; index < 20; index++) {
        table.addCount(table.getCounts(interval + "/" + index), TokenTable.Window.RECENT, 1);
      }
    }
    assertThat(table.getTokenCount()).isLessThanOrEqualTo(TokenTable.MAX_TOKEN_COUNT);
    assertThat(table.getCount(table.getCounts("frequent"), TokenTable.Window.RECENT))
        .isCloseTo(table.getObservationCount(TokenTable.Window.RECENT) / 2, withinPercentage(0.01));
  }
}
