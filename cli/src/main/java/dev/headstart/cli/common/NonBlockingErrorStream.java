package dev.headstart.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.WriterThread;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Arrays;

/** Drops log output while its destination is blocked, so that logging stops no thread. */
final class NonBlockingErrorStream extends OutputStream {
  static final int MAX_QUEUED_WRITES = 4096;
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(20);
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(1);

  private final WriterThread writer = new WriterThread("log", WRITE_TIMEOUT, MAX_QUEUED_WRITES);
  private final OutputStream destination;
  private long droppedBytes;

  NonBlockingErrorStream(OutputStream destination) {
    this.destination = destination;
  }

  /** Replaces {@link System#err}, which receives the log and uncaught exceptions. */
  static void install() {
    NonBlockingErrorStream stream = new NonBlockingErrorStream(System.err);
    System.setErr(new PrintStream(stream, /* autoFlush= */ false, UTF_8));
    NodeLifecycle.closeOnExit(stream);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public synchronized void write(byte[] bytes, int offset, int length) throws IOException {
    byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
    long gapBytes = droppedBytes;
    WriterThread.Outcome outcome =
        writer.submitWrite(
            () -> {
              if (gapBytes > 0) {
                destination.write(
                    "%nDropped %d bytes of the log while standard error was blocked%n"
                        .formatted(gapBytes)
                        .getBytes(UTF_8));
              }
              destination.write(copy);
              destination.flush();
            });
    droppedBytes = outcome == WriterThread.Outcome.DROPPED ? gapBytes + length : 0;
  }

  /** Waits briefly for the queued output. Other shutdown hooks can still write afterwards. */
  @Override
  public void close() throws IOException {
    writer.awaitWrites(EXIT_TIMEOUT);
  }
}
