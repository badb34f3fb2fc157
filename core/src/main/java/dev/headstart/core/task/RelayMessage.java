package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.io.CorruptDataException;

/**
 * One line between an agent and a worker on another machine. Neither listens on a port, so the
 * brokers forward it. Sending any message registers {@code sender} on that connection.
 */
public record RelayMessage(String sender, String recipient, String line) {
  public byte[] encode() {
    return String.join("\n", sender, recipient, line).getBytes(UTF_8);
  }

  public static RelayMessage decode(byte[] payload) {
    String[] fields = new String(payload, UTF_8).split("\n", 3);
    if (fields.length != 3) {
      throw new CorruptDataException("relay message has " + fields.length + " fields, expected 3");
    }
    return new RelayMessage(fields[0], fields[1], fields[2]);
  }
}
