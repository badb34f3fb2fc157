package dev.headstart.core;

/**
 * A file, flag or setting that the user supplied is invalid. The command line prints the message
 * without a stack trace and exits with status 2, so the message must name the cause.
 */
public class InvalidInputException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvalidInputException(String message) {
    super(message);
  }

  public InvalidInputException(String message, Throwable cause) {
    super(message, cause);
  }
}
