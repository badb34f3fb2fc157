package dev.headstart.cli.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.headstart.cli.common.CountFormatter;
import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Producer;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.client.ResumedProducer;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.GzipStreams;
import dev.headstart.core.io.UserFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Sends a file's lines unchanged, so that the broker's validation is the only one. */
@Command(
    name = "produce",
    description = "Sends a file of messages in order, and says how much of it was saved.")
public final class ProduceCommand implements Callable<Integer> {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(2);
  private static final Pattern BATCH_LINE = Pattern.compile("^line (\\d+)");

  @Parameters(
      paramLabel = "FILE",
      description =
          "JSON Lines with match and text; gzip if the name ends in .gz; - for standard input.")
  Path file = Path.of("-");

  @Option(
      names = "--from-line",
      paramLabel = "N",
      description = "Starts at line N, to continue after an error (default: 1).")
  @Nullable Long fromLine;

  @Option(
      names = "--resume",
      paramLabel = "TOKEN",
      description =
          "Continues a run that ended with unacknowledged lines and printed TOKEN. The input must be the same.")
  @Nullable String resumeText;

  @Option(
      names = "--producer",
      paramLabel = "ID",
      description =
          "Names this input. The same command then continues after any failure, even a kill, and saves each line once.")
  @Nullable String producerId;

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin CompressionOption compression = new CompressionOption();
  @Spec @Nullable CommandSpec spec;

  private long firstLine;

  /** The lines of {@code --resume} if they are saved. The producer's lines follow them. */
  private Producer.Progress resolved = new Producer.Progress(0, 0, 0);

  @Override
  public Integer call() throws IOException {
    ResumeToken token = resumeText == null ? null : ResumeToken.parse(resumeText);
    if (token != null && fromLine != null) {
      throw new InvalidInputException(
          "--resume and --from-line exclude each other; pass the one that the last run printed");
    }
    if (producerId != null && (token != null || fromLine != null)) {
      throw new InvalidInputException(
          "--producer finds its own start, so it excludes --resume and --from-line");
    }
    if (producerId != null && producerId.isEmpty()) {
      throw new InvalidInputException("--producer must not be empty");
    }
    firstLine = token != null ? token.firstLine() : requireNonNullElse(fromLine, 1L);
    if (firstLine < 1) {
      throw new InvalidInputException("--from-line must be at least 1, found " + firstLine);
    }
    try (InputStream stream = openInput();
        HeadstartClient client =
            ClientOptions.connectClient(
                clientOptions.createConfig().withCompression(compression.enabled))) {
      LineInput input = new LineInput(stream, getInputName(), firstLine);
      if (producerId != null) {
        ResumedProducer resumed = resumeProducer(producerId, input, client);
        firstLine = resumed.savedLineCount() + 1;
        sendLines(List.of(), input, resumed.producer());
        return 0;
      }
      List<byte[]> unsentLines = token == null ? List.of() : resolveToken(token, input, client);
      sendLines(unsentLines, input, client.createRegisteredProducer());
    } catch (RequestRejectedException e) {
      throw ClientOptions.createInputError(e);
    }
    return 0;
  }

  private ResumedProducer resumeProducer(String id, LineInput input, HeadstartClient client)
      throws IOException {
    ResumedProducer resumed;
    try {
      resumed = client.resumeProducer(id, input.iterateLines());
    } catch (RequestRejectedException e) {
      if (e.getStatus() != 409) {
        throw e;
      }
      String problem =
          e.findLatestSequence().isPresent() ? "another run is using this id" : e.getDetail();
      throw new InvalidInputException("--producer " + id + ": " + problem, e);
    }
    if (resumed.savedLineCount() > 0) {
      requireNonNull(spec)
          .commandLine()
          .getErr()
          .println("Lines 1 to " + resumed.savedLineCount() + " are already saved.");
    }
    return resumed;
  }

