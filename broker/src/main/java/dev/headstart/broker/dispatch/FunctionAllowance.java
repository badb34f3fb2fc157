package dev.headstart.broker.dispatch;

/**
 * One broker's share of a {@link FunctionDirective}.
 *
 * @param fallbackConcurrency the share while the controller is silent, as after its broker failed
 */
public record FunctionAllowance(
    int concurrency, int fallbackConcurrency, long roundId, int startCount, int holdMs) {
  public static final FunctionAllowance NONE = new FunctionAllowance(0, 0, 0, 0, 0);
}
