package dev.headstart.broker.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class WarmUpTest {
  @Test
  void aRoundTakesItsMessagesFromParsingToOutputWithoutAFile() throws IOException {
    try (WarmUp warmUp = WarmUp.start(/* isEnabled= */ false)) {
      assertThat(warmUp.isFinished()).isTrue();
      assertThat(warmUp.runRound()).isGreaterThan(3000);
    }
    assertThat(Path.of("warm-up")).doesNotExist();
  }
}
