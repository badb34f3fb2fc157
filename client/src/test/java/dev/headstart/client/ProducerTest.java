package dev.headstart.client;

import static dev.headstart.client.StubBroker.ACCEPTED;
import static dev.headstart.client.StubBroker.createConfig;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ProducerTest {
  @Test
  void sendsEveryMessageOnceAndInOrder() throws IOException {
    try (StubBroker broker = new StubBroker(ACCEPTED);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker))) {
      List<CompletableFuture<Void>> acknowledgements = new ArrayList<>();
      try (Producer producer = client.createProducer()) {
        for (int index = 0; index < 2000; index++) {
          acknowledgements.add(producer.sendMessage(Message.of("m", null, "é\n" + index)));
        }
      }
      for (CompletableFuture<Void> acknowledgement : acknowledgements) {
        assertThat(acknowledgement).succeedsWithin(Duration.ofSeconds(30));
      }
      assertThat(
              broker.requests.stream()
                  .flatMap(request -> request.split(" ", 2)[1].lines())
                  .toList())
          .isEqualTo(
              IntStream.range(0, 2000)
                  .mapToObj(index -> "{\"match\":\"m\",\"text\":\"é\\n" + index + "\"}")
                  .toList());
    }
  }

  @Test
  void sendsNothingAfterARejectedBatch() throws IOException {
    try (StubBroker broker = new StubBroker(ACCEPTED, StubBroker.replyWith(400, "{}"), ACCEPTED);
        HeadstartClient client = HeadstartClient.connect(createConfig(broker))) {
      Producer producer = client.createProducer();
      producer.sendLines(createLines(4 * Producer.MAX_BATCH_LINES));
      assertThatThrownBy(producer::close).isInstanceOf(RequestRejectedException.class);
      assertThat(producer.getProgress())
          .isEqualTo(new Producer.Progress(Producer.MAX_BATCH_LINES, 1, 0));
      assertThat(broker.requests).hasSize(2);
    }
  }

  @Test
  void blocksTheCallerWhileItsQueueIsFull() throws Exception {
    CountDownLatch release = new CountDownLatch(1);
    ExecutorService caller = Executors.newSingleThreadExecutor();
    try (StubBroker broker =
            new StubBroker(
                exchange -> {
                  release.await();
                  ACCEPTED.writeTo(exchange);
                });
        HeadstartClient client = HeadstartClient.connect(createConfig(broker));
        Producer producer = client.createProducer()) {
      Future<?> sending =
          caller.submit(
              () -> {
                producer.sendLines(
                    createLines((Producer.MAX_QUEUED_BATCHES + 2) * Producer.MAX_BATCH_LINES));
                return null;
              });
      assertThatThrownBy(() -> sending.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
      release.countDown();
      sending.get();
    } finally {
      caller.shutdownNow();
    }
  }

  private static List<byte[]> createLines(int count) {
    return Collections.nCopies(count, "{}".getBytes(UTF_8));
  }
}
