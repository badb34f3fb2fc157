package dev.headstart.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ScoreConsumer;
import dev.headstart.client.ScoredMessage;
import dev.headstart.client.Subscription;
import dev.headstart.core.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints the scored output. */
@Command(
    name = "consume",
    description =
        "Prints scored messages as JSON Lines. On exit, prints the offsets to resume from on standard error.")
public final class ConsumeCommand implements Callable<Integer> {
  private static final long EXIT_TIMEOUT_MS = 1000;

  @Option(
      names = "--from",
      paramLabel = "POSITION",
      description =
          "earliest (the default), latest, next offsets such as 0:18,1:43, or a time in ISO 8601 or Unix milliseconds.")
  String from = "earliest";

  @Option(names = "--match", paramLabel = "MATCH", description = "Prints only this match.")
  @Nullable String match;

  @Option(names = "--player", paramLabel = "PLAYER", description = "Prints only this player.")
  @Nullable String player;

  @Option(
      names = "--shard",
      paramLabel = "N",
      split = ",",
      description = "Reads only these shards.")
  List<Integer> shards = new ArrayList<>();

  @Option(
      names = "--follow",
      arity = "0..1",
      fallbackValue = "true",
      paramLabel = "true|false",
      description = "With false, exits after everything that is already scored (default: true).")
  boolean follow = true;

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin CompressionOption compression = new CompressionOption();
  @Spec @Nullable CommandSpec spec;

  /** Held while records are printed, so that the final position matches the output. */
  private final Semaphore outputPermit = new Semaphore(1, true);

  private volatile String position = "";

  @Override
  public Integer call() throws IOException {
    var commandLine = requireNonNull(spec).commandLine();
    Subscription subscription =
        Subscription.startFrom(from)
            .withShards(shards)
            .withMatch(match)
            .withPlayer(player)
            .withFollow(follow);
    try (HeadstartClient client =
            HeadstartClient.connect(
                clientOptions.createConfig().withCompression(compression.enabled));
        ScoreConsumer consumer = client.openConsumer(subscription)) {
      position = consumer.formatPosition();
      try (ExitAction unused = new ExitAction(() -> printPosition(commandLine.getErr()))) {
        while (!consumer.isFinished()) {
          printMessages(consumer.pollMessages(), consumer.formatPosition());
        }
      }
    } catch (RequestRejectedException e) {
      throw ClientOptions.createInputError(e);
    }
    return 0;
  }

  private void printMessages(List<ScoredMessage> messages, String nextPosition) throws IOException {
    ByteArrayOutputStream lines = new ByteArrayOutputStream();
    for (ScoredMessage message : messages) {
      lines.writeBytes((Json.MAPPER.writeValueAsString(message) + '\n').getBytes(UTF_8));
    }
    outputPermit.acquireUninterruptibly();
    try {
      lines.writeTo(System.out);
      if (System.out.checkError()) {
        throw new IOException("cannot write to standard output");
      }
      position = nextPosition;
    } finally {
      outputPermit.release();
    }
  }

  private void printPosition(PrintWriter errors) {
    try {
      boolean exact = outputPermit.tryAcquire(EXIT_TIMEOUT_MS, TimeUnit.MILLISECONDS);
      errors.println(
          "Resume with --from " + position + (exact ? "" : " (the last lines may repeat)"));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
