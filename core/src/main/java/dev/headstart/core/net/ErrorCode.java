package dev.headstart.core.net;

/** Why a peer failed a request. The values are part of the protocol and never change. */
public enum ErrorCode {
  /** Any other failure, and any code that this release does not know. The outcome is unknown. */
  HANDLER_FAILED(0),
  /** The peer has no handler for the message type. */
  UNKNOWN_MESSAGE(1),
  /** The message type requires a broker's certificate. */
  UNAUTHORIZED(2),
  /** A node does not support the cluster's version, or the two have none in common. */
  UNSUPPORTED_VERSION(3),
  /** The two brokers have different cluster ids. */
  FOREIGN_CLUSTER(4),
  /** One end of the connection has no cluster id yet, or is not its broker's latest incarnation. */
  FENCED(5),
  /** The peer does not lead the group. */
  NOT_LEADER(6),
  /** The request cannot succeed as it is, and changed nothing. */
  INVALID_INPUT(7);

  private final byte value;

  ErrorCode(int value) {
    this.value = (byte) value;
  }

  byte getValue() {
    return value;
  }

  static ErrorCode fromValue(byte value) {
    for (ErrorCode code : values()) {
      if (code.value == value) {
        return code;
      }
    }
    return HANDLER_FAILED;
  }
}
