package dev.headstart.broker.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** A loopback socket for requests that an HTTP client would not send. */
public final class RawConnection implements AutoCloseable {
  private final Socket socket;

  RawConnection(int port) throws IOException {
    socket = new Socket(InetAddress.getLoopbackAddress(), port);
    socket.setSoTimeout(30_000);
  }

  public void sendText(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(UTF_8));
  }

  /** Reads up to and including {@code terminator}. */
  public String readUntil(String terminator) throws IOException {
    ByteArrayOutputStream received = new ByteArrayOutputStream();
    while (!received.toString(UTF_8).endsWith(terminator)) {
      int next = socket.getInputStream().read();
      if (next < 0) {
        throw new EOFException("connection closed after: " + received.toString(UTF_8));
      }
      received.write(next);
    }
    return received.toString(UTF_8);
  }

  public String readJsonResponse() throws IOException {
    return readUntil("}\n");
  }

  public String readUntilClosed() throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
