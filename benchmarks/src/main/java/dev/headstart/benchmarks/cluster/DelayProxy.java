package dev.headstart.benchmarks.cluster;

import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/** A loopback TCP proxy that adds a round trip. It models neither TCP's windows nor loss. */
final class DelayProxy implements Closeable {
  private static final int READ_BYTES = 64 << 10;
  private static final int MAX_QUEUED_READS = 1024;

  /** {@code bytes} is empty at the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent") // Reads are never compared.
  private record DelayedRead(long dueNs, byte[] bytes) {}

  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final ServerSocket listener = new ServerSocket(0, 16, InetAddress.getLoopbackAddress());
  private final URI target;
  private final long delayNs;

  DelayProxy(URI target, Duration roundTrip) throws IOException {
    this.target = target;
    delayNs = roundTrip.toNanos() / 2;
    startTask(this::acceptConnections);
  }

  URI getUrl() {
    return URI.create(target.getScheme() + "://127.0.0.1:" + listener.getLocalPort());
  }

  /** A task ends with an exception when its socket closes. */
  private void startTask(Callable<Boolean> task) {
    var unused = threads.submit(task);
  }

  private boolean acceptConnections() throws IOException {
    while (true) {
      Socket client = listener.accept();
      Socket broker = new Socket(target.getHost(), target.getPort());
      forwardBytes(client, broker);
      forwardBytes(broker, client);
    }
  }

  private void forwardBytes(Socket source, Socket destination) throws IOException {
    destination.setTcpNoDelay(true);
    BlockingQueue<DelayedRead> reads = new ArrayBlockingQueue<>(MAX_QUEUED_READS);
    startTask(
        () -> {
          byte[] buffer = new byte[READ_BYTES];
          try {
            for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
              reads.put(
                  new DelayedRead(System.nanoTime() + delayNs, Arrays.copyOf(buffer, length)));
            }
          } finally {
            reads.put(new DelayedRead(0, new byte[0]));
          }
          return true;
        });
    startTask(
        () -> {
          try (destination) {
            for (DelayedRead read = reads.take(); read.bytes().length > 0; read = reads.take()) {
              TimeUnit.NANOSECONDS.sleep(read.dueNs() - System.nanoTime());
              destination.getOutputStream().write(read.bytes());
            }
          }
          return true;
        });
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdownNow();
  }
}
