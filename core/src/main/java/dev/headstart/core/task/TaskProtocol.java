package dev.headstart.core.task;

import dev.headstart.core.net.MessageType;

/**
 * The messages between workers and dispatchers. All are binary, so a worker loads no JSON library.
 *
 * <p>A worker connects to every broker and sends {@link #HELLO}. From then on each broker may have
 * as many tasks outstanding as the worker's latest result grants credits. Credits are per
 * connection, so a broker that stops responding withholds no capacity from the others.
 */
public final class TaskProtocol {
  /** The scoring time for which a task is sized. */
  public static final int TASK_DURATION_MS = 50;

  /** One task that is being scored, and one that hides the round trip. */
  public static final int MAX_CREDITS = 2;

  /** A {@link WorkerHello}: the worker accepts tasks on this connection. */
  public static final MessageType HELLO = MessageType.fromAnyNode(300, "WORKER_HELLO");

  /** A {@link TaskRequest}. */
  public static final MessageType TASK = MessageType.fromBroker(301, "TASK");

  /** A {@link TaskResult}. */
  public static final MessageType RESULT = MessageType.fromAnyNode(302, "TASK_RESULT");

  /** A {@link TaskProgress}. */
  public static final MessageType PROGRESS = MessageType.fromAnyNode(303, "TASK_PROGRESS");

  /** An empty request. No task follows the response until the next {@link #HELLO}. */
  public static final MessageType DRAIN = MessageType.fromAnyNode(304, "WORKER_DRAIN");

  /** An empty request from a worker or an agent. The response is a {@link BrokerList}. */
  public static final MessageType HEARTBEAT = MessageType.fromAnyNode(305, "NODE_HEARTBEAT");

  /** A {@link BrokerList}, sent to workers as soon as the membership changes. */
  public static final MessageType BROKERS = MessageType.fromBroker(306, "BROKER_LIST");

  /** A {@link RelayMessage}. */
  public static final MessageType RELAY = MessageType.fromAnyNode(308, "RELAY");

  private TaskProtocol() {}
}
