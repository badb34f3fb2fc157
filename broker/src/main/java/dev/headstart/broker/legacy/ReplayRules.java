package dev.headstart.broker.legacy;

/**
 * Every difference between the rules by which releases apply a shard log entry. An entry keeps the
 * rules of its format version, so replicas that upgrade from different snapshots write equal files.
 */
public record ReplayRules(int entryVersion) {
  /** Returns whether an outage postpones the expiry of records and keys. */
  public boolean excludesOutages() {
    return entryVersion >= 5;
  }

  /** Returns whether single score records expire, and not only whole segment files. */
  public boolean marksScoreExpiry() {
    return entryVersion >= 5;
  }

  /** Returns whether a key is kept while messages wait for their scores. */
  public boolean keepsKeysWithBacklog() {
    return entryVersion >= 5;
  }

  /** Returns whether a producer with a resident and an archived row counts as one. */
  public boolean countsProducersOnce() {
    return entryVersion >= 5;
  }

  /**
   * Returns whether a producer's rows expire later than the state retention, and an idle row yields
   * to any batch.
   */
  public boolean hasProducerExpiryMargins() {
    return entryVersion == 5;
  }

  /**
   * Returns whether producers are evicted from a full table. Otherwise they expire by time, a retry
   * postpones that, and their rows have no Unix time.
   */
  public boolean evictsProducers() {
    return entryVersion >= 6;
  }

  /** Returns whether the ids of requests are reserved. Otherwise a producer can have any id. */
  public boolean hasRequestIds() {
    return entryVersion >= 6;
  }

  /**
   * Returns whether the shard records refusals, the producers' activity and the stages of each
   * latency.
   */
  public boolean recordsActivity() {
    return entryVersion >= 6;
  }

  /** Returns whether single series and history records expire, and not only whole segment files. */
  public boolean marksSeriesExpiry() {
    return entryVersion >= 6;
  }

  /** Returns whether score and series records have the compact encoding. */
  public boolean writesCompactRecords() {
    return entryVersion >= 6;
  }
}
