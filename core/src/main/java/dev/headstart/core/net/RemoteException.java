package dev.headstart.core.net;

import java.io.IOException;

/** The peer received a request and its handler failed. */
public final class RemoteException extends IOException {
  private static final long serialVersionUID = 1L;

  public RemoteException(String message) {
    super(message);
  }
}
