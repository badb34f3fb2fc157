# A failed file operation is not missing data

## Problem

Kills, partitions and wiped disks lost nothing. Brokers with zero to two free descriptors erased intact Raft logs, all three at once:
acknowledged messages vanished and offsets were reused. The rejoin guard tolerates one replica that loses data, but a limit of open
files, a full disk or a network volume fails on every broker together.

Reading our code and Ratis 3.3.1 found more of the kind than the descriptor case:

| Where | A failed... | Was taken for | Effect |
|---|---|---|---|
| Ratis, `StorageImplUtils` | `listFiles` | No directory | RECOVER becomes FORMAT: log and term deleted |
| Ratis, `LogSegmentPath` | `File.length` | An empty open segment | Segment deleted |
| Ratis, term and member files | `File.exists` | No file | Term 0 and no vote; no members |
| Ratis, `AtomicFileOutputStream` | write | Nothing; `close` renames anyway | An empty file replaces the term and vote |
| Ratis, log worker | truncation | An obsolete task | Its flush index exceeds the disk's |
| Ratis, apply thread | write of the member file during a close | | The close hangs, and the thread spins |
| Ratis, log | load | | A thread, the write buffer and the loaded entries leak at each retry |
| `RaftNode` | load, unless a `FileSystemException` | Corruption | The log is "repaired" |
| `SegmentFile` | open or read inside Ratis's reader | The end of the valid prefix | Log truncated |
| `SnapshotStore`, `LogTransfer`, the marker | `Files.exists` | No file | A staged file is deleted uninstalled; a replica counts as wiped |
| `Replica` | write of the term file | Lost data, because the term in memory counted as synced | The group waits for all three replicas |
| `Replica` | anything after a planned stop, as for a snapshot | Lost data | The same |
| `Page` | open | A damaged segment file | A whole snapshot is fetched, and the replica restarts |

## Options

1. **Classify exceptions.** This was the design. `java.io.File` throws nothing, and a failed read is a plain `IOException`, as is a
   checksum error. No list of types can be right.
2. **Give Ratis a second, absent volume.** It then refuses to format, in one line. It closes only the first row. Kept, because the
   log's files then stay in place for other replicas to copy.
3. **Rename the open segment to a closed one before each load.** It avoids the second row only. Not built.
4. **Replace Ratis's storage classes.** They are package-private, so this needs shadowed classes or a fork. Not built.
5. **Never let Ratis judge, and make its load undoable.** Chosen:
   - Our parser reads each segment whole and then parses the bytes in memory, so an I/O error cannot end a prefix. All repair happens
     there, before Ratis starts. Any failure of Ratis is then simply retried.
   - The log is hard-linked into `raft.staged` while Ratis loads it. The links go only if Ratis reports the term, vote and last index
     that we read. Otherwise the next start installs them, by the mechanism that already installed a copied log. That covers the
     rows that we know, and any other deletion during a load.
   - `FileEraser` is the only class that deletes, truncates or renames. It takes `FileContent`, which only a successful read creates,
     and reads each such file again. The manifest is part of the proof, because "the log does not continue the snapshot" is only
     true if the snapshot is what we believe. `ArchitectureTest` bans the other calls, and every query that hides a failure.
   - A replica remembers what its last node had synced, at every stop, and ends its run only if the next node has less. It
     restores the vote from that memory if Ratis has emptied the file.

A start also writes the open segment's own bytes again before it syncs them, because Linux marks pages clean after a failed fsync.
No test shows this: it needs a failing block device.

A read error in a state file does start a repair, because a bad sector fails every read. The repair only overwrites the file with bytes
that have the listed checksum.

Cost: the log is read twice at start. Opening a 512 MiB log from the page cache took a median of 1.05 s, against 0.95 s (five runs each
on a busy machine; the ranges overlap). An earlier pair of runs showed the old code 6 times slower, which was only the machine's load.

## The test

`FileFaultTest` runs a production `Replica` under a scripted leader that never resends an acknowledged entry. In a cluster, the other
replicas would refill an erased log and hide the loss. A `FileSystemProvider` cannot reach `java.io.File`, and `LD_PRELOAD` needs a C
compiler, so Byte Buddy instruments the JDK's classes. Each operation fails alone, and as the first of 2 to 5:

| Phase | Cases |
|---|---|
| Start | 394 |
| Vote, truncate, append and roll | 140 |
| Save snapshots and purge | 252 |
| Install a snapshot | 566 |
| Copy a log | 1,040 |
| Repair a torn log and a short state file | 504 |

All 2,896 pass, in 6.5 minutes. The default build runs 9 named cases and a seeded 48. Release 0.2 failed 9 of those 48. The named
cases show what each change does:

| Removed | Cases that then fail |
|---|---|
| The links and the second volume | `listFiles`, `length` |
| The comparison after the load | `length`, `exists` of the term file |
| Restoring the vote | A failed write of the term file |
| The synced term, too | A failed open of it |
| The pending truncation | A failed rename of the truncated segment |

Wrong guesses: two of these cases at first passed without their fix. The scripted candidate asked again after 10 ms, which rewrote the
term file before the node noticed its failure; it now asks each node once. A start in term 0 was invisible, because a report raises the
term to the last entry's; the test now checks the vote.

With real processes, `strace -e inject` failed every 7th to 61st `stat`, `open`, `fsync`, `rename`, `unlink`, `pread` or `pwrite`, on all
three brokers for 100 s. Replicas restarted at least 325 times, none reported lost entries, and all 8,520 acknowledged messages were read once.
After 112 s at the limit of open files the cluster was ready in 1.5 s, with all 5,685.

## Limits

- The sweep covers a follower with a test state machine. Leaders and shard files have only the two runs with real processes.
- A file that can never be opened, as with a wrong owner, stops its replica or its reads until an operator fixes it.
- The term file has no checksum. The rejoin guard covers a wrong term after a process restart.
