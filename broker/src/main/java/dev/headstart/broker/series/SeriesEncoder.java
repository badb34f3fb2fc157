package dev.headstart.broker.series;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.broker.shard.SeriesPage;
import dev.headstart.core.Json;
import dev.headstart.core.message.SeriesRow;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;

/** Turns the pages of one series response into its text. Not thread-safe. */
final class SeriesEncoder {
  private static final int CHUNK_BYTES = 8 << 10;

  private final SeriesRequest request;
  private final IntervalAggregator aggregator;
  private long lastStartMs = -1;
  private int rowCountOfLastStart;

  SeriesEncoder(SeriesRequest request) {
    this.request = request;
    aggregator =
        new IntervalAggregator(
            request.query(), request.intervalSeconds(), request.includesUnscored());
  }

  long getNextSecond() {
    return aggregator.getNextSecond();
  }

  long getHeldBytes() {
    return aggregator.getHeldBytes();
  }

  /** Returns the rows that {@code page} completes, in chunks of whole rows. */
  List<byte[]> encodePage(SeriesPage page) {
    List<byte[]> chunks = new ArrayList<>();
    ByteArrayOutputStream chunk = new ByteArrayOutputStream();
    for (SeriesRow row : aggregator.addPage(page)) {
      appendRow(row, chunk);
      if (chunk.size() >= CHUNK_BYTES) {
        chunks.add(chunk.toByteArray());
        chunk.reset();
      }
    }
    if (chunk.size() > 0) {
      chunks.add(chunk.toByteArray());
    }
    return chunks;
  }

  private void appendRow(SeriesRow row, ByteArrayOutputStream chunk) {
    rowCountOfLastStart = row.startMs() == lastStartMs ? rowCountOfLastStart + 1 : 1;
    lastStartMs = row.startMs();
    boolean wasSent =
        row.startMs() / 1000 == request.query().fromSecond()
            && rowCountOfLastStart <= request.sentRowCount();
    if (wasSent || row.startMs() / 1000 >= request.endSecond()) {
      return;
    }
    if (request.isEventStream()) {
      chunk.writeBytes(
          ("id: " + lastStartMs + ":" + rowCountOfLastStart + "\ndata: ").getBytes(UTF_8));
    }
    chunk.writeBytes(Json.encode(row));
    chunk.write('\n');
    if (request.isEventStream()) {
      chunk.write('\n');
    }
  }
}
