package dev.headstart.cli.client;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import dev.headstart.client.ScoredMessage;
import dev.headstart.core.Failures;
import dev.headstart.core.InvalidInputException;
import dev.headstart.core.Json;
import dev.headstart.core.io.PrivateFiles;
import dev.headstart.report.OutputFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes records as JSON Lines to a temporary file, which gets its name only in {@link #commit}. A
 * name that ends in {@code .gz} gives a series of gzip members, which several threads compress. One
 * thread writes; any may call {@link #deleteTemporaryFiles}.
 */
final class ExportFile implements AutoCloseable {
  private static final int MEMBER_BYTES = 1 << 20;
  private static final int RECORD_OVERHEAD_BYTES = 200;
  private static final int MAX_PENDING_MEMBERS = 16;
  private static final int BUFFER_BYTES = 64 << 10;
  private static final ObjectWriter WRITER =
      Json.MAPPER.writer().without(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  /** DuckDB and pandas select a file's reader by these extensions. */
  private static final Pattern OTHER_FORMAT =
      Pattern.compile("(?i)\\.(csv|tsv|parquet|xlsx|zst|bz2|xz|zip)(\\.gz)?$");

  private final Path target;
  private final Path temporaryFile;
  private final Path rewrittenFile;
  private final boolean isCompressed;
  private final FileChannel channel;
  private final ExportSchema schema = new ExportSchema();
  private final Deque<CompletableFuture<byte[]>> pendingMembers = new ArrayDeque<>();
  private List<ScoredMessage> openMember = new ArrayList<>();
  private int openMemberBytes;
  private @Nullable ScoredMessage firstRecord;
  private long firstMemberBytes;

  /** Throws {@link InvalidInputException} if {@code name} cannot be written. */
  ExportFile(Path name) {
    if (Files.exists(name) && !Files.isRegularFile(name)) {
      throw new InvalidInputException(name + " is not a regular file");
    }
    if (OTHER_FORMAT.matcher(name.toString()).find()) {
      throw new InvalidInputException(
          "cannot write " + name + ": the format is JSON Lines; use .jsonl.gz or .jsonl");
    }
    OutputFiles.prepareOutput(name);
    isCompressed = name.toString().endsWith(".gz");
    try {
      target = Files.exists(name) ? name.toRealPath() : name.toAbsolutePath();
      String prefix = ".export-" + Long.toHexString(ThreadLocalRandom.current().nextLong());
      temporaryFile = target.resolveSibling(prefix + ".partial");
      rewrittenFile = target.resolveSibling(prefix + "-2.partial");
      PrivateFiles.prepareFile(temporaryFile);
      channel = FileChannel.open(temporaryFile, READ, WRITE);
    } catch (IOException e) {
      throw new InvalidInputException(describeWriteFailure(name, e), e);
    }
  }

  void addRecord(ScoredMessage record) throws IOException {
    schema.addRecord(record);
    if (firstRecord == null) {
      firstRecord = record;
      firstMemberBytes = writeBytes(channel, encodeMember(List.of(record)));
      return;
    }
    openMember.add(record);
    openMemberBytes += RECORD_OVERHEAD_BYTES + record.text().length();
    if (openMemberBytes >= MEMBER_BYTES) {
      submitMember();
      writeMembers(MAX_PENDING_MEMBERS);
    }
  }

  /** Replaces the target atomically and durably, and returns its length. */
  long commit() throws IOException {
    submitMember();
    writeMembers(0);
    try {
      if (firstRecord != null && schema.hasLateNames()) {
        rewriteFirstRecord(schema.declareLateNames(firstRecord));
        Files.move(rewrittenFile, target, ATOMIC_MOVE);
      } else {
        channel.force(true);
        Files.move(temporaryFile, target, ATOMIC_MOVE);
      }
      return Files.size(target);
    } catch (IOException e) {
      throw new IOException(describeWriteFailure(target, e), e);
    }
  }

  void deleteTemporaryFiles() {
    try {
      Files.deleteIfExists(temporaryFile);
      Files.deleteIfExists(rewrittenFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
    deleteTemporaryFiles();
  }

  private void rewriteFirstRecord(Object record) throws IOException {
    PrivateFiles.prepareFile(rewrittenFile);
    try (FileChannel rewritten = FileChannel.open(rewrittenFile, WRITE)) {
      writeBytes(rewritten, encodeMember(List.of(record)));
      for (long position = firstMemberBytes; position < channel.size(); ) {
        position += channel.transferTo(position, channel.size() - position, rewritten);
      }
      rewritten.force(true);
    }
  }

  private void submitMember() {
    List<ScoredMessage> records = openMember;
    // An empty file is not valid gzip, so an export without records has one empty member.
    if (!records.isEmpty() || firstRecord == null) {
      pendingMembers.add(CompletableFuture.supplyAsync(() -> encodeMember(records)));
    }
    openMember = new ArrayList<>();
    openMemberBytes = 0;
  }

  private void writeMembers(int maxPendingCount) throws IOException {
    while (pendingMembers.size() > maxPendingCount) {
      writeBytes(channel, pendingMembers.remove().join());
    }
  }

  private int writeBytes(FileChannel output, byte[] bytes) throws IOException {
    try {
      for (ByteBuffer buffer = ByteBuffer.wrap(bytes); buffer.hasRemaining(); ) {
        output.write(buffer);
      }
      return bytes.length;
    } catch (IOException e) {
      throw new IOException(describeWriteFailure(target, e), e);
    }
  }

  private byte[] encodeMember(List<?> records) {
    ByteArrayOutputStream member = new ByteArrayOutputStream(BUFFER_BYTES);
    try (OutputStream output = isCompressed ? new FastGzipStream(member) : member;
        JsonGenerator json = WRITER.createGenerator(output).setRootValueSeparator(null)) {
      for (Object record : records) {
        WRITER.writeValue(json, record);
        json.writeRaw('\n');
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot encode records in memory", e);
    }
    return member.toByteArray();
  }

  private static String describeWriteFailure(Path file, IOException failure) {
    return "cannot write " + file + ": " + Failures.describeFailure(failure);
  }

  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output, BUFFER_BYTES);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }
}
