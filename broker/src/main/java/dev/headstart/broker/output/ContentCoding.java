package dev.headstart.broker.output;

import com.github.luben.zstd.ZstdOutputStreamNoFinalizer;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Locale;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;

/** The compression of a scores response, in order of preference. */
public enum ContentCoding {
  ZSTD,
  GZIP,
  IDENTITY;

  private static final int GZIP_BUFFER_BYTES = 64 << 10;

  String getHeaderValue() {
    return name().toLowerCase(Locale.ROOT);
  }

  /**
   * Returns a stream at the fastest level, in which every flush reaches the consumer. With {@code
   * sharesLines}, it will mostly be given {@link EncodedLines}.
   */
  OutputStream wrapStream(OutputStream output, boolean sharesLines) throws IOException {
    return switch (this) {
      case ZSTD ->
          sharesLines ? new SplicedZstdStream(output) : new ZstdOutputStreamNoFinalizer(output, 1);
      case GZIP -> new FastGzipStream(output);
      case IDENTITY -> output;
    };
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, GZIP_BUFFER_BYTES, /* syncFlush= */ true);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
