package dev.headstart.worker.process;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.headstart.core.net.SocketDialer;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The entry point of a worker that is a child of its agent, which it reaches through its pipes. */
public final class WorkerMain implements AgentChannel {
  private final BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
  private final PrintStream output = System.out;

  private WorkerMain() {}

  /** The arguments are the settings file and the worker id. */
  public static void main(String[] arguments) throws IOException {
    WorkerSettings settings = WorkerSettings.readFile(Path.of(arguments[0]));
    new Worker(
            arguments[1], new BrokerLinks(new SocketDialer(settings.security())), new WorkerMain())
        .run(settings);
  }

  @Override
  public @Nullable String readLine() throws IOException {
    return input.readLine();
  }

  @Override
  public void writeLine(String line) {
    output.print(line + "\n");
    output.flush();
  }
}
