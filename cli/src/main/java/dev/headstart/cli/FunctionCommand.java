package dev.headstart.cli;

import dev.headstart.worker.function.FunctionMain;
import picocli.CommandLine.Command;

@Command(
    name = "function",
    description = {
      "Runs one instance of the scoring function: an HTTP server, or a runtime of AWS Lambda.",
      "Its settings are these environment variables:",
      "  PORT                           The port (default: 8080).",
      "  HEADSTART_FUNCTION_HOST        The address to listen on (default: 127.0.0.1).",
      "  HEADSTART_FUNCTION_SECRET      The secret of functions.secret_file; required beyond loopback.",
      "  HEADSTART_FUNCTION_WARM_UP     The time of scoring sample texts in the first warm-up call.",
      "  HEADSTART_SCORER               As worker.scorer.",
      "  HEADSTART_SCORER_JAR           As worker.scorer_jar.",
      "  HEADSTART_SCORER_TIMEOUT       As worker.scorer_timeout.",
      "  HEADSTART_SCORER_OPTION_NAME   As the entry 'name' of worker.scorer_options."
    })
final class FunctionCommand implements Runnable {
  @Override
  public void run() {
    FunctionMain.runInstance(System.getenv());
  }
}
