package dev.headstart.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import org.apache.hc.core5.http.HttpEntity;
import org.apache.hc.core5.http.io.entity.HttpEntityWrapper;

/** A request body that calls a listener after each part that the socket has taken. */
final class ProgressEntity extends HttpEntityWrapper {
  private static final int PART_BYTES = 16 << 10;

  private final Runnable progressListener;

  ProgressEntity(HttpEntity body, Runnable progressListener) {
    super(body);
    this.progressListener = progressListener;
  }

  @Override
  public void writeTo(OutputStream output) throws IOException {
    try (InputStream content = getContent()) {
      byte[] part = new byte[PART_BYTES];
      for (int length = content.read(part); length >= 0; length = content.read(part)) {
        output.write(part, 0, length);
        progressListener.run();
      }
    }
  }
}
