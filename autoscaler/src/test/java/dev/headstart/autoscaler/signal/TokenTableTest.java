package dev.headstart.autoscaler.signal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.headstart.autoscaler.signal.TokenTable.TokenizedText;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TokenTableTest {
  @Test
  void evictsRareTokensAndRetainsFrequentOnesAcrossRescaling() {
    TokenTable table = new TokenTable();
    for (int interval = 0; interval < 3000; interval++) {
      List<TokenizedText> texts = new ArrayList<>();
      texts.add(new TokenizedText(List.of(table.getToken("frequent")), 20));
      for (int index = 0; index < 20; index++) {
        texts.add(new TokenizedText(List.of(table.getToken(interval + "/" + index)), 1));
      }
      table.addInterval(texts, TokenTable.Window.RECENT);
    }
    assertThat(table.getTokenCount()).isLessThanOrEqualTo(TokenTable.MAX_TOKEN_COUNT);
    assertThat(table.getShare(table.getToken("frequent"), TokenTable.Window.RECENT))
        .isCloseTo(0.5, withinPercentage(0.01));
  }
}
