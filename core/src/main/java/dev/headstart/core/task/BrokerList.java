package dev.headstart.core.task;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.io.CorruptDataException;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** The cluster's brokers. The text form is {@code id:host:port} entries joined by commas. */
public record BrokerList(List<BrokerAddress> brokers) {
  private static final Pattern ENTRY = Pattern.compile("(\\d{1,9}):([^:]+):(\\d{1,5})");

  public byte[] encode() {
    return format().getBytes(UTF_8);
  }

  public static BrokerList decode(byte[] payload) {
    return parse(new String(payload, UTF_8));
  }

  public String format() {
    return brokers.stream()
        .map(broker -> broker.id() + ":" + broker.host() + ":" + broker.port())
        .collect(Collectors.joining(","));
  }

  /** Parses a non-empty list, or throws {@link CorruptDataException}. */
  public static BrokerList parse(String text) {
    return new BrokerList(Arrays.stream(text.split(",", -1)).map(BrokerList::parseEntry).toList());
  }

  private static BrokerAddress parseEntry(String entry) {
    Matcher matcher = ENTRY.matcher(entry);
    if (!matcher.matches()) {
      throw new CorruptDataException("broker address '" + entry + "' is not id:host:port");
    }
    try {
      return new BrokerAddress(
          Integer.parseInt(matcher.group(1)), matcher.group(2), Integer.parseInt(matcher.group(3)));
    } catch (RuntimeException e) {
      throw new CorruptDataException("invalid broker address '" + entry + "'", e);
    }
  }
}
