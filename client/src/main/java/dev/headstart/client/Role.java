package dev.headstart.client;

/** The permission that a request needs. An admin token is valid for every role. */
public enum Role {
  PRODUCE,
  CONSUME,
  ADMIN
}
