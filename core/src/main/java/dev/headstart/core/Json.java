package dev.headstart.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.cfg.EnumFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.regex.Pattern;

/**
 * The JSON mapping of records: components only, snake_case names, lower-case enums, no nulls.
 * Unknown properties are ignored, so a newer node can add fields during a rolling upgrade.
 */
public final class Json {
  public static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .visibility(PropertyAccessor.GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.IS_GETTER, Visibility.NONE)
          .visibility(PropertyAccessor.FIELD, Visibility.ANY)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .enable(EnumFeature.WRITE_ENUMS_TO_LOWERCASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.READ_UNKNOWN_ENUM_VALUES_USING_DEFAULT_VALUE)
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  /** Clients' strings occur as field names, whose collisions would overflow a shared table. */
  private static final ObjectReader READER =
      MAPPER
          .reader()
          .with(
              JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build());

  /** An escaped backslash, or an escaped surrogate, whose digits are group 1. */
  private static final Pattern ESCAPE = Pattern.compile("\\\\(?:\\\\|u(D[89A-F][0-9A-F]{2}))");

  private Json() {}

  /** Names the kind of value that {@code token} starts, for an error message. */
  public static String describeToken(JsonToken token) {
    return switch (token) {
      case START_ARRAY -> "an array";
      case START_OBJECT -> "an object";
      case VALUE_STRING -> "a string";
      case VALUE_NUMBER_INT, VALUE_NUMBER_FLOAT -> "a number";
      default -> token.asString();
    };
  }

  public static byte[] encode(Object value) {
    try {
      return MAPPER.writeValueAsBytes(value);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot encode " + value.getClass().getName() + " as JSON", e);
    }
  }

  /** Decodes {@code json}, or throws {@link UncheckedIOException} if it is not a {@code type}. */
  public static <T> T decode(byte[] json, Class<T> type) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(json)).toString();
      T value = READER.readValue(unescapeSurrogates(text), type);
      if (value == null) {
        throw new IOException("the document is null");
      }
      return value;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "invalid JSON for " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /** Jackson writes an unpaired surrogate in a field name as an escape, but reads it only raw. */
  private static String unescapeSurrogates(String json) {
    return ESCAPE
        .matcher(json)
        .replaceAll(
            escape ->
                escape.group(1) == null
                    ? "$0"
                    : String.valueOf((char) Integer.parseInt(escape.group(1), 16)));
  }
}
