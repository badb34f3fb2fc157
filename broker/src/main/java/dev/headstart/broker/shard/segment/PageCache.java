package dev.headstart.broker.shard.segment;

import dev.headstart.core.record.SegmentRecord;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The most recently read pages of one log, so that small sequential reads share one. Thread-safe.
 */
final class PageCache {
  private static final int MAX_PAGES = 4;

  private final Path directory;
  private final Map<Page, List<SegmentRecord>> recordsByPage =
      new LinkedHashMap<>(2 * MAX_PAGES, 1, true);

  PageCache(Path directory) {
    this.directory = directory;
  }

  List<SegmentRecord> getRecords(Page page) throws DamagedFileException {
    synchronized (this) {
      List<SegmentRecord> cached = recordsByPage.get(page);
      if (cached != null) {
        return cached;
      }
    }
    List<SegmentRecord> records = page.readRecords(directory);
    synchronized (this) {
      recordsByPage.put(page, records);
      if (recordsByPage.size() > MAX_PAGES) {
        recordsByPage.remove(recordsByPage.keySet().iterator().next());
      }
    }
    return records;
  }
}
