package dev.headstart.client;

import dev.headstart.core.message.ChunkBodies;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Iterator;

/**
 * A producer that continues an input after the lines that earlier producers with its id have saved.
 * See {@link HeadstartClient#resumeProducer}.
 *
 * @param savedLineCount the lines of the input that are already saved
 */
public record ResumedProducer(Producer producer, long savedLineCount) {
  static ResumedProducer resumeInput(BatchSender sender, Iterator<byte[]> lines)
      throws IOException {
    LineSequencer sequencer = new LineSequencer(sender.fetchTimelineId());
    long sequence = sender.fetchLatestSequence();
    sequencer.setLastSequence(sequence);
    sender.setSequencer(sequencer);
    if (sequence > 0) {
      while (sequencer.getSavedLineCount() < LineSequencer.countEarlierLines(sequence)
          && lines.hasNext()) {
        byte[] line = lines.next();
        sequencer.addSavedLines(line, line.length);
        sequencer.addSavedLines(new byte[] {'\n'}, 1);
      }
      if (sequencer.getSavedLineCount() != LineSequencer.countEarlierLines(sequence)
          || !completeBatch(sender, sequence, sequencer, lines)) {
        throw new RequestRejectedException(
            409,
            "the input differs from the one that this producer has saved, up to its batch from line %d; or the cluster has been recovered or restored since, and may lack some of those lines; or a proxy now rejects %s, in which that batch was sent"
                .formatted(LineSequencer.countEarlierLines(sequence) + 1, ChunkBodies.MEDIA_TYPE));
      }
    }
    return new ResumedProducer(Producer.start(sender), sequencer.getSavedLineCount());
  }

  /** The latest batch may be partly saved, and only the same body completes it. */
  private static boolean completeBatch(
      BatchSender sender, long sequence, LineSequencer sequencer, Iterator<byte[]> lines)
      throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    int lineCount = 0;
    for (int length = 0;
        length <= BatchSizer.MAX_LINE_LIMIT && body.size() <= BatchSizer.MAX_BYTE_LIMIT;
        length = BatchLengths.getNextLength(length)) {
      for (; lineCount < length && lines.hasNext(); lineCount++) {
        body.writeBytes(lines.next());
        body.write('\n');
      }
      if (lineCount < length) {
        return false;
      }
      if (sender.repeatBatch(sequence, body.toByteArray())) {
        sequencer.addSavedLines(body.toByteArray(), body.size());
        return true;
      }
    }
    return false;
  }
}
