package dev.headstart.autoscaler.signal;

/** The leading signals that can open an alert. */
public enum SignalKind {
  SENTIMENT,
  KEYWORD,
  EVENT
}
