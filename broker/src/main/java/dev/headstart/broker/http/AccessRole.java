package dev.headstart.broker.http;

import java.util.Locale;

/** The bearer token that a route requires when tokens are configured. */
public enum AccessRole {
  /** No token: health checks and static assets. */
  PUBLIC,
  /** The produce token or the admin token. */
  PRODUCE,
  /** The consume token or the admin token. */
  CONSUME,
  /** A series token for the route's match, or what {@link #CONSUME} accepts. */
  SERIES,
  /** A metrics token, or what {@link #CONSUME} accepts. */
  METRICS,
  /** The admin token. */
  ADMIN;

  /** Returns whether a token of this role may call the routes of {@code requiredRole}. */
  boolean includes(AccessRole requiredRole) {
    return this == requiredRole
        || this == ADMIN
        || (this == CONSUME && (requiredRole == SERIES || requiredRole == METRICS));
  }

  String getName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
