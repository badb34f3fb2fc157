package dev.headstart.worker.provision;

import java.io.IOException;

/** An {@link InstanceProvider} asked for the call to be repeated later. */
final class ThrottledException extends IOException {
  private static final long serialVersionUID = 1L;

  ThrottledException(String message) {
    super(message);
  }
}
