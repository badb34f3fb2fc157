package dev.headstart.cli.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.core.membership.ClusterLayout;
import dev.headstart.core.membership.ClusterLayout.GroupView;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ShardMoveRequestTest {
  private Integer incomingId = 3;
  private int startCount;

  @Test
  void startsTheMoveAgainOnlyOnceItHasEnded() throws IOException {
    ShardMoveRequest request =
        new ShardMoveRequest(
            "shard-0",
            3,
            () -> {
              startCount++;
              return createLayout();
            },
            this::createLayout);
    for (int pollIndex = 0; pollIndex < 100; pollIndex++) {
      request.sendRequest();
    }
    assertThat(startCount).isEqualTo(1);

    incomingId = null;
    for (int pollIndex = 0; pollIndex < 15; pollIndex++) {
      request.sendRequest();
    }
    assertThat(startCount).isEqualTo(2);
  }

  private ClusterLayout createLayout() {
    return new ClusterLayout(
        List.of(), List.of(new GroupView("shard-0", 0, 1, 0, incomingId, List.of(), false)));
  }
}
