package dev.headstart.client;

import java.util.Map;

/**
 * The answer to {@link HeadstartClient#postJson}.
 *
 * @param acceptedCount the messages that are saved, by this call or an earlier one with its key
 * @param rejectedLines why each skipped message is invalid, by its line or element number from 1
 */
public record PostResult(int acceptedCount, Map<Integer, String> rejectedLines) {
  /** What an invalid message does to the others of its request. */
  public enum InvalidPolicy {
    /** None is saved. */
    FAIL,
    /** They are saved. */
    SKIP
  }
}
