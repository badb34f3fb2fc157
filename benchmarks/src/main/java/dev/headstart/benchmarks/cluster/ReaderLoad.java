package dev.headstart.benchmarks.cluster;

import com.github.luben.zstd.ZstdInputStream;
import dev.headstart.client.HeadstartClient;
import dev.headstart.core.codec.ByteSearch;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URLConnection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** JSON Lines readers, spread over the brokers, that only count their records. */
final class ReaderLoad implements AutoCloseable {
  /** Filtered readers start on the plateau, when there is history to read. */
  private static final long CATCH_UP_DELAY_MS = 10_000;

  private static final long SAMPLE_INTERVAL_MS = 100;

  private final HeadstartClient client;
  private final boolean usesZstd;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final List<AtomicLong> fullReaderCounts = new CopyOnWriteArrayList<>();
  private final AtomicLong maxLagMs = new AtomicLong();
  private final AtomicLong filteredRecordCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();

  private interface ReaderTask {
    void run() throws IOException, InterruptedException;
  }

  ReaderLoad(HeadstartClient client, boolean usesZstd) {
    this.usesZstd = usesZstd;
    this.client = client;
  }

  void startReaders(int fullReaderCount, int filteredReaderCount) {
    List<URI> urls = client.listBrokerUrls();
    for (int index = 0; index < fullReaderCount; index++) {
      URI url = urls.get(index % urls.size()).resolve("/v1/scores");
      AtomicLong recordCount = new AtomicLong();
      fullReaderCounts.add(recordCount);
      startTask(() -> countRecords(url, usesZstd, recordCount));
    }
    for (int index = 0; index < filteredReaderCount; index++) {
      URI url = urls.get(index % urls.size()).resolve("/v1/scores?match=m2&follow=false");
      startTask(
          () -> {
            Thread.sleep(CATCH_UP_DELAY_MS);
            while (!executor.isShutdown()) {
              countRecords(url, false, filteredRecordCount);
            }
          });
    }
    startTask(this::sampleLag);
  }

  /** Follows the matches from m1000 downwards. */
  void startFollowers(int readerCount) {
    List<URI> urls = client.listBrokerUrls();
    for (int index = 0; index < readerCount; index++) {
      URI url = urls.get(index % urls.size()).resolve("/v1/scores?match=m" + (1000 - index));
      startTask(() -> countRecords(url, false, filteredRecordCount));
    }
  }

  String formatFigures() {
    return "full_reader_max_lag_ms="
        + maxLagMs
        + " filtered_records="
        + filteredRecordCount
        + " failed_readers="
        + failureCount;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void startTask(ReaderTask task) {
    executor.execute(
        () -> {
          try {
            task.run();
          } catch (IOException | InterruptedException e) {
            failureCount.incrementAndGet();
          }
        });
  }

  private void countRecords(URI url, boolean isCompressed, AtomicLong recordCount)
      throws IOException {
    byte[] buffer = new byte[64 << 10];
    URLConnection connection = url.toURL().openConnection();
    connection.setRequestProperty("Accept-Encoding", isCompressed ? "zstd" : "identity");
    try (InputStream raw = connection.getInputStream();
        InputStream body = isCompressed ? new ZstdInputStream(raw) : raw) {
      byte previous = 0;
      for (int length = body.read(buffer);
          length > 0 && !executor.isShutdown();
          length = body.read(buffer)) {
        int lineCount = 0;
        for (int index = ByteSearch.findNewline(buffer, 0, length);
            index < length;
            index = ByteSearch.findNewline(buffer, index + 1, length)) {
          lineCount += (index == 0 ? previous : buffer[index - 1]) == '}' ? 1 : 0;
        }
        previous = buffer[length - 1];
        recordCount.addAndGet(lineCount);
      }
    }
  }

  /** A reader's lag is the time since the shards first had more records than it has read. */
  private void sampleLag() throws IOException, InterruptedException {
    NavigableMap<Long, Long> timeNsByScoredCount = new TreeMap<>();
    while (true) {
      long scoredCount =
          client.fetchEndOffsets().values().stream().mapToLong(offset -> offset).sum();
      long nowNs = System.nanoTime();
      timeNsByScoredCount.putIfAbsent(scoredCount, nowNs);
      for (AtomicLong recordCount : fullReaderCounts) {
        Map.Entry<Long, Long> sample = timeNsByScoredCount.higherEntry(recordCount.get());
        if (sample != null) {
          maxLagMs.accumulateAndGet(
              TimeUnit.NANOSECONDS.toMillis(nowNs - sample.getValue()), Math::max);
        }
      }
      Thread.sleep(SAMPLE_INTERVAL_MS);
    }
  }
}
