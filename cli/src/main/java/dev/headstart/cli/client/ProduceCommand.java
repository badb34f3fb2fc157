package dev.headstart.cli.client;

import static java.util.Objects.requireNonNull;

import dev.headstart.client.HeadstartClient;
import dev.headstart.client.Producer;
import dev.headstart.client.RequestRejectedException;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.io.UserFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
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
  /** Above the largest value of limits.max_line_size. */

  /** A byte order mark and a carriage return do not count towards a line's size. */
  private static final int MAX_LINE_OVERHEAD_BYTES = 4;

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
  long firstLine = 1;

  @Mixin ClientOptions clientOptions = new ClientOptions();
  @Mixin CompressionOption compression = new CompressionOption();
  @Spec @Nullable CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    if (firstLine < 1) {
      throw new InvalidInputException("--from-line must be at least 1, found " + firstLine);
    }
    var commandLine = requireNonNull(spec).commandLine();
    try (InputStream input = openInput();
        HeadstartClient client =
            HeadstartClient.connect(
                clientOptions.createConfig().withCompression(compression.enabled))) {
      Producer producer = client.createProducer();
      try (ExitAction partialReport =
          new ExitAction(
              () -> commandLine.getErr().println(describePartialResult(producer.getProgress())))) {
        try (producer) {
          sendLines(input, producer);
        }
        partialReport.cancel();
      } catch (RequestRejectedException e) {
        throw translateRejection(e, producer.getProgress());
      }
      commandLine
          .getOut()
          .println(
              "Saved "
                  + producer.getProgress().savedMessageCount()
                  + " messages from "
                  + getInputName()
                  + ".");
    }
    return 0;
  }

  private InputStream openInput() {
    try {
      InputStream input = isStandardInput() ? System.in : Files.newInputStream(file);
      return file.toString().toLowerCase(Locale.ROOT).endsWith(".gz")
          ? new GZIPInputStream(input)
          : input;
    } catch (IOException e) {
      throw UserFiles.createReadError(file, e);
    }
  }

  private void sendLines(InputStream input, Producer producer) throws IOException {
    byte[] chunk = new byte[1 << 16];
    ByteArrayOutputStream line = new ByteArrayOutputStream();
    long lineNumber = 1;
    for (int count = readChunk(input, chunk); count >= 0; count = readChunk(input, chunk)) {
      List<byte[]> lines = new ArrayList<>();
      int start = 0;
      for (int index = 0; index < count; index++) {
        if (chunk[index] == '\n') {
          line.write(chunk, start, index - start);
          if (lineNumber++ >= firstLine) {
            lines.add(line.toByteArray());
          }
          line.reset();
          start = index + 1;
        }
      }
      producer.sendLines(lines);
      line.write(chunk, start, count - start);
      if (line.size() > Producer.MAX_LINE_BYTES + MAX_LINE_OVERHEAD_BYTES) {
        producer.flush();
        throw new InvalidInputException(
            getInputName()
                + ", line "
                + lineNumber
                + ": longer than 1 MiB; expected one JSON object per line");
      }
    }
    if (line.size() > 0 && lineNumber >= firstLine) {
      producer.sendLines(List.of(line.toByteArray()));
    }
  }

  private int readChunk(InputStream input, byte[] chunk) {
    try {
      return input.read(chunk);
    } catch (IOException e) {
      throw UserFiles.createReadError(file, e);
    }
  }

  /** Replaces the line number within the batch by the line number within the file. */
  private InvalidInputException translateRejection(
      RequestRejectedException rejection, Producer.Progress progress) {
    Matcher line = BATCH_LINE.matcher(rejection.getDetail());
    if (!line.find()) {
      return ClientOptions.createInputError(rejection);
    }
    long fileLine = firstLine - 1 + progress.savedLineCount() + Long.parseLong(line.group(1));
    return new InvalidInputException(
        getInputName() + ", " + line.replaceFirst("line " + fileLine), rejection);
  }

  private String describePartialResult(Producer.Progress progress) {
    long nextLine = firstLine + progress.savedLineCount();
    String saved =
        "Saved "
            + progress.savedMessageCount()
            + " messages"
            + (nextLine == firstLine
                ? "."
                : " (lines " + firstLine + " to " + (nextLine - 1) + ").");
    if (progress.unknownLineCount() > 0) {
      return saved
          + " Lines "
          + nextLine
          + " to "
          + (nextLine + progress.unknownLineCount() - 1)
          + " were sent but not acknowledged, so any of them may be saved. No later line was sent.";
    }
    return nextLine == firstLine
        ? saved
        : saved + " No later line was saved; continue with --from-line " + nextLine + ".";
  }

  private boolean isStandardInput() {
    return file.toString().equals("-");
  }

  private String getInputName() {
    return isStandardInput() ? "standard input" : file.toString();
  }
}
