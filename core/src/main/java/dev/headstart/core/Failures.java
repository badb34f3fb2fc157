package dev.headstart.core;

import java.util.Objects;
import java.util.concurrent.CompletionException;

/** Inspects the failures of futures. */
public final class Failures {
  private Failures() {}

  /** Strips the {@link CompletionException} that dependent futures add. */
  public static Throwable unwrapFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? cause : failure;
  }

  public static String describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }
}
