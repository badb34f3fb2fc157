package dev.headstart.connect;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Copies an event token by token, because a number's text is an identifier. */
final class EventBody {
  private static final JsonFactory GENERATORS = new JsonFactory();
  private static final String ID = "id";
  private static final String TIME_MS = "time_ms";

  private EventBody() {}

  /**
   * Returns {@code json} with {@code id} and {@code timeMs} for the fields that are absent or null.
   *
   * @throws IOException unless {@code json} is one JSON object
   */
  static byte[] addMissingFields(byte[] json, String id, @Nullable Long timeMs) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    try (JsonParser parser = BatchBody.createParser(json);
        JsonGenerator generator = GENERATORS.createGenerator(body)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new JsonParseException(parser, "expected a JSON object");
      }
      generator.writeStartObject();
      Set<String> missingFields = new HashSet<>(Set.of(ID, TIME_MS));
      for (String field = parser.nextFieldName(); field != null; field = parser.nextFieldName()) {
        if (parser.nextToken() != JsonToken.VALUE_NULL || !missingFields.contains(field)) {
          missingFields.remove(field);
          generator.writeFieldName(field);
          copyValue(parser, generator);
        }
      }
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "expected nothing after the JSON object");
      }
      if (missingFields.contains(ID)) {
        generator.writeStringField(ID, id);
      }
      if (missingFields.contains(TIME_MS) && timeMs != null) {
        generator.writeNumberField(TIME_MS, timeMs);
      }
      generator.writeEndObject();
    }
    return body.toByteArray();
  }

  private static void copyValue(JsonParser parser, JsonGenerator generator) throws IOException {
    if (parser.currentToken().isNumeric()) {
      generator.writeNumber(parser.getText());
    } else {
      generator.copyCurrentStructure(parser);
    }
  }
}
