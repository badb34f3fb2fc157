package dev.headstart.core.history;

import dev.headstart.core.config.TenantSettings;
import dev.headstart.core.control.ClusterStatus;
import java.io.IOException;

/** A cluster's history, inside a broker or over HTTP. Its methods block. */
public interface HistorySource {
  ClusterStatus readStatus() throws IOException;

  /** Reads the notes with {@code fromMs <= timeMs < toMs}, from position {@code after} or 0 on. */
  NotePage readNotes(long fromMs, long toMs, long after) throws IOException;

  LatencyPage readLatencies(long fromSecond) throws IOException;

  /** Is like {@link #readLatencies(long)}, but may combine the rows of the other matches. */
  default LatencyPage readLatencies(long fromSecond, String match) throws IOException {
    return readLatencies(fromSecond);
  }

  default TenantSettings readTenants() throws IOException {
    return TenantSettings.NONE;
  }
}
