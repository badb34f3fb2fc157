package dev.headstart.client;

import static dev.headstart.client.StubBroker.replyWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.headstart.client.BatchSender.RefusalPolicy;
import dev.headstart.client.StubBroker.Reply;
import dev.headstart.core.codec.BinaryReader;
import dev.headstart.core.message.ChunkBodies;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.ZstdBlocks;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class FormatNegotiatorTest {
  private static final byte[] LINE = "{\"match\":\"m\",\"text\":\"a\"}\n".getBytes(UTF_8);
  private static final Reply OFFER =
      exchange -> {
        exchange
            .getResponseHeaders()
            .add(ChunkBodies.OFFER_HEADER, "shards=3, max_line_size=64, later=1");
        StubBroker.ACCEPTED.writeTo(exchange);
      };
  private static final Reply INVALID = replyWith(400, "{\"detail\":\"line 1: bad\",\"lines\":[1]}");

  /** Each request's sequence and format. */
  private final List<String> formats = new CopyOnWriteArrayList<>();

  private StubBroker startBroker(Reply... replies) throws IOException {
    return new StubBroker(
        exchange -> {
          String type = exchange.getRequestHeaders().getFirst("Content-Type");
          boolean isEmpty = exchange.getRequestHeaders().getFirst("Content-Length").equals("0");
          formats.add(
              exchange.getRequestURI().getPath().replaceAll(".*/", "")
                  + (isEmpty
                      ? " empty"
                      : type.equals(ChunkBodies.MEDIA_TYPE) ? " binary" : " json"));
          replies[Math.min(formats.size(), replies.length) - 1].writeTo(exchange);
        });
  }

  private static void sendLines(BatchSender sender, byte[] lines) throws IOException {
    Optional<BatchSender.Outcome> outcome = Optional.empty();
    while (outcome.isEmpty()) {
      outcome =
          sender.sendLines(
              lines, lines.length, RefusalPolicy.RETRY, Duration.ZERO, 0, sender.createFailover());
    }
  }

  @Test
  void sendsChunksAfterAnOfferExceptForLinesThatOnlyABrokerCanJudge() throws IOException {
    try (StubBroker broker = startBroker(OFFER);
        HeadstartClient client = HeadstartClient.connect(StubBroker.createConfig(broker))) {
      BatchSender sender = client.createBatchSender("p");
      sendLines(sender, LINE);
      sendLines(sender, LINE);
      sendLines(sender, "{\"match\":1.0,\"text\":\"a\"}".getBytes(UTF_8));
      sendLines(sender, ("{\"match\":\"m\",\"text\":\"a\"}" + " ".repeat(64)).getBytes(UTF_8));

      sender.sendBatch(LINE, LINE.length, RefusalPolicy.RETRY);

      assertThat(formats).containsExactly("1 json", "2 binary", "3 json", "4 json", "5 json");
    }
  }

  @Test
  void sendsAMessageBatchAsJsonWithoutAnOffer() throws IOException {
    try (StubBroker broker = new StubBroker(StubBroker.ACCEPTED);
        HeadstartClient client = HeadstartClient.connect(StubBroker.createConfig(broker))) {
      Map<String, String> tags = Map.of("team", "home", "\"é", "\n");
      MessageBatch batch = new MessageBatch();
      batch.addMessage("m", null, "é中😀\n\"\\", "7", -3, "pt", tags);
      client.createBatchSender("p").sendBatch(batch, RefusalPolicy.RETRY);

      assertThat(Response.MAPPER.readTree(broker.requests.get(0).split(" ", 2)[1]))
          .isEqualTo(
              Response.MAPPER.readTree(
                  new Message("m", null, "é中😀\n\"\\", "7", -3L, "pt", tags).encodeJson()));
    }
  }

  @Test
  void staysWithJsonBehindAProxyThatRejectsChunks() throws IOException {
    try (StubBroker broker = startBroker(OFFER, replyWith(415, "no"), OFFER);
        HeadstartClient client = HeadstartClient.connect(StubBroker.createConfig(broker));
        Producer producer = client.createRegisteredProducer()) {
      producer.sendMessage(Message.of("m", null, "a")).join();
      producer.sendMessage(Message.of("m", null, "b")).join();

      assertThat(formats).containsExactly("1 empty", "2 binary", "2 empty", "3 json", "4 json");
    }
  }

  @Test
  void getsTheErrorOfAnInvalidBatchFromItsJsonAndKeepsTheFormat() throws IOException {
    try (StubBroker broker = startBroker(OFFER, INVALID, OFFER, INVALID, OFFER);
        HeadstartClient client = HeadstartClient.connect(StubBroker.createConfig(broker))) {
      BatchSender sender = client.createBatchSender("p");
      sendLines(sender, LINE);
      assertThatThrownBy(() -> sendLines(sender, LINE)).hasMessageContaining("line 1: bad");
      sendLines(sender, LINE);

      assertThat(formats)
          .containsExactly("1 json", "2 binary", "2 empty", "3 json", "3 empty", "4 binary");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, 5 binary, 5 json", "false, 5 json, 5 binary"})
  void completesABatchThatWasRegisteredInTheOtherFormat(
      boolean hasOffer, String first, String second) throws IOException {
    Reply conflict = replyWith(409, "{\"detail\":\"another body\",\"latest_sequence\":5}");
    try (StubBroker broker = startBroker(hasOffer ? OFFER : StubBroker.ACCEPTED, conflict, OFFER);
        HeadstartClient client = HeadstartClient.connect(StubBroker.createConfig(broker))) {
      for (long sequence = 4; sequence <= 6; sequence++) {
        String target = "/v1/producers/p/batches/" + sequence;
        client.putBatch(() -> target, sequence, LINE, Duration.ofSeconds(30));
      }

      assertThat(formats).containsExactly("4 json", first, second, "6 binary");
    }
  }

  @Test
  @ExpectedToFail(
      value = "A broker recognizes a registered batch only in the format that registered it",
      withExceptions = AssertionError.class)
  void resumesAfterABinaryBatchBehindAProxyThatNowRejectsChunks() {
    assertThatCode(this::resumeBehindRejectingProxy).doesNotThrowAnyException();
  }

  @Test
  void namesTheProxyAsAPossibleCauseOfAFailedResume() {
    assertThatThrownBy(this::resumeBehindRejectingProxy)
        .hasMessageContainingAll("the input differs", "proxy", ChunkBodies.MEDIA_TYPE);
  }

  /** The producer's only batch has one line, and was saved in binary. */
  private void resumeBehindRejectingProxy() throws IOException {
    Reply conflict = replyWith(409, "{\"detail\":\"another body\",\"latest_sequence\":1000}");
    try (StubBroker broker =
            new StubBroker(
                exchange -> {
                  String type = exchange.getRequestHeaders().getFirst("Content-Type");
                  if (exchange.getRequestURI().getPath().equals("/v1/timeline")) {
                    replyWith(200, "{\"id\":\"first\"}").writeTo(exchange);
                  } else if (ChunkBodies.MEDIA_TYPE.equals(type)) {
                    replyWith(415, "no").writeTo(exchange);
                  } else {
                    conflict.writeTo(exchange);
                  }
                });
        HeadstartClient client = HeadstartClient.connect(StubBroker.createConfig(broker))) {
      List<byte[]> lines = List.of(Arrays.copyOf(LINE, LINE.length - 1));
      client.resumeProducer("p", lines.iterator()).producer().close();
    }
  }

  @Test
  void convertsALargeBatchInSlicesThatKeepItsOrderAndLineNumbers() {
    StringBuilder text = new StringBuilder();
    MessageBlockWriter expected = new MessageBlockWriter();
    for (int index = 0; index < 50_000; index++) {
      text.append("{\"match\":\"m\",\"text\":\"goal ").append(index).append("\"}\n");
      expected.append("m", null, null, "goal " + index, MessageBatch.NO_TIME);
    }
    byte[] lines = (text + "\n").getBytes(UTF_8);
    FormatNegotiator.Offer offer = new FormatNegotiator.Offer(3, 100);

    BinaryReader body =
        new BinaryReader(ByteBuffer.wrap(LineConverter.convertLines(lines, lines.length, offer)));

    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    while (body.readInt() > 0) {
      messages.writeBytes(ZstdBlocks.decompress(body.readBytes()));
    }
    assertThat(messages.toByteArray()).isEqualTo(expected.toByteArray());
    assertThat(ByteBuffer.wrap(body.readBytes()).getInt()).isEqualTo(50_001);
    lines[lines.length - 3] = ']';
    assertThat(LineConverter.convertLines(lines, lines.length, offer)).isNull();
  }

  @Test
  void keepsTheAnnotationOfBlankLines() throws IOException {
    byte[] lines = "\n{\"match\":\"m\",\"text\":\"a\"}\n \t\n".getBytes(UTF_8);
    byte[] body =
        new BatchPayload.Lines(lines, lines.length)
            .encodeChunks(new FormatNegotiator.Offer(1, 100))
            .getContent()
            .readAllBytes();

    assertThat(HexFormat.of().formatHex(body))
        .endsWith(
            "026d0000026100" + "0000000000000012" + "0000000100000000" + "00000003000000022009");
  }
}
