package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectWriter;
import dev.headstart.broker.http.ApiException;
import dev.headstart.broker.http.TestServer;
import dev.headstart.core.Json;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageCursor;
import dev.headstart.core.message.ShardHash;
import java.io.IOException;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ParsedBatchTest {
  private static final int SHARD_COUNT = 3;
  private static final String LINE =
      "{\"match\":\"m1\",\"player\":\"9\",\"text\":\"gol é 😀\",\"time_ms\":5}";
  private static final Message MESSAGE = new Message("m1", "9", null, "gol é 😀", 5L);
  private static final Comparator<Message> SHARD_ORDER =
      Comparator.comparingInt(
          message -> ShardHash.getShard(message.match(), message.player(), SHARD_COUNT));

  record Message(String match, String player, String id, String text, Long timeMs) {
    Message composeKey() {
      return new Message(
          Normalizer.normalize(match, Normalizer.Form.NFC),
          player == null ? null : Normalizer.normalize(player, Normalizer.Form.NFC),
          id,
          text,
          timeMs);
    }
  }

  private static ParsedBatch parseBody(byte[] body) {
    return ParsedBatch.parseBody(body, LimitsConfig.DEFAULTS, SHARD_COUNT);
  }

  private static List<Message> parseMessages(String body) {
    return listMessages(parseBody(body.getBytes(UTF_8)));
  }

  private static List<Message> listMessages(ParsedBatch batch) {
    List<Message> messages = new ArrayList<>();
    for (byte[] block : batch.getMessageBlocks()) {
      MessageCursor cursor = new MessageCursor(block);
      while (cursor.next()) {
        messages.add(
            new Message(
                cursor.getMatch().toString(),
                cursor.getPlayer().isPresent() ? cursor.getPlayer().toString() : null,
                cursor.getId().isPresent() ? cursor.getId().toString() : null,
                cursor.getText().toString(),
                cursor.getTimeMs() == MessageBlockWriter.NO_TIME ? null : cursor.getTimeMs()));
      }
    }
    return messages;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "@\n@",
        "@\r\n@\r\n",
        "\uFEFF@\n\uFEFF@\n",
        "\n \n\t@ \n\r\n@\n\n",
        "@\n@\n\uFEFF"
      })
  void acceptsFilesAsEditorsSaveThem(String layout) {
    assertThat(parseMessages(layout.replace("@", LINE))).containsExactly(MESSAGE, MESSAGE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'time_ms': 5.0, 'text': 'gol \\u00e9 \\ud83d\\ude00', 'player': 9, 'match': 'm1', 'id': null}",
        "{'match':'m1','player':9.0,'user':{'text':[1]},'text':'gol é 😀','Text':'','time_ms':5}"
      })
  void acceptsEquivalentSpellings(String line) {
    assertThat(parseMessages(line.replace('\'', '"'))).containsExactly(MESSAGE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      {"text":""}                                 | field "match" is required
      {"match":"","text":""}                      | field "match" is required
      {"match":"m","text":null}                   | field "text" is required
      {"match":"m","text":5}                      | field "text" must be a string
      {"match":"m","text":"","id":true}           | field "id" must be a string or a number
      {"match":"m","text":"","time_ms":1.5}       | field "time_ms" must be a 64-bit integer
      {"match":"m","text":"","time_ms":"1"}       | field "time_ms" must be a 64-bit integer
      {"match":"m","text":"","text":""}           | field "text" occurs twice
      {"match":"m","text":"","Player":"p"}        | field "player" must be spelled in lower case
      {"match":"m","text":"\\ud83d"}              | field "text" has an unpaired surrogate
      {"match":"m","text":""}{"match":"m"}        | more than one JSON value
      [{"match":"m","text":""}]                   | expected one JSON object per line
      {"match":"m","text":""},                    | invalid JSON
      {"match":"m","text":""                      | invalid JSON
      {"match":"m","text":"                       | invalid JSON
      {                                           | invalid JSON
      match,text                                  | invalid JSON
      match                                       | invalid JSON: Unrecognized token
      42                                          | expected one JSON object per line
      -1.5                                        | expected one JSON object per line
      {"match":"m","text":""} 5                   | more than one JSON value
      """)
  void namesTheLineAndTheCause(String line, String expected) {
    for (String suffix : List.of("", "\n", "\n\n" + LINE)) {
      assertThatThrownBy(() -> parseMessages(LINE + "\n\n" + line + suffix))
          .isInstanceOf(ApiException.class)
          .hasMessageStartingWith("line 3: " + expected)
          .hasMessageNotContaining("line: ");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"e9", "c080", "e08080", "eda080", "eda0bdedb880", "f4908080", "f09f98", "80"})
  void rejectsInvalidUtf8EvenInAnIgnoredField(String hex) {
    String invalid = new String(HexFormat.of().parseHex(hex), ISO_8859_1);
    byte[] body = ("\n{\"match\":1,\"text\":\"\",\"x\":\"" + invalid + "\"}").getBytes(ISO_8859_1);
    assertThatThrownBy(() -> parseBody(body)).hasMessageStartingWith("line 2: invalid UTF-8");
  }

  @Test
  void countsOnlyLineFeedsAsLineEnds() {
    assertThatThrownBy(() -> parseMessages(LINE + "\r\r\n" + LINE + "\r\r\n{}\r\r\n"))
        .hasMessageStartingWith("line 3: field");
    assertThatThrownBy(() -> parseMessages(LINE + "\r" + LINE))
        .hasMessageStartingWith("line 1: more than one JSON value; end each message with LF");
  }

  @Test
  void namesTheFirstOfSeveralInvalidLines() {
    assertThatThrownBy(() -> parseBody("\n{}\n\"olé\"\n".getBytes(ISO_8859_1)))
        .hasMessageStartingWith("line 2: field");
    assertThatThrownBy(() -> parseMessages("\n{\n" + "x".repeat(70_000)))
        .hasMessageStartingWith("line 2: invalid JSON");
  }

  /** Jackson's hash of a name ignores the order of its four-byte groups after the third. */
  @Test
  void acceptsABodyWhateverFieldNamesEarlierBodiesHad() {
    List<String> groups =
        new ArrayList<>(List.of("aaaa", "bbbb", "cccc", "dddd", "eeee", "ffff", "gggg", "hhhh"));
    Random random = new Random(1);
    for (int index = 0; index < 3000; index++) {
      Collections.shuffle(groups, random);
      String field = "{\"unknown_name" + String.join("", groups) + "\":0,";
      assertThat(parseMessages(LINE.replace("{", field))).containsExactly(MESSAGE);
    }
  }

  @Test
  void namesTheCauseOfAWronglyEncodedBody() {
    assertThatThrownBy(() -> parseBody(LINE.getBytes(UTF_16)))
        .hasMessageContaining("encode the body as UTF-8");
    assertThatThrownBy(() -> parseBody(TestServer.compressGzip(LINE.getBytes(UTF_8))))
        .hasMessageContaining("Content-Encoding: gzip");
  }

  @Test
  void enforcesLineAndIdentifierLimitsInBytes() {
    String longest = "{\"match\":\"mm\",\"text\":\"" + "😀".repeat(16378) + "\"}";
    assertThat(longest.getBytes(UTF_8)).hasSize(65536);
    assertThat(parseMessages(longest + "\n"))
        .extracting(Message::text)
        .containsExactly("😀".repeat(16378));
    assertThat(parseMessages("\uFEFF" + longest + "\r\n" + longest + "\r\n")).hasSize(2);
    assertThatThrownBy(() -> parseMessages(longest + " "))
        .hasMessageContaining("limits.max_line_size")
        .isInstanceOfSatisfying(
            ApiException.class, e -> assertThat(e.getResponse().getStatus()).isEqualTo(413));
    assertThat(parseMessages(LINE.replace("m1", "é".repeat(128)))).hasSize(1);
    assertThatThrownBy(() -> parseMessages(LINE.replace("m1", "é".repeat(129))))
        .hasMessageContaining("limits.max_identifier_size");
  }

  /** Permutations of four-byte groups have equal hashes in Jackson's table of field names. */
  @Test
  void unknownFieldsMayHaveAnyNumberOfSimilarNames() {
    List<String> groups =
        new ArrayList<>(List.of("aaaa", "bbbb", "cccc", "dddd", "eeee", "ffff", "gggg", "hhhh"));
    Random random = new Random(1);
    StringBuilder body = new StringBuilder();
    for (int index = 0; index < 8000; index++) {
      Collections.shuffle(groups, random);
      body.append(
          "{\"match\": \"m1\", \"text\": \"a\", \"common-start%s\": 1}\n"
              .formatted(String.join("", groups)));
    }
    assertThat(parseMessages(body.toString())).hasSize(8000);
  }

  @Test
  void identifierLimitAppliesToTheNormalizedName() {
    assertThatThrownBy(() -> parseMessages(LINE.replace("m1", "\u0958".repeat(50))))
        .hasMessageContainingAll("line 1", "limits.max_identifier_size");
    assertThat(parseMessages(LINE.replace("m1", "e\u0301".repeat(128)))).hasSize(1);
  }

  @Provide
  Arbitrary<List<Message>> generateMessages() {
    Arbitrary<String> text =
        Arbitraries.oneOf(
                Arbitraries.integers().between(0, 0x7F),
                Arbitraries.integers().between(0x80, 0xD7FF),
                Arbitraries.integers().between(0xE000, 0x10FFFF))
            .map(Character::toString)
            .list()
            .ofMaxSize(30)
            .map(characters -> characters.stream().collect(joining()));
    return Combinators.combine(
            Arbitraries.integers().between(0, 12).map(index -> "m" + index),
            text.injectNull(0.3),
            text.injectNull(0.3),
            text,
            Arbitraries.longs().greaterOrEqual(Long.MIN_VALUE + 1).injectNull(0.3))
        .as(Message::new)
        .list()
        .ofMaxSize(40);
  }

  @Property(seed = "11", tries = 200)
  void preservesEveryMessageInShardOrder(
      @ForAll("generateMessages") List<Message> messages, @ForAll boolean asciiOnly)
      throws IOException {
    ObjectWriter writer =
        asciiOnly
            ? Json.MAPPER.writer().with(JsonWriteFeature.ESCAPE_NON_ASCII)
            : Json.MAPPER.writer();
    StringBuilder body = new StringBuilder();
    for (Message message : messages) {
      body.append(writer.writeValueAsString(message)).append('\n');
    }
    ParsedBatch batch = parseBody(body.toString().getBytes(UTF_8));
    List<Message> expected = messages.stream().map(Message::composeKey).toList();
    assertThat(listMessages(batch)).isEqualTo(expected.stream().sorted(SHARD_ORDER).toList());
    assertThat(batch.getMessageCountsByMatch())
        .isEqualTo(expected.stream().collect(toMap(Message::match, message -> 1, Integer::sum)));
  }

  @Property(seed = "12", tries = 20_000)
  void rejectsAMutatedBodyOrAgreesWithDataBinding(@ForAll Random random) {
    byte[] body = (LINE + "\n" + LINE.replace("gol", "\\\"\\u00e9") + "\n").getBytes(UTF_8);
    byte[] syntax = "{}[]\",:\\\n 0n".getBytes(UTF_8);
    for (int count = random.nextInt(3); count >= 0; count--) {
      body[random.nextInt(body.length)] =
          random.nextBoolean() ? syntax[random.nextInt(syntax.length)] : (byte) random.nextInt();
    }
    List<Message> parsed;
    try {
      parsed = listMessages(parseBody(body));
    } catch (ApiException e) {
      assertThat(e.getMessage()).matches("(?s)line [1-5]: .+");
      return;
    }
    String decoded = new String(body, UTF_8);
    assertThat(decoded.getBytes(UTF_8)).isEqualTo(body);
    assertThat(parsed)
        .isEqualTo(
            decoded
                .lines()
                .filter(line -> !line.isBlank())
                .map(line -> Json.decode(line.getBytes(UTF_8), Message.class))
                .sorted(SHARD_ORDER)
                .toList());
  }

  @Test
  void composesTheKeyAndEchoesOtherFieldsUnchanged() {
    String decomposed = Normalizer.normalize("Mbappé 손흥민", Normalizer.Form.NFD);
    assertThat(
            parseMessages(
                "{'match':'@','player':'@','id':'@','text':'@'}"
                    .replace('\'', '"')
                    .replace("@", decomposed)))
        .containsExactly(new Message("Mbappé 손흥민", "Mbappé 손흥민", decomposed, decomposed, null));
  }
}
