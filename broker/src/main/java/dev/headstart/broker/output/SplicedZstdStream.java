package dev.headstart.broker.output;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * Writes one Zstandard frame whose blocks other streams can share. Concatenated frames would be
 * simpler, but several HTTP clients stop after the first (journal/striped-and-filtered-reads.md).
 *
 * <p>With worker threads and without overlap, the library compresses what precedes each flush
 * without reference to earlier blocks, so those blocks are valid at any point of any frame.
 */
final class SplicedZstdStream extends OutputStream {
  private static final int WINDOW_LOG = 19;
  private static final int NO_OVERLAP = 1;

  /** RFC 8878: the magic number, a descriptor without options, and the window's size. */
  private static final byte[] FRAME_HEADER = {
    0x28, (byte) 0xb5, 0x2f, (byte) 0xfd, 0, (WINDOW_LOG - 10) << 3
  };

  private static final byte[] EMPTY_LAST_BLOCK = {1, 0, 0};

  /** Idle compressors, of which there are at most as many as threads that write streams. */
  private static final Deque<Compressor> COMPRESSORS = new ConcurrentLinkedDeque<>();

  private static final class Compressor {
    private final ByteArrayOutputStream blocks = new ByteArrayOutputStream();
    private final ZstdOutputStreamNoFinalizer stream;

    Compressor() throws IOException {
      stream =
          new ZstdOutputStreamNoFinalizer(blocks, 1)
              .setWindowLog(WINDOW_LOG)
              .setWorkers(1)
              .setOverlapLog(NO_OVERLAP);
      // A frame's first block follows the header, and may rely on its position.
      var unused = compress(new byte[1], 0, 1);
    }

    byte[] compress(byte[] bytes, int offset, int length) throws IOException {
      blocks.reset();
      stream.write(bytes, offset, length);
      stream.flush();
      return blocks.toByteArray();
    }
  }

  private final OutputStream output;

  SplicedZstdStream(OutputStream output) throws IOException {
    this.output = output;
    output.write(FRAME_HEADER);
  }

  /** Returns blocks for {@link #writeBlocks}. Thread-safe. */
  static byte[] compressBlocks(byte[] bytes, int offset, int length) throws IOException {
    Compressor compressor = COMPRESSORS.poll();
    compressor = compressor != null ? compressor : new Compressor();
    byte[] blocks = compressor.compress(bytes, offset, length);
    COMPRESSORS.push(compressor);
    return blocks;
  }

  void writeBlocks(byte[] blocks) throws IOException {
    output.write(blocks);
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    writeBlocks(compressBlocks(bytes, offset, length));
  }

  @Override
  public void flush() throws IOException {
    output.flush();
  }

  @Override
  public void close() throws IOException {
    try (output) {
      output.write(EMPTY_LAST_BLOCK);
    }
  }
}
