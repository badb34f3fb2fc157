package dev.headstart.cli.backup;

import dev.headstart.cli.common.ProgressLine;
import java.util.List;
import java.util.Locale;

/** Shows the progress of one phase. Thread-safe. */
final class TransferProgress implements AutoCloseable {
  private static final double MEGABYTE = 1e6;

  private final ProgressLine line = new ProgressLine();
  private final String phase;
  private final long totalBytes;
  private long doneBytes;

  TransferProgress(String phase, List<BackupDirectory.GroupFile> files) {
    this.phase = phase;
    totalBytes = sumBytes(files);
  }

  static long sumBytes(List<BackupDirectory.GroupFile> files) {
    return files.stream().mapToLong(entry -> entry.file().lengthBytes()).sum();
  }

  static String formatBytes(long bytes) {
    return bytes < MEGABYTE
        ? String.format(Locale.ROOT, "%.1f kB", bytes / 1e3)
        : String.format(Locale.ROOT, "%,.1f MB", bytes / MEGABYTE);
  }

  /** {@code byteCount} is negative if bytes must be transferred again. */
  synchronized void addBytes(long byteCount) {
    doneBytes += byteCount;
    line.printIfDue(this::formatLine);
  }

  @Override
  public synchronized void close() {
    if (totalBytes > 0) {
      line.printText(formatLine());
      line.endLine();
    }
  }

  private String formatLine() {
    double bytesPerSecond = line.computeRate(doneBytes);
    return String.format(
        Locale.ROOT,
        "%s: %d%%, %s of %s, %s/s%s",
        phase,
        100 * doneBytes / Math.max(1, totalBytes),
        formatBytes(doneBytes),
        formatBytes(totalBytes),
        formatBytes((long) bytesPerSecond),
        doneBytes > 0 && doneBytes < totalBytes
            ? ", " + (long) Math.ceil((totalBytes - doneBytes) / bytesPerSecond) + " s left"
            : "");
  }
}
