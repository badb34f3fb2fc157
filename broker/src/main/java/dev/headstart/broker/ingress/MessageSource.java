package dev.headstart.broker.ingress;

import dev.headstart.core.message.KeyRules;
import dev.headstart.core.message.MessageFields;

/** The messages of a request body, which can be read any number of times. Thread-safe. */
interface MessageSource {
  /** Receives one valid message, whose {@code fields} are reused for the next. */
  interface MessageVisitor {
    /** {@code lineNumber} counts from 1. In a binary body it counts the messages. */
    void visitMessage(MessageFields fields, int lineNumber);
  }

  /**
   * Passes each message to {@code visitor}, with its key spelled by {@code keyRules}.
   *
   * @throws dev.headstart.broker.http.ApiException with status 400 or 413 at an invalid message
   */
  void readMessages(KeyRules keyRules, MessageVisitor visitor);

  /** Returns about the size of the messages in a block's encoding. */
  int estimateBlockBytes();
}
