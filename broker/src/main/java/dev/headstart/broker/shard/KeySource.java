package dev.headstart.broker.shard;

/**
 * Who is charged for new keys and matches.
 *
 * @param client identifies the address and the token, which a change of the producer id keeps
 */
public record KeySource(String producer, String client) {
  /** For a batch whose keys were already charged, or that came from no connection. */
  public static KeySource ofProducer(String producer) {
    return new KeySource(producer, "producer " + producer);
  }
}
