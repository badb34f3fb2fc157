package dev.headstart.broker.ingress;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.headstart.broker.http.ApiException;
import dev.headstart.core.codec.ByteSearch;
import dev.headstart.core.config.LimitsConfig;
import dev.headstart.core.message.JsonLineScanner;
import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageBlockWriter;
import dev.headstart.core.message.MessageFields;
import dev.headstart.core.message.Tags;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The one-pass scanner must give what the full parser alone gives. */
class JsonLinesBodyTest {
  private static final String[] NAMES = {
    "player",
    "id",
    "lang",
    "time_ms",
    "other",
    "other",
    "Player",
    "id ",
    "te\\u0078t",
    "",
    "match",
    "tags",
    "tags",
    "tags",
    "Tags"
  };
  private static final String[] SCALARS = {
    "null",
    "true",
    "false",
    "0",
    "-0",
    "7",
    "-12",
    "07",
    "1.0",
    "1e3",
    "999999999999999999",
    "9223372036854775808",
    "-",
    "{}",
    "[1]"
  };
  private static final String[] PIECES = {
    "goal",
    "a long piece of text",
    "é",
    "e\u0301",
    "😀",
    "\\n",
    "\\\"",
    "\\\\",
    "\\/",
    "\\b\\f\\r\\t",
    "\\u00E9",
    "\\u0000",
    "\\u4e2d",
    "\\ud83d\\ude00",
    "\u007f"
  };
  private static final String[] BAD_PIECES = {
    "\\ud83d", "\\ude00", "\\x", "\\u12", "\t", "x".repeat(257)
  };
  private static final String[] SPACES = {"", "", "", " ", "\t", "\r"};
  private static final byte[] SYNTAX = "{}\":,\\\n\r\0 un-0".getBytes(UTF_8);

  private static String select(String[] choices, Random random) {
    return choices[random.nextInt(choices.length)];
  }

  private static String createString(Random random) {
    StringBuilder string = new StringBuilder("\"");
    for (int count = random.nextInt(20) == 0 ? 0 : 1 + random.nextInt(3); count > 0; count--) {
      string.append(select(random.nextInt(60) == 0 ? BAD_PIECES : PIECES, random));
    }
    return string + "\"";
  }

  private static String createTags(Random random) {
    List<String> members = new ArrayList<>();
    for (int count = random.nextInt(random.nextInt(8) == 0 ? 11 : 3); count > 0; count--) {
      String value = random.nextInt(20) == 0 ? select(SCALARS, random) : createString(random);
      members.add(String.join(select(SPACES, random), "", createString(random), ":", value, ""));
    }
    return "{" + select(SPACES, random) + String.join(",", members) + "}";
  }

  private static String createLine(Random random) {
    if (random.nextInt(8) == 0) {
      return select(SPACES, random);
    }
    List<String> names = new ArrayList<>(List.of("match", "text"));
    random.ints(random.nextInt(3), 0, NAMES.length).forEach(index -> names.add(NAMES[index]));
    Collections.shuffle(names, random);
    List<String> members = new ArrayList<>();
    for (String name : names) {
      boolean isScalar = random.nextInt(name.equals("time_ms") ? 2 : 8) == 0;
      String value =
          isScalar
              ? select(SCALARS, random)
              : name.equalsIgnoreCase("tags") ? createTags(random) : createString(random);
      members.add(String.join(select(SPACES, random), "", '"' + name + '"', ":", value, ""));
    }
    return select(SPACES, random) + "{" + String.join(",", members) + "}" + select(SPACES, random);
  }

  private static String describeMessage(MessageFields fields, int lineNumber) {
    MessageBlockWriter block = new MessageBlockWriter(0);
    block.append(fields);
    return lineNumber + " " + HexFormat.of().formatHex(block.toByteArray());
  }

  @Property(seed = "1", tries = 20_000)
  void givesTheMessagesAndErrorsOfTheFullParser(@ForAll Random random) throws IOException {
    assertParsersAgree(
        Stream.generate(() -> createLine(random) + "\n").limit(2 + random.nextInt(4)), random);
  }

  /** The scanner caches tags only after some lines. */
  @Property(seed = "2", tries = 3000)
  void givesTheSameForRepeatedTags(@ForAll Random random) throws IOException {
    String[] objects =
        Stream.generate(() -> createTags(random).replace("goal", "}"))
            .limit(3)
            .toArray(String[]::new);
    String format = "{\"match\":\"m\",\"tags\":%s,\"text\":\"t\"}\n";
    assertParsersAgree(
        Stream.concat(
            Stream.of("\n".repeat(40)),
            Stream.generate(() -> format.formatted(select(objects, random))).limit(10)),
        random);
  }

