package dev.headstart.worker.function;

import dev.headstart.core.InvalidInputException;
import dev.headstart.worker.process.FunctionScorer;
import dev.headstart.worker.process.Worker;
import java.io.IOException;
import java.util.Map;

/** The entry point of a function instance: a Lambda runtime on Lambda, and otherwise a server. */
public final class FunctionMain {
  private FunctionMain() {}

  public static void main(String[] arguments) {
    runInstance(System.getenv());
  }

  /** Never returns. It halts the JVM, because a scorer that hangs cannot be stopped otherwise. */
  public static void runInstance(Map<String, String> environment) {
    int exitCode = Worker.EXIT_FAILED;
    try {
      FunctionSettings settings = FunctionSettings.fromEnvironment(environment);
      FunctionScorer scorer = new FunctionScorer(settings.worker(), settings.warmUp());
      if (settings.runtimeApi().isPresent()) {
        LambdaRuntime runtime = new LambdaRuntime(scorer, settings.runtimeApi().get());
        new Thread(() -> serveInvocations(runtime), "invocations").start();
      } else {
        System.out.println("Listening on port " + new FunctionServer(scorer, settings).getPort());
      }
      scorer.watchForHang();
      System.err.println(
          "headstart: a scorer call has exceeded HEADSTART_SCORER_TIMEOUT, and hangs");
      exitCode = Worker.EXIT_HUNG;
    } catch (InvalidInputException | IllegalArgumentException e) {
      System.err.println("headstart: " + e.getMessage());
      exitCode = Worker.EXIT_INVALID_SETTINGS;
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      System.err.println("headstart: the function failed: " + e);
    } finally {
      Runtime.getRuntime().halt(exitCode);
    }
  }

  private static void serveInvocations(LambdaRuntime runtime) {
    try {
      while (true) {
        runtime.handleNextInvocation();
      }
    } catch (IOException | InterruptedException | RuntimeException | Error e) {
      System.err.println("headstart: the Lambda runtime failed: " + e);
    } finally {
      Runtime.getRuntime().halt(Worker.EXIT_FAILED);
    }
  }
}
