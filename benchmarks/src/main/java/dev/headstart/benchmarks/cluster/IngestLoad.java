package dev.headstart.benchmarks.cluster;

import dev.headstart.benchmarks.TagMix;
import dev.headstart.client.BatchSender;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Message;
import dev.headstart.client.MessageBatch;
import dev.headstart.client.PostResult;
import dev.headstart.client.Producer;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.Role;
import dev.headstart.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Sends messages with 80% on one key through each interface. Each method returns their count. */
final class IngestLoad {
  private static final int MESSAGE_COUNT = 1 << 17;
  private static final int LINES_PER_CALL = 512;
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);

  /** One producer's schedule: batches of uniformly random size, on average at {@code rate}. */
  record Schedule(int minBatchCount, int maxBatchCount, double rate, long endNs) {}

  private interface RangeSender {
    void sendRange(long sequence, int firstIndex, int count)
        throws IOException, InterruptedException;
  }

  private final List<Message> messages = new ArrayList<>();
  private final List<byte[]> lines = new ArrayList<>();

  /** With {@code hasTags}, each message has those of {@link TagMix}. */
  IngestLoad(List<String> texts, long seed, boolean hasTags) {
    SplittableRandom tagRandom = new SplittableRandom(seed).split();
    SplittableRandom random = new SplittableRandom(seed);
    while (messages.size() < MESSAGE_COUNT) {
      boolean isHot = random.nextInt(5) > 0;
      String text = texts.get(random.nextInt(texts.size()));
      if (text.codePoints().noneMatch(point -> Character.getType(point) == Character.SURROGATE)) {
        Message message =
            Message.of(
                    "m" + (isHot ? 1 : random.nextInt(1, 4)),
                    "p" + (isHot ? 9 : random.nextInt(22)),
                    text)
                .withTags(hasTags ? TagMix.drawTags(tagRandom) : Map.of());
        messages.add(message);
        lines.add(Json.encode(message));
      }
    }
  }

  /** Sends plain JSON Lines, as a producer in another language does. */
  long sendJson(HeadstartClient client, Schedule schedule)
      throws IOException, InterruptedException {
    String prefix = "/v1/producers/" + UUID.randomUUID() + "/batches/";
    return runSchedule(
        schedule,
        (sequence, firstIndex, count) ->
            sendUntilSaved(client, "PUT", prefix + sequence, joinLines(firstIndex, count)));
  }

  /** Sends the same bodies to {@code POST /v1/messages}. */
  long postJson(HeadstartClient client, Schedule schedule, boolean hasKey)
      throws IOException, InterruptedException {
    String prefix = UUID.randomUUID() + "-";
    return runSchedule(
        schedule,
        (sequence, firstIndex, count) -> {
          byte[] body = joinLines(firstIndex, count);
          if (hasKey) {
            client.postJson(body, prefix + sequence, PostResult.InvalidPolicy.FAIL);
          } else {
            sendUntilSaved(client, "POST", "/v1/messages", body);
          }
        });
  }

  private byte[] joinLines(int firstIndex, int count) {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (byte[] line : lines.subList(firstIndex, firstIndex + count)) {
      body.writeBytes(line);
      body.write('\n');
    }
    return body.toByteArray();
  }

  private static void sendUntilSaved(
      HeadstartClient client, String method, String target, byte[] body)
      throws IOException, InterruptedException {
    while (true) {
      try {
        client.requestJson(Role.PRODUCE, method, target, body, ATTEMPT_TIMEOUT);
        return;
      } catch (RequestRejectedException e) {
        if (e.getStatus() != 429) {
          throw e;
        }
        Thread.sleep(e.getRetryAfterMs());
      }
    }
  }

  long sendBinary(HeadstartClient client, Schedule schedule)
      throws IOException, InterruptedException {
    BatchSender sender = client.createBatchSender(UUID.randomUUID().toString());
    MessageBatch batch = new MessageBatch();
    return runSchedule(
        schedule,
        (sequence, firstIndex, count) -> {
          batch.clear();
          for (Message message : messages.subList(firstIndex, firstIndex + count)) {
            batch.addMessage(
                message.match(),
                message.player(),
                message.text(),
                null,
                MessageBatch.NO_TIME,
                null,
                message.tags());
          }
          sender.sendBatch(batch, BatchSender.RefusalPolicy.RETRY);
        });
  }

  private static long runSchedule(Schedule schedule, RangeSender sender)
      throws IOException, InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    double meanCount = (schedule.minBatchCount() + schedule.maxBatchCount()) / 2.0;
    long intervalNs = (long) (1e9 * meanCount / schedule.rate());
    long sentCount = 0;
    long dueNs = System.nanoTime() + random.nextLong(intervalNs);
    for (long sequence = 1; System.nanoTime() < schedule.endNs(); sequence++) {
      TimeUnit.NANOSECONDS.sleep(dueNs - System.nanoTime());
      dueNs += intervalNs;
      int count = random.nextInt(schedule.minBatchCount(), schedule.maxBatchCount() + 1);
      sender.sendRange(sequence, random.nextInt(MESSAGE_COUNT - count), count);
      sentCount += count;
    }
    return sentCount;
  }

  long sendMessages(HeadstartClient client, long endNs) throws IOException {
    long sentCount = 0;
    try (Producer producer = client.createProducer()) {
      while (System.nanoTime() < endNs) {
        var unused = producer.sendMessage(messages.get((int) (sentCount++ % MESSAGE_COUNT)));
      }
    }
    return sentCount;
  }

  /** Sends as {@code produce --producer} does. */
  long sendLines(HeadstartClient client, long endNs) throws IOException {
    long sentCount = 0;
    try (Producer producer =
        client.resumeProducer(UUID.randomUUID().toString(), lines.iterator()).producer()) {
      for (; System.nanoTime() < endNs; sentCount += LINES_PER_CALL) {
        int firstIndex = (int) (sentCount % MESSAGE_COUNT);
        producer.sendLines(lines.subList(firstIndex, firstIndex + LINES_PER_CALL));
      }
    }
    return sentCount;
  }
}
