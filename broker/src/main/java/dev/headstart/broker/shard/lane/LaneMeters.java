package dev.headstart.broker.shard.lane;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** Counts the departures from the lanes' usual path, and the bytes read from other brokers. */
record LaneMeters(
    Counter hedgedStores,
    Counter inlineAppends,
    Counter hedgedFetches,
    Counter lostChunks,
    Counter sameZoneBytes,
    Counter crossZoneBytes) {
  static LaneMeters registerMeters(MeterRegistry meters) {
    return new LaneMeters(
        registerCounter(
            meters, "hedged.stores", "Blocks that went to a further lane because one was slow"),
        registerCounter(
            meters, "inline.appends", "Blocks that went into a shard because no lane took them"),
        registerCounter(
            meters, "hedged.fetches", "Reads that went to a further replica because one was slow"),
        registerCounter(
            meters, "lost.chunks", "Reads of a retained chunk that a recovery has lost"),
        registerCounter(
            meters, "same.zone.fetched.bytes", "Chunks read from another broker in this zone"),
        registerCounter(
            meters, "cross.zone.fetched.bytes", "Chunks read from a broker in another zone"));
  }

  private static Counter registerCounter(MeterRegistry meters, String name, String description) {
    return Counter.builder("headstart.lane." + name).description(description).register(meters);
  }
}