  private static void assertParsersAgree(Stream<String> lines, Random random) throws IOException {
    byte[] body = lines.collect(Collectors.joining()).getBytes(UTF_8);
    if (random.nextInt(3) == 0) {
      body[random.nextInt(body.length)] =
          random.nextBoolean() ? (byte) random.nextInt() : SYNTAX[random.nextInt(SYNTAX.length)];
    } else if (random.nextInt(4) == 0) {
      body = Arrays.copyOf(body, body.length - 1 - random.nextInt(Math.min(20, body.length)));
    }
    List<String> expected = new ArrayList<>();
    List<String> expectedErrors = new ArrayList<>();
    MessageFields fields = new MessageFields();
    // A parser for each line shows that no line changes the result of another.
    for (int start = 0, lineNumber = 1; start < body.length; lineNumber++) {
      int end = Math.min(body.length, ByteSearch.findNewline(body, start, body.length) + 1);
      byte[] line = Arrays.copyOfRange(body, start, end);
      try (MessageReader reader =
          new MessageReader(line, lineNumber, LimitsConfig.DEFAULTS, KeyRules.CURRENT)) {
        while (reader.readMessage(fields)) {
          expected.add(describeMessage(fields, reader.getLineNumber()));
        }
      } catch (InvalidLineException e) {
        expectedErrors.add(describeError(e));
      }
      start = end;
    }

    List<String> actual = new ArrayList<>();
    JsonLinesBody source = new JsonLinesBody(body, LimitsConfig.DEFAULTS, true);
    source.readMessages(
        KeyRules.CURRENT,
        (message, lineNumber) -> actual.add(describeMessage(message, lineNumber)));

    assertThat(source.getSkippedLines().stream().map(JsonLinesBodyTest::describeError))
        .as(new String(body, UTF_8))
        .containsExactlyElementsOf(expectedErrors);
    assertThat(actual).as(new String(body, UTF_8)).isEqualTo(expected);

    JsonLinesBody strictSource = new JsonLinesBody(body, LimitsConfig.DEFAULTS, false);
    Throwable failure =
        catchThrowable(() -> strictSource.readMessages(KeyRules.CURRENT, (message, line) -> {}));
    if (expectedErrors.isEmpty()) {
      assertThat(failure).isNull();
    } else {
      assertThat(failure)
          .isInstanceOf(ApiException.class)
          .hasMessageStartingWith("line " + expectedErrors.get(0));
    }
  }

  /** Some of Jackson's errors have a location, which is relative to the bytes that it was given. */
  private static String describeError(InvalidLineException error) {
    return error.getLineNumber()
        + ": "
        + String.valueOf(error.getMessage()).replaceAll("\\[Source.*", "");
  }

  private static Map<String, String> parseTags(String members) {
    List<Map<String, String>> tags = new ArrayList<>();
    byte[] body =
        ("{\"match\":\"m\",\"text\":\"t\"," + members + "}").replace('\'', '"').getBytes(UTF_8);
    new JsonLinesBody(body, LimitsConfig.DEFAULTS, false)
        .readMessages(KeyRules.CURRENT, (message, line) -> tags.add(Tags.decodeMap(message.tags)));
    return tags.get(0);
  }

  @Test
  void keepsTagsInOrderAndOmitsNullValues() {
    assertThat(parseTags("'tags':{'z':'','none':null,'a':'\\u00e9'}"))
        .containsExactly(Map.entry("z", ""), Map.entry("a", "é"));
    assertThat(parseTags("'tags':{'1':'','2':'','3':'','4':'','5':'','6':'','7':'','8':''}"))
        .hasSize(8);
    assertThat(parseTags("'tags':{},'TAGS':['shipper']")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"[]", "['beats_input_codec_plain_applied']", "[{'name':'goal'},[1]]"})
  void ignoresAnArrayNamedTags(String array) {
    assertThat(parseTags("'tags':" + array + ",'player':'p9'")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          'tags':'team=home'        | field "tags" must be an object of strings
          'tags':{'a':1}            | field "tags.a" must be a string, found a number
          'tags':{'a':{}}           | field "tags.a" must be a string, found an object
          'tags':{'a':'b','a':'c'}  | field "tags.a" occurs twice
          'tags':{'':'b'}           | field "tags" has a name of 0 bytes
          'tags':{'LONG_NAME':'b'}  | field "tags" has a name of 65 bytes
          'tags':{'a':'LONG_VALUE'} | field "tags.a" exceeds limits.max_identifier_size
          'Tags':{'a':'b'}          | field "tags" must be spelled in lower case
          'tags':{'1':'','2':'','3':'','4':'','5':'','6':'','7':'','8':'','9':''} | field "tags" has more than 8 tags
          """)
  void refusesInvalidTags(String members, String expected) {
    String expanded =
        members.replace("LONG_NAME", "n".repeat(65)).replace("LONG_VALUE", "v".repeat(257));
    assertThatThrownBy(() -> parseTags(expanded)).hasMessageContaining("line 1: " + expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"match\":\"m1\",\"player\":9,\"text\":\"é\\n\\ud83d\\ude00\",\"id\":null,\"time_ms\":-5}",
        "{\"match\":\"m\",\"text\":\"\",\"tags\":{\"team\":\"home\", \"é\" : \"\\n\"},\"TAGS\":\"x\"}",
        " {\"text\": \"\", \"match\": \"m1\", \"lang\": \"pt\", \"userId\": 7, \"bot\": false}\r"
      })
  void scansUsualLinesWithoutTheFullParser(String line) {
    byte[] body = line.getBytes(UTF_8);

    assertThat(new JsonLineScanner(body, 0, body.length, 1000).scanLine(new MessageFields()))
        .isEqualTo(JsonLineScanner.LineKind.MESSAGE);
  }
}
