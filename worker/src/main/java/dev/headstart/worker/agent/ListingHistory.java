package dev.headstart.worker.agent;

/** What the provisioner's lists have said about one worker. Not thread-safe. */
final class ListingHistory {
  private static final int MISSING_AFTER_OMISSION_COUNT = 2;

  private boolean everListed;
  private int omissionCount;
  private boolean hasRespondedWhileMissing;

  void recordListing(boolean listed) {
    everListed |= listed;
    omissionCount = listed ? 0 : omissionCount + 1;
  }

  /** A missing worker that responds is never missing again: the lists may omit stopped machines. */
  void recordResponse() {
    hasRespondedWhileMissing |= isMissing();
  }

  /** A cloud's list can lag behind a launch, so an omission means nothing until this is true. */
  boolean wasListed() {
    return everListed;
  }

  boolean isMissing() {
    return everListed && !hasRespondedWhileMissing && omissionCount >= MISSING_AFTER_OMISSION_COUNT;
  }
}
