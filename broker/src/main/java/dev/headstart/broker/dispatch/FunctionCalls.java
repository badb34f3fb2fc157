package dev.headstart.broker.dispatch;

/** The control plane's side of one broker's function calls. Thread-safe. */
public interface FunctionCalls {
  /** The caller has checked the controller's epoch. */
  void acceptAllowance(FunctionAllowance allowance);

  /** Returns what has happened since the previous call. */
  FunctionReport takeReport();
}
