package dev.headstart.scorer;

/**
 * Reports a temporary failure that no text caused, such as an outage of a model server. Throw it
 * from {@link Scorer#score} or {@link ScorerProvider#create}. The worker keeps running, and the
 * texts are scored later.
 */
public class ScorerUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public ScorerUnavailableException(String message) {
    super(message);
  }

  public ScorerUnavailableException(String message, Throwable cause) {
    super(message, cause);
  }
}
