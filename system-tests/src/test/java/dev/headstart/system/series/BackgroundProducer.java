package dev.headstart.system.series;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.Producer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;

/** Sends about 200 messages a second, over two matches and six keys each, until it is closed. */
public final class BackgroundProducer implements AutoCloseable {
  private static final List<String> TEXTS = List.of("what a great goal", "terrible miss", "corner");

  private final CompletableFuture<Integer> sentCount;
  private volatile boolean isClosed;

  public BackgroundProducer(HeadstartClient client) {
    sentCount =
        CompletableFuture.supplyAsync(() -> sendMessages(client), task -> new Thread(task).start());
  }

  /** Stops, and returns the number of messages once all are saved. */
  public int finishSending() {
    isClosed = true;
    return sentCount.join();
  }

  @Override
  public void close() {
    finishSending();
  }

  private int sendMessages(HeadstartClient client) {
    Random random = new Random(1);
    int count = 0;
    try (Producer producer = client.createProducer()) {
      for (; !isClosed; count++) {
        int player = random.nextInt(6);
        var unused =
            producer.sendMessage(
                new Message(
                    "m" + random.nextInt(2),
                    player == 0 ? null : "p" + player,
                    TEXTS.get(random.nextInt(TEXTS.size())),
                    null,
                    null,
                    count % 2 == 0 ? "en" : null));
        LockSupport.parkNanos(5_000_000);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return count;
  }
}
