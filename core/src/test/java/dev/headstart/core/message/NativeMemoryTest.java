package dev.headstart.core.message;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class NativeMemoryTest {
  private static final int THREAD_COUNT = 2000;

  /** A leaked pair of contexts keeps about 50 KiB resident. */
  @Test
  void endedThreadsLeaveNoZstdContext() throws Exception {
    runThreads();
    long sizeBeforeKib = readResidentKib();
    runThreads();

    assertThat((readResidentKib() - sizeBeforeKib) / THREAD_COUNT).isLessThan(20);
  }

  private static void runThreads() throws InterruptedException {
    for (int index = 0; index < THREAD_COUNT; index++) {
      Thread thread = new Thread(() -> ZstdBlocks.decompress(ZstdBlocks.compress(new byte[100])));
      thread.start();
      thread.join();
    }
  }

  private static long readResidentKib() throws IOException {
    String status = Files.readString(Path.of("/proc/self/status"));
    return Long.parseLong(status.replaceFirst("(?s).*VmRSS:\\s*(\\d+).*", "$1"));
  }
}
