package dev.headstart.broker.dispatch;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The texts that are reported as errors without reaching a worker. Bounded in size and time. */
final class Quarantine {
  private static final int MAX_TEXTS = 1024;

  /** After this time a text is tried again, in case the scorer has been corrected. */
  static final long DURATION_MS = TimeUnit.HOURS.toMillis(6);

  private final Map<String, Long> expiryMsByText = new LinkedHashMap<>();

  void addText(String text, long nowMs) {
    expiryMsByText.putIfAbsent(text, nowMs + DURATION_MS);
    evictTexts(nowMs);
  }

  boolean containsText(String text) {
    return expiryMsByText.containsKey(text);
  }

  Set<String> getTexts() {
    return expiryMsByText.keySet();
  }

  void evictTexts(long nowMs) {
    Iterator<Long> expiries = expiryMsByText.values().iterator();
    while (expiries.hasNext() && (expiries.next() <= nowMs || expiryMsByText.size() > MAX_TEXTS)) {
      expiries.remove();
    }
  }
}
