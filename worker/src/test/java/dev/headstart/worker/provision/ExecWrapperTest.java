package dev.headstart.worker.provision;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ExecWrapperTest {
  private static final int SIGKILL_EXIT_CODE = 128 + 9;

  @Test
  void processLeadsItsOwnGroupAndEndsWithItsParentThread() throws Exception {
    List<String> command = new ArrayList<>(ExecWrapper.createCommandPrefix());
    command.addAll(List.of("/bin/sh", "-c", "cut -d ' ' -f 5 /proc/$$/stat; read -r line"));
    ExecutorService parentThread = Executors.newSingleThreadExecutor();
    Process process = parentThread.submit(new ProcessBuilder(command)::start).get();
    try {
      long processGroupId = Long.parseLong(process.inputReader(UTF_8).readLine());
      assertThat(processGroupId).isEqualTo(process.pid());

      parentThread.shutdown();
      assertThat(process.onExit().get(1, TimeUnit.MINUTES).exitValue())
          .isEqualTo(SIGKILL_EXIT_CODE);
    } finally {
      parentThread.shutdown();
      process.destroyForcibly();
    }
  }
}
