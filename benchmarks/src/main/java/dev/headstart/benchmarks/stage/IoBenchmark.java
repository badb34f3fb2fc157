package dev.headstart.benchmarks.stage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.headstart.benchmarks.ScratchDirectory;
import dev.headstart.core.io.ResourceStack;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.TearDown;

/** What the kernel and the disk alone charge for the bytes of replication, fsync and dispatch. */
@State(Scope.Thread)
@SuppressWarnings("NullAway.Init") // JMH calls openChannels first.
public class IoBenchmark {
  /** The batches in 10 ms at 600,000 messages per second. */
  private static final int BATCHES_PER_SYNC = 6;

  /** 50 ms of work for the reference worker. */
  private static final int MESSAGES_PER_TASK = 50;

  private final ResourceStack resources = new ResourceStack();
  private final ByteBuffer received = ByteBuffer.allocateDirect(1 << 20);
  private FileChannel file;
  private SocketChannel client;
  private SocketChannel server;
  private int appendedCount;

  @Setup
  public void openChannels() throws IOException {
    ScratchDirectory directory = resources.add(ScratchDirectory.create());
    file = resources.add(FileChannel.open(directory.path().resolve("log"), CREATE, WRITE));
    try (ServerSocketChannel listener = ServerSocketChannel.open()) {
      listener.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
      client = resources.add(SocketChannel.open(listener.getLocalAddress()));
      server = resources.add(listener.accept());
    }
    for (SocketChannel channel : new SocketChannel[] {client, server}) {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }
  }

  @TearDown
  public void closeChannels() {
    resources.close();
  }

  /** Wall time, most of which is spent waiting for the disk. */
  @Benchmark
  public void appendAndSyncFile(SampleBatches batches) throws IOException {
    for (byte[] block : batches.getNextBatch().compressedBlocks()) {
      file.write(ByteBuffer.wrap(block));
    }
    if (++appendedCount % BATCHES_PER_SYNC == 0) {
      file.force(false);
    }
  }

  /** One network hop of a batch: the sender's and the receiver's work. */
  @Benchmark
  public void transferBatch(SampleBatches batches) throws IOException {
    for (byte[] block : batches.getNextBatch().compressedBlocks()) {
      transferBytes(ByteBuffer.wrap(block), client, server);
    }
  }

  /** Tasks out and scores back: the broker's and the workers' work. */
  @Benchmark
  public void exchangeTasks(SampleBatches batches) throws IOException {
    SampleBatches.Batch batch = batches.getNextBatch();
    int taskCount = SampleBatches.MESSAGE_COUNT / MESSAGES_PER_TASK;
    int taskBytes = batch.blocks().stream().mapToInt(block -> block.length).sum() / taskCount;
    for (int task = 0; task < taskCount; task++) {
      transferBytes(ByteBuffer.wrap(batch.body(), 0, taskBytes), server, client);
      transferBytes(
          ByteBuffer.wrap(batch.body(), 0, MESSAGES_PER_TASK * Float.BYTES), client, server);
    }
  }

  private void transferBytes(ByteBuffer bytes, SocketChannel sender, SocketChannel receiver)
      throws IOException {
    int remainingCount = bytes.remaining();
    while (remainingCount > 0) {
      sender.write(bytes);
      remainingCount -= receiver.read(received.clear());
    }
  }
}
