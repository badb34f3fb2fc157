package dev.headstart.system.series;

import dev.headstart.system.ExternalPrograms;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;

/** The configuration in examples/nginx, with a test's ports. */
public final class ExampleCache {
  private ExampleCache() {}

  /** The brokers have consecutive ports. */
  public static String readConfiguration(int cachePort, int firstBrokerPort) throws IOException {
    ExternalPrograms.requireInstalled("nginx");
    String text = Files.readString(Path.of("..", "examples", "nginx", "nginx.conf"));
    // The workers of a root master would run as nobody, who cannot enter a temporary directory.
    return (System.getProperty("user.name").equals("root") ? "user root;\n" : "")
        + replacePorts(
            text,
            Map.of(
                8080,
                cachePort,
                7400,
                firstBrokerPort,
                7401,
                firstBrokerPort + 1,
                7402,
                firstBrokerPort + 2));
  }

  /** Replaces each number in {@code text} that is a key of {@code newPorts}. */
  public static String replacePorts(String text, Map<Integer, Integer> newPorts) {
    return Pattern.compile("\\b\\d{4}\\b")
        .matcher(text)
        .replaceAll(
            number ->
                Objects.toString(newPorts.get(Integer.valueOf(number.group())), number.group()));
  }

  public static boolean isListening(int port) {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), port)) {
      return socket.isConnected();
    } catch (IOException e) {
      return false;
    }
  }
}
