package dev.headstart.broker.http;

/** The bearer token that a route requires when tokens are configured. */
public enum AccessRole {
  /** No token: health checks and static assets. */
  PUBLIC,
  /** The produce token or the admin token. */
  PRODUCE,
  /** The consume token or the admin token. */
  CONSUME,
  /** The admin token. */
  ADMIN
}
