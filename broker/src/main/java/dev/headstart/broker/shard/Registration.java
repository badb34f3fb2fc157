package dev.headstart.broker.shard;

/**
 * The result of {@link ShardService#register}.
 *
 * @param latestSequence the producer's latest sequence after the call, or -1 if it has none
 * @param savedCount for {@link Outcome#INCOMPLETE}, how many of the block's messages are saved
 * @param receipt for an accepted registration, what the appends must carry
 */
public record Registration(Outcome outcome, long latestSequence, int savedCount, Receipt receipt) {
  /** How a batch relates to its producer's record. */
  public enum Outcome {
    /** The batch is now the producer's latest. */
    NEW,
    /** The batch was already the producer's latest. Some of its blocks may be unsaved. */
    RETRY,
    /** The sequence is below the latest, or was registered with another body. */
    CONFLICT,
    /**
     * The producer is unknown, and its home shard holds {@code max_producers_per_shard} active
     * ones.
     */
    PRODUCER_LIMIT,
    /** Only after an append: the shard does not have the batch's whole block yet. */
    INCOMPLETE,
    /** Like {@link #INCOMPLETE}, for a part that did not start at the first unsaved message. */
    PART_SKIPPED,
    /** The shard may have evicted its record of an earlier attempt, and has changed nothing. */
    EVICTED,
    /** A reference is below its lane's floor, and nothing has changed. Only the router sees it. */
    BELOW_FLOOR
  }

  public Registration(Outcome outcome, long latestSequence, int savedCount) {
    this(outcome, latestSequence, savedCount, Receipt.NONE);
  }

  public Registration(Outcome outcome, long latestSequence) {
    this(outcome, latestSequence, 0);
  }

  public Registration withReceipt(Receipt newReceipt) {
    return new Registration(outcome, latestSequence, savedCount, newReceipt);
  }

  /** Returns whether the batch's blocks must now be appended. */
  public boolean isAccepted() {
    return outcome == Outcome.NEW || outcome == Outcome.RETRY;
  }
}
