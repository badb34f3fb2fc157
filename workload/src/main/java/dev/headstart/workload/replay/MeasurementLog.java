package dev.headstart.workload.replay;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.GzipStreams;
import dev.headstart.core.io.UserFiles;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.zip.GZIPOutputStream;

/**
 * The measurements of one part of a split replay, as JSON Lines in gzip, whose trailer is the
 * checksum. The first line carries the format's version. Not thread-safe.
 */
public final class MeasurementLog implements Closeable {
  private static final ObjectReader READER = createReader();

  private final OutputStream output;

  MeasurementLog(Path file) throws IOException {
    output = new BufferedOutputStream(new GZIPOutputStream(Files.newOutputStream(file)));
  }

  void writeMeasurement(Measurement measurement) {
    try {
      output.write(Json.encode(measurement));
      output.write('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  /** Builds the result of a split replay from the logs of all its parts, in any order. */
  public static ReplayResult mergeLogs(List<Path> files) {
    List<Measurement.Start> starts = new ArrayList<>();
    ResultAssembler assembler = null;
    for (Path file : files) {
      try (InputStream input = Files.newInputStream(file);
          MappingIterator<Measurement> lines =
              READER.readValues(GzipStreams.openDecompressor(input))) {
        if (!lines.hasNextValue()
            || !(lines.nextValue() instanceof Measurement.Start start)
            || start.version() < Measurement.Start.MIN_VERSION
            || start.version() > Measurement.Start.VERSION) {
          throw new IOException("not a measurement log of version " + Measurement.Start.VERSION);
        }
        checkPart(file, start, starts, files.size());
        starts.add(start);
        assembler = assembler == null ? new ResultAssembler(start) : assembler;
        Measurement last = start;
        while (lines.hasNextValue()) {
          last = lines.nextValue();
          assembler.addMeasurement(last);
        }
        if (!(last instanceof Measurement.End)) {
          throw new IOException("the replay that wrote it did not finish");
        }
      } catch (IOException e) {
        throw UserFiles.createReadError(file, e);
      }
    }
    return requireNonNull(assembler, "files is empty").buildResult(/* hasVerdict= */ true);
  }

  private static void checkPart(
      Path file, Measurement.Start start, List<Measurement.Start> earlier, int fileCount) {
    if (start.partCount() != fileCount) {
      throw new InvalidInputException(
          file + " is one of " + start.partCount() + " parts, but " + fileCount + " were given");
    }
    for (Measurement.Start other : earlier) {
      if (other.partIndex() == start.partIndex()) {
        throw new InvalidInputException(file + " repeats part " + start.partIndex());
      }
      if (other.startTimeMs() != start.startTimeMs()
          || other.durationS() != start.durationS()
          || !Objects.equals(other.parameters().get("scale"), start.parameters().get("scale"))) {
        throw new InvalidInputException(
            file + " differs from the other parts in its start time, trace or scale");
      }
    }
  }

  private static ObjectReader createReader() {
    ObjectMapper mapper = Json.MAPPER.copy();
    mapper.registerSubtypes(Measurement.class.getPermittedSubclasses());
    return mapper.readerFor(Measurement.class);
  }
}
