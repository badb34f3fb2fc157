package dev.headstart.broker.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.headstart.broker.http.BodySink;
import dev.headstart.broker.http.InMemoryShards;
import dev.headstart.core.message.Utf8Slice;
import dev.headstart.core.record.OffsetStripe;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.NullSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScoreStreamTest {
  private static final int NO_FAILURE = -1;

  @ParameterizedTest
  @NullSource
  @ValueSource(strings = "m1")
  void abortsInsteadOfSkippingRecordsWhenDirectMemoryIsExhausted(@Nullable String match)
      throws Exception {
    FailingSink complete = runStream(match, NO_FAILURE);
    assertThat(complete.isFinished).isCompletedWithValue(true);

    for (int index = 0; index < complete.writeCount; index++) {
      FailingSink sink = runStream(match, index);

      assertThat(complete.toString(UTF_8).startsWith(sink.toString(UTF_8)))
          .as("the body is a prefix of the complete one after write %d failed", index)
          .isTrue();
      assertThat(sink.isFinished).isCompletedWithValue(sink.size() == complete.size());
    }
  }

  /** Streams two reads of shard 0, and returns when the body has ended. */
  private static FailingSink runStream(@Nullable String match, int failingWriteIndex)
      throws Exception {
    ScoresQuery query =
        new ScoresQuery(
            List.of(0),
            /* startsAtEnd= */ false,
            OptionalLong.empty(),
            OptionalLong.empty(),
            OptionalLong.empty(),
            new OffsetList(1),
            new RecordFilter(
                Utf8Slice.of(match), Utf8Slice.of(null), OffsetStripe.WHOLE_SHARD, null),
            /* follow= */ false,
            /* positions= */ false,
            GapPolicy.CONTINUE);
    InMemoryShards shards = new InMemoryShards();
    shards.endOffsets.set(0, 6000);
    ScoreStream stream =
        new ScoreStream(
            StreamResources.create(shards),
            new StreamStart(
                OffsetList.parse("start", "0:0@0", 1),
                OffsetList.parse("end", "0:6000", 1),
                List.of(),
                List.of()),
            query,
            new StreamFormat(StreamFormat.Framing.LINES, ContentCoding.IDENTITY),
            () -> {});
    FailingSink sink = new FailingSink(stream, failingWriteIndex);
    sink.getExecutor().execute(() -> stream.onOpen(sink));
    sink.isFinished.get(30, TimeUnit.SECONDS);
    return sink;
  }

  /** Collects a body without its keep-alives. One write fails as a buffer's allocation does. */
  private static final class FailingSink extends ByteArrayOutputStream implements BodySink {
    /** Completes with false if the body is aborted. */
    private final CompletableFuture<Boolean> isFinished = new CompletableFuture<>();

    private final ScoreStream stream;
    private final int failingWriteIndex;
    private int writeCount;
    private boolean isClosed;

    FailingSink(ScoreStream stream, int failingWriteIndex) {
      this.stream = stream;
      this.failingWriteIndex = failingWriteIndex;
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      if (isClosed || length == 1) {
        return;
      }
      if (writeCount++ == failingWriteIndex) {
        throw new OutOfMemoryError("Cannot reserve " + length + " bytes of direct buffer memory");
      }
      super.write(bytes, offset, length);
    }

    @Override
    public Executor getExecutor() {
      return stream.findExecutor().orElseThrow();
    }

    @Override
    public boolean isWritable() {
      return true;
    }

    @Override
    public OutputStream getOutputStream() {
      return this;
    }

    @Override
    public void finishBody() {
      closeStream();
      isFinished.complete(true);
    }

    @Override
    public void abortBody() {
      closeStream();
      isFinished.complete(false);
    }

    private void closeStream() {
      isClosed = true;
      stream.onClose();
    }
  }
}
