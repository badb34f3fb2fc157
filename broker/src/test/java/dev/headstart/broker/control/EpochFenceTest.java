package dev.headstart.broker.control;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EpochFenceTest {
  @TempDir Path directory;

  @Test
  void rejectsALowerEpochAfterARestart() throws IOException {
    assertThat(openFence().acceptEpoch(7)).isTrue();

    EpochFence restarted = openFence();
    assertThat(restarted.acceptEpoch(6)).isFalse();
    assertThat(restarted.acceptEpoch(7)).isTrue();
  }

  @Test
  void corruptFileIsRewrittenFromTheNextEpoch() throws IOException {
    Files.writeString(directory.resolve("epoch"), "not a checksummed file");

    assertThat(openFence().acceptEpoch(3)).isTrue();
    assertThat(openFence().getHighestEpoch()).isEqualTo(3);
  }

  @Test
  void failedWriteIsRepeatedAtTheNextUpdate() throws IOException {
    EpochFence fence = openFence();
    Path blocker = Files.createDirectory(directory.resolve("epoch.tmp"));
    assertThat(fence.acceptEpoch(5)).isTrue();
    Files.delete(blocker);
    assertThat(fence.acceptEpoch(5)).isTrue();
    assertThat(openFence().getHighestEpoch()).isEqualTo(5);
  }

  private EpochFence openFence() throws IOException {
    return new EpochFence(directory.resolve("epoch"), Runnable::run);
  }
}
