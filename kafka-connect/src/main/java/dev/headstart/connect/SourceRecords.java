package dev.headstart.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.Map;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.source.SourceRecord;
import org.jspecify.annotations.Nullable;

/** Creates Kafka records whose key and value are JSON bytes, with the HTTP API's field names. */
final class SourceRecords {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .defaultPropertyInclusion(
              JsonInclude.Value.construct(
                  JsonInclude.Include.NON_NULL, JsonInclude.Include.NON_NULL))
          .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
          .build();

  /** Kafka keeps the records of one key in one partition, and so in order. */
  record RecordKey(String match, @Nullable String player, @Nullable String tag) {
    RecordKey(String match, @Nullable String player) {
      this(match, player, null);
    }
  }

  private SourceRecords() {}

  static SourceRecord createRecord(
      Map<String, ?> sourcePartition,
      Map<String, ?> sourceOffset,
      String topic,
      RecordKey key,
      Object value)
      throws JsonProcessingException {
    return new SourceRecord(
        sourcePartition,
        sourceOffset,
        topic,
        Schema.BYTES_SCHEMA,
        MAPPER.writeValueAsBytes(key),
        Schema.BYTES_SCHEMA,
        MAPPER.writeValueAsBytes(value));
  }

  /** Creates a record for an aborted transaction, of which Connect stores only the offset. */
  static SourceRecord createOffsetRecord(
      Map<String, ?> sourcePartition, Map<String, ?> sourceOffset, String topic) {
    return new SourceRecord(
        sourcePartition,
        sourceOffset,
        topic,
        Schema.BYTES_SCHEMA,
        "{\"match\":\"\"}".getBytes(UTF_8),
        Schema.BYTES_SCHEMA,
        "{}".getBytes(UTF_8));
  }

  static SourceRecord copyWithOffset(
      SourceRecord record, Map<String, ?> sourcePartition, Map<String, ?> sourceOffset) {
    return new SourceRecord(
        sourcePartition,
        sourceOffset,
        record.topic(),
        record.kafkaPartition(),
        record.keySchema(),
        record.key(),
        record.valueSchema(),
        record.value(),
        record.timestamp(),
        record.headers());
  }

  /** Returns a record that {@link AuditedOutput} does not write, but whose offset it stores. */
  static SourceRecord toProgressRecord(SourceRecord record) {
    return record.newRecord(
        record.topic(), null, null, null, record.valueSchema(), new byte[0], null);
  }

  static boolean isProgressRecord(SourceRecord record) {
    return record.value() instanceof byte[] value && value.length == 0;
  }
}
