package dev.headstart.replication.replica;

import dev.headstart.replication.GroupId;
import java.io.IOException;
import java.nio.file.FileStore;
import java.nio.file.Files;
import org.jspecify.annotations.Nullable;

/** The disk space that one replica may use. Thread-safe; methods block on a {@code statvfs}. */
public final class DiskSpace {
  /**
   * Below this a replica takes no entries. A failed write would close it, and without free space it
   * could neither start again nor serve reads.
   */
  public static final long MIN_FREE_BYTES = 256 << 10;

  /** What a replica leaves free while it {@linkplain GroupDirectory#keepsDiskReserve can}. */
  static final long RESERVE_BYTES = 128 << 20;

  private final ReplicaContext context;
  private final GroupId group;
  private volatile @Nullable FileStore fileStore;

  DiskSpace(ReplicaContext context, GroupId group) {
    this.context = context;
    this.group = group;
  }

  boolean acceptsEntries() {
    return measureFreeBytes() >= 0;
  }

  /** Returns the space above the reserve, which is negative below it. */
  long measureFreeBytes() {
    return measureUsableBytes() - context.groups().getDiskReserveBytes(group);
  }

  /** If the file system cannot tell, the write itself decides. */
  private long measureUsableBytes() {
    try {
      FileStore store = fileStore;
      if (store == null) {
        store = Files.getFileStore(context.directory());
        fileStore = store;
      }
      return store.getUsableSpace();
    } catch (IOException e) {
      return Long.MAX_VALUE;
    }
  }
}
