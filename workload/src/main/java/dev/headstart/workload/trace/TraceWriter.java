package dev.headstart.workload.trace;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.headstart.core.io.PrivateFiles;
import dev.headstart.report.OutputFiles;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/** Writes a JSON Lines trace, with gzip if the file name ends in {@code .gz}. Not thread-safe. */
public final class TraceWriter implements AutoCloseable {
  private static final int BUFFER_BYTES = 1 << 16;

  private final JsonGenerator generator;
  private long previousTimeMs;

  private TraceWriter(OutputStream output) throws IOException {
    generator = new JsonFactory().createGenerator(new BufferedOutputStream(output, BUFFER_BYTES));
    generator.enable(JsonGenerator.Feature.COMBINE_UNICODE_SURROGATES_IN_UTF8);
    generator.setRootValueSeparator(null);
  }

  /** Creates or truncates {@code file} for its owner alone, and creates its parent directories. */
  public static TraceWriter create(Path file) throws IOException {
    OutputFiles.prepareOutput(file);
    PrivateFiles.prepareFile(file);
    OutputStream output = Files.newOutputStream(file);
    boolean compressed = file.toString().toLowerCase(Locale.ROOT).endsWith(".gz");
    return new TraceWriter(compressed ? new GZIPOutputStream(output, BUFFER_BYTES) : output);
  }

  /** Writes every remaining line of {@code source} to {@code file} and returns the line count. */
  public static long writeAll(LineSource source, Path file) throws IOException {
    long lineCount = 0;
    try (TraceWriter writer = create(file)) {
      for (TraceLine line = source.readLine(); line != null; line = source.readLine()) {
        writer.writeLine(line);
        lineCount++;
      }
    }
    return lineCount;
  }

  /** Appends a line, whose time must not be below the previous line's. */
  public void writeLine(TraceLine line) throws IOException {
    if (line.timeMs() < previousTimeMs) {
      throw new IllegalArgumentException(
          "time_ms " + line.timeMs() + " is below the previous line's " + previousTimeMs);
    }
    previousTimeMs = line.timeMs();
    generator.writeStartObject();
    generator.writeNumberField("time_ms", line.timeMs());
    generator.writeStringField("match", line.match());
    if (line instanceof EventLine event) {
      generator.writeStringField("event", event.event());
    }
    if (!line.player().isEmpty()) {
      generator.writeStringField("player", line.player());
    }
    if (line instanceof MessageLine message) {
      generator.writeStringField("text", message.text());
      writeLabels(message);
      writeWeight(message.weight());
    }
    generator.writeEndObject();
    generator.writeRaw('\n');
  }

  private void writeLabels(MessageLine message) throws IOException {
    if (message.lang() != null) {
      generator.writeStringField("lang", message.lang());
    }
    if (!message.tags().isEmpty()) {
      generator.writeObjectFieldStart("tags");
      for (Map.Entry<String, String> tag : message.tags().entrySet()) {
        generator.writeStringField(tag.getKey(), tag.getValue());
      }
      generator.writeEndObject();
    }
  }

  private void writeWeight(double weight) throws IOException {
    if (weight != Math.rint(weight)) {
      generator.writeNumberField("weight", weight);
    } else if (weight != 1) {
      generator.writeNumberField("weight", (long) weight);
    }
  }

  @Override
  public void close() throws IOException {
    generator.close();
  }
}
