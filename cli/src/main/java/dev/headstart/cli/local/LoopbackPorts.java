package dev.headstart.cli.local;

import dev.headstart.core.InvalidInputException;
import dev.headstart.core.config.BrokerAddress;
import dev.headstart.core.config.ClusterConfig;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Probes the loopback ports that local brokers need. */
public final class LoopbackPorts {
  /**
   * The search range lies below the kernel's ephemeral ports, which clients may take at any time.
   */
  private static final int MIN_PORT = 20_000;

  private static final int MAX_PORT = 32_000;
  private static final int MAX_ATTEMPTS = 1000;
  private static final int BLOCK_SIZE = 60;

  /** One socket per chosen block, open until this process exits. */
  private static final Queue<ServerSocket> RESERVATIONS = new ConcurrentLinkedQueue<>();

  private LoopbackPorts() {}

  /** Returns a first HTTP port at which {@code brokerCount} brokers can listen. */
  public static int findFirstPort(int brokerCount) {
    return ThreadLocalRandom.current()
        .ints(MAX_ATTEMPTS, 0, (MAX_PORT - MIN_PORT) / BLOCK_SIZE)
        .map(blockIndex -> MIN_PORT + blockIndex * BLOCK_SIZE)
        .filter(LoopbackPorts::reserveBlock)
        .filter(
            port -> findUsedPort(ClusterConfig.createLoopbackBrokers(port, brokerCount)).isEmpty())
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("no free ports from " + MIN_PORT + " to " + MAX_PORT));
  }

  static void requireFreePorts(List<BrokerAddress> brokers) {
    OptionalInt usedPort = findUsedPort(brokers);
    if (usedPort.isPresent()) {
      throw new InvalidInputException(
          "cannot listen on port "
              + usedPort.getAsInt()
              + "; stop the process that uses it or choose another --port");
    }
  }

  private static OptionalInt findUsedPort(List<BrokerAddress> brokers) {
    return brokers.stream()
        .flatMapToInt(
            broker -> IntStream.of(broker.port(), broker.getInternalPort(), broker.getRaftPort()))
        .filter(port -> !isFree(port))
        .findFirst();
  }

  /** Holds the block's last port, so that no other launcher picks it while its brokers are down. */
  private static boolean reserveBlock(int firstPort) {
    try {
      return RESERVATIONS.add(
          new ServerSocket(firstPort + BLOCK_SIZE - 1, 1, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
