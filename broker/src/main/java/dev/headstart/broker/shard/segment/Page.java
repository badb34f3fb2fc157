package dev.headstart.broker.shard.segment;

import dev.headstart.core.io.CorruptDataException;
import dev.headstart.core.io.FileTrees;
import dev.headstart.core.record.SegmentRecord;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.List;

/** A range of whole records in a segment file: the unit of indexing, reading and verification. */
record Page(String fileName, int position, int lengthBytes, long firstOffset) {
  /** Reads and verifies the records. Blocks on the disk. */
  List<SegmentRecord> readRecords(Path directory) throws DamagedFileException {
    try (RandomAccessFile file = new RandomAccessFile(directory.resolve(fileName).toFile(), "r")) {
      byte[] bytes = new byte[lengthBytes];
      file.seek(position);
      file.readFully(bytes);
      return SegmentRecord.decodeAll(bytes, firstOffset);
    } catch (FileNotFoundException e) {
      // Also thrown if the process has no free descriptor.
      throw new DamagedFileException(directory, fileName, e, isMissing(directory));
    } catch (IOException | CorruptDataException e) {
      throw new DamagedFileException(directory, fileName, e, true);
    }
  }

  private boolean isMissing(Path directory) {
    try {
      return !FileTrees.exists(directory.resolve(fileName));
    } catch (IOException e) {
      return false;
    }
  }
}
