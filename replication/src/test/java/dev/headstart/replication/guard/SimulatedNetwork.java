package dev.headstart.replication.guard;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Delays, reorders, loses and duplicates the packets of at most five nodes. */
final class SimulatedNetwork {
  private record Packet(int senderId, int receiverId, Runnable handler) {}

  private final Random random;
  private final int nodeCount;
  private final List<Packet> packets = new ArrayList<>();

  /** One bit for each ordered pair of sender and receiver. */
  private int blockedLinks;

  SimulatedNetwork(Random random, int nodeCount) {
    this.random = random;
    this.nodeCount = nodeCount;
  }

  void sendPacket(int senderId, int receiverId, Runnable handler) {
    packets.add(new Packet(senderId, receiverId, handler));
  }

  void deliverPacket() {
    if (!packets.isEmpty()) {
      Packet packet = packets.remove(random.nextInt(packets.size()));
      if ((blockedLinks & (1 << (packet.senderId() * nodeCount + packet.receiverId()))) == 0) {
        packet.handler().run();
      }
    }
  }

  void blockRandomLinks() {
    blockedLinks = random.ints(2).reduce(-1, (a, b) -> a & b);
  }

  void unblockLinks() {
    blockedLinks = 0;
  }

  void dropPackets() {
    packets.removeIf(packet -> random.nextBoolean());
  }

  void duplicatePackets() {
    packets.addAll(List.copyOf(packets.subList(0, Math.min(3, packets.size()))));
  }
}
