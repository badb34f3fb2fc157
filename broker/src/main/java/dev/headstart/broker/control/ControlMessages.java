package dev.headstart.broker.control;

import dev.headstart.core.net.MessageType;

/** The control plane's messages between brokers. */
final class ControlMessages {
  /** Carries a {@code LoadReport}. */
  static final MessageType BROKER_REPORT = MessageType.fromBroker(410, "broker_report");

  /** Carries a {@code ControllerUpdate}. */
  static final MessageType CONTROLLER_UPDATE = MessageType.fromBroker(411, "controller_update");

  /** A request to the leader that carries an encoded {@code ControlEntry.Request}. */
  static final MessageType APPEND = MessageType.fromBroker(412, "control_append");

  /** A request to the leader that carries a decision count and returns a {@link ControlView}. */
  static final MessageType READ = MessageType.fromBroker(413, "control_read");

  private ControlMessages() {}
}
