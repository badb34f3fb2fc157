package dev.headstart.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class SerialExecutorTest {
  @Test
  void closingFailsARequestThatRatisWouldNeverAnswer() {
    CompletableFuture<Object> reply;
    try (SerialExecutor executor = new SerialExecutor("test")) {
      reply = executor.submitAsync(CompletableFuture::new);
      executor.submit(() -> true).join();
      assertThat(reply).isNotDone();
    }
    assertThat(reply).isCompletedExceptionally();
  }
}
