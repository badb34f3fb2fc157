package dev.headstart.core.io;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DurableFilesTest {
  @TempDir Path directory;

  @Test
  void readsOnlyTheWrittenVersion() throws IOException {
    Path file = directory.resolve("a/b/state");
    assertThat(DurableFiles.read(file, 2)).isEmpty();
    DurableFiles.write(file, 2, new byte[] {1, 2, 3});
    assertThat(DurableFiles.read(file, 2).orElseThrow()).containsExactly(1, 2, 3);
    assertThatThrownBy(() -> DurableFiles.read(file, 1)).hasMessageContaining("format version 2");
  }

  @Test
  void detectsEveryTruncationAndFlippedByte() throws IOException {
    Path file = directory.resolve("state");
    DurableFiles.write(file, 1, new byte[] {1, 2, 3});
    byte[] intact = Files.readAllBytes(file);
    for (int i = 0; i < intact.length; i++) {
      byte[] flipped = intact.clone();
      flipped[i] ^= 1;
      for (byte[] damaged : new byte[][] {flipped, Arrays.copyOf(intact, i)}) {
        Files.write(file, damaged);
        assertThatThrownBy(() -> DurableFiles.read(file, 1))
            .isInstanceOf(CorruptDataException.class);
      }
    }
  }
}
