package dev.headstart.workload.audit;

/** What the audit keeps of a batch that is being filled. It also names the batch's messages. */
public interface BatchRecord {
  /**
   * Returns the id prefix of the messages that are added next, whose numbers in the trace ascend
   * from {@code firstNumber}. A message's id is this prefix followed by its index in the batch.
   */
  String getIdPrefix(long firstNumber);

  /** Adds a message and returns its index; {@code player} is empty if there is none. */
  int addMessage(String player, String text, long scheduledTimeUs);
}
