package dev.headstart.workload.trace;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.codec.Sha256;
import dev.headstart.report.GroundTruth;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.Optional;

/** Stores a ground truth beside its trace: {@code night.truth.json} for {@code night.jsonl.gz}. */
public final class GroundTruthFile {
  /** Since version 2, the file has the SHA-256 of its trace's decompressed bytes in this field. */
  private static final String TRACE_HASH_FIELD = "trace_sha256";

  private GroundTruthFile() {}

  /** Returns the path of the ground truth that belongs to {@code trace}. */
  public static Path getPathBeside(Path trace) {
    String stem = String.valueOf(trace.getFileName()).replaceFirst("(?i)(\\.jsonl)?(\\.gz)?$", "");
    return trace.resolveSibling(stem + ".truth.json");
  }

  /** Reads the ground truth beside {@code trace}, unless it has another trace's hash. */
  public static Optional<GroundTruth> readBeside(Path trace) {
    Path file = getPathBeside(trace);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    try {
      JsonNode tree = Json.MAPPER.readTree(file.toFile());
      if (!tree.has("headstart_truth_version")) {
        // Another tool's file: the report states that it was evaluated without ground truth.
        return Optional.empty();
      }
      GroundTruth truth =
          Json.MAPPER
              .readerFor(GroundTruth.class)
              .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .with(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES)
              .readValue(tree);
      if (truth.headstartTruthVersion() < 1
          || truth.headstartTruthVersion() > GroundTruth.VERSION) {
        throw new InvalidInputException(
            "%s has headstart_truth_version %d, expected 1 to %d"
                .formatted(file, truth.headstartTruthVersion(), GroundTruth.VERSION));
      }
      return tree.has(TRACE_HASH_FIELD) && !hasHashOf(tree, trace)
          ? Optional.empty()
          : Optional.of(truth);
    } catch (IOException e) {
      throw new InvalidInputException(
          "cannot read ground truth " + file + ": " + e.getMessage(), e);
    }
  }

  /** Writes the ground truth of {@code trace}, which must be complete. */
  public static void writeBeside(Path trace, GroundTruth truth) throws IOException {
    ObjectNode tree = Json.MAPPER.valueToTree(truth);
    // A pipe cannot be read again.
    if (Files.isRegularFile(trace)) {
      tree.put(TRACE_HASH_FIELD, computeHash(trace));
    }
    Json.MAPPER.writerWithDefaultPrettyPrinter().writeValue(getPathBeside(trace).toFile(), tree);
  }

  /** Returns whether the ground truth file beside {@code trace} has that trace's hash. */
  static boolean matchesTrace(Path trace) throws IOException {
    try {
      return hasHashOf(Json.MAPPER.readTree(getPathBeside(trace).toFile()), trace);
    } catch (JsonProcessingException e) {
      return false;
    }
  }

  private static boolean hasHashOf(JsonNode truth, Path trace) {
    try {
      return Files.isRegularFile(trace)
          && computeHash(trace).equals(truth.path(TRACE_HASH_FIELD).textValue());
    } catch (IOException e) {
      // The reader of the trace reports the damage.
      return false;
    }
  }

  private static String computeHash(Path trace) throws IOException {
    try (InputStream input = TraceReader.openDecompressed(trace)) {
      MessageDigest digest = Sha256.createDigest();
      input.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), digest));
      return HexFormat.of().formatHex(digest.digest());
    }
  }
}
