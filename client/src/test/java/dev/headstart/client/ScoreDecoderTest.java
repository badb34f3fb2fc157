package dev.headstart.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class ScoreDecoderTest {
  private static final String STREAM = ScoreConsumerTest.formatRecords(0, 1, 2);

  @Property(seed = "1", tries = 200)
  void decodesTheSameRecordsAtAnyReadSize(@ForAll @IntRange(min = 1, max = 400) int readSize)
      throws IOException {
    assertThat(decodeStream(STREAM.getBytes(UTF_8), readSize))
        .isEqualTo(
            LongStream.range(0, 3)
                .mapToObj(
                    offset ->
                        new ScoredMessage(
                            0, offset, "m", null, null, null, "gól ⚽", 0.5f, null, 1, null))
                .toList());
  }

  @Property(seed = "2", tries = 3000)
  void corruptInputGivesCompleteRecordsOrAnIoException(
      @ForAll @IntRange(max = 299) int index, @ForAll byte value) {
    byte[] bytes = STREAM.getBytes(UTF_8);
    bytes[index] = value;
    try {
      assertThat(decodeStream(bytes, 64))
          .allMatch(
              message ->
                  message.match() != null && message.text() != null && message.offset() >= 0);
    } catch (IOException e) {
      assertThat(e.getMessage()).isNotEmpty();
    }
  }

  @Test
  void growsForALongLineUpToItsLimit() throws IOException {
    String text = "x".repeat(300_000);
    assertThat(decodeStream(STREAM.replace("gól ⚽", text).getBytes(UTF_8), 1 << 16))
        .hasSize(3)
        .allMatch(message -> message.text().equals(text));
    assertThatThrownBy(() -> decodeStream(new byte[9 << 20], 1 << 20))
        .hasMessageContaining("exceeds");
  }

  private static List<ScoredMessage> decodeStream(byte[] bytes, int readSize) throws IOException {
    InputStream input = new ByteArrayInputStream(bytes);
    ScoreDecoder decoder =
        new ScoreDecoder(
            (buffer, offset, length) -> input.read(buffer, offset, Math.min(length, readSize)));
    List<ScoredMessage> messages = new ArrayList<>();
    for (var chunk = decoder.readMessages(); chunk != null; chunk = decoder.readMessages()) {
      messages.addAll(chunk);
    }
    return messages;
  }
}