  /** Settles the token's batch, and returns the lines that it has read and that are not saved. */
  private List<byte[]> resolveToken(ResumeToken token, LineInput input, HeadstartClient client)
      throws IOException {
    List<byte[]> lines = new ArrayList<>();
    while (lines.size() < token.lineCount() && !input.hasEnded()) {
      lines.addAll(input.readLines());
    }
    if (lines.size() < token.lineCount()) {
      throw new InvalidInputException(
          "--resume needs lines "
              + token.describeLines()
              + " of the same input, but "
              + getInputName()
              + " is shorter");
    }
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    for (byte[] line : lines.subList(0, token.lineCount())) {
      body.writeBytes(line);
      body.write('\n');
    }
    OptionalInt messageCount;
    try {
      messageCount = client.resolveBatch(token.batch(), body.toByteArray());
    } catch (RequestRejectedException e) {
      String advice =
          switch (e.getStatus()) {
            case 409 -> " differ from those that the earlier run sent; pass the same input";
            case 410 ->
                " may be saved, but the cluster does not know that run or has evicted it; check --url, or else look for those lines in the output and use --from-line";
            default -> throw e;
          };
      throw new InvalidInputException("--resume: lines " + token.describeLines() + advice, e);
    }
    if (messageCount.isEmpty()) {
      return lines;
    }
    resolved = new Producer.Progress(token.lineCount(), messageCount.getAsInt(), 0);
    return lines.subList(token.lineCount(), lines.size());
  }

  private void sendLines(List<byte[]> firstLines, LineInput input, Producer producer)
      throws IOException {
    var commandLine = requireNonNull(spec).commandLine();
    try (ExitAction partialReport =
        new ExitAction(() -> commandLine.getErr().println(stopAndDescribeResult(producer)))) {
      try (producer) {
        producer.sendLines(firstLines);
        while (!input.hasEnded()) {
          producer.sendLines(input.readLines());
        }
      } catch (RequestRejectedException e) {
        if (e.isTimelineChanged()) {
          // The report would call lines saved that may be lost.
          partialReport.cancel();
        }
        throw e;
      }
      partialReport.cancel();
    } catch (RequestRejectedException e) {
      throw translateRejection(e, producer.getProgress());
    }
    commandLine
        .getOut()
        .println(
            "Saved "
                + CountFormatter.formatCount(countSavedMessages(producer.getProgress()), "message")
                + " from "
                + getInputName()
                + ".");
  }

  private InputStream openInput() {
    try {
      if (!file.toString().toLowerCase(Locale.ROOT).endsWith(".gz")) {
        return isStandardInput() ? System.in : Files.newInputStream(file);
      }
      // A checksum follows the lines that it covers, and a saved line cannot be withdrawn.
      if (Files.isRegularFile(file)) {
        try (InputStream compressed = Files.newInputStream(file);
            InputStream content = GzipStreams.openDecompressor(compressed)) {
          content.transferTo(OutputStream.nullOutputStream());
        }
      }
      return GzipStreams.openDecompressor(Files.newInputStream(file));
    } catch (IOException e) {
      throw UserFiles.createReadError(file, e);
    }
  }

  /** Replaces the line number within the batch by the line number within the file. */
  private InvalidInputException translateRejection(
      RequestRejectedException rejection, Producer.Progress progress) {
    if (producerId != null && rejection.findLatestSequence().isPresent()) {
      return new InvalidInputException(
          "--producer " + producerId + ": another run is using this id", rejection);
    }
    Matcher line = BATCH_LINE.matcher(rejection.getDetail());
    if (!line.find()) {
      return ClientOptions.createInputError(rejection);
    }
    long fileLine = getNextLine(progress) - 1 + Long.parseLong(line.group(1));
    return new InvalidInputException(
        getInputName() + ", " + line.replaceFirst("line " + fileLine), rejection);
  }

  private String stopAndDescribeResult(Producer producer) {
    Producer.Progress progress;
    try {
      progress = producer.stopSending(EXIT_TIMEOUT);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      progress = producer.getProgress();
    }
    long nextLine = getNextLine(progress);
    String saved =
        "Saved "
            + CountFormatter.formatCount(countSavedMessages(progress), "message")
            + (nextLine == firstLine
                ? "."
                : " (lines " + firstLine + " to " + (nextLine - 1) + ").");
    if (producerId != null) {
      return saved + " To save each remaining line once, run the same command again.";
    }
    if (progress.unknownLineCount() == 0) {
      return saved + " No later line was saved; continue with --from-line " + nextLine + ".";
    }
    ResumeToken token =
        new ResumeToken(nextLine, progress.unknownLineCount(), producer.getLatestBatch());
    return saved
        + " Lines "
        + token.describeLines()
        + " were sent but not acknowledged, so any of them may be saved. No later line was sent."
        + " To save each line once, continue with --resume "
        + token;
  }

  private long getNextLine(Producer.Progress progress) {
    return firstLine + resolved.savedLineCount() + progress.savedLineCount();
  }

  private long countSavedMessages(Producer.Progress progress) {
    return resolved.savedMessageCount() + progress.savedMessageCount();
  }

  private boolean isStandardInput() {
    return file.toString().equals("-");
  }

  private String getInputName() {
    return isStandardInput() ? "standard input" : file.toString();
  }
}
