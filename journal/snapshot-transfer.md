# Snapshots and their transfer

## Problem

A shard is a small checkpoint plus a day of segment files: about 75 GB in 1,500 files at the baseline rate. The log must
be purged every few seconds at the peak, and a broker that was away for a minute must not copy a day.

## Options

These were weighed from Ratis's source, not measured against each other.

| Option | Verdict |
|---|---|
| Ratis sends the snapshot | It sends every file, from the leader. |
| Ratis notifies, and the state machine fetches and reloads in place | Incremental, but every state machine needs a second way to restore itself while readers use it. |
| Hard links into a snapshot directory | 1,500 links every 10 s, and the open file still grows. |
| **A manifest of file prefixes** | Chosen. |

A snapshot is the checkpoint and a (name, length, CRC-32C) for each file. Saving syncs and checksums only the bytes
appended since the last one. Restoring truncates to the listed lengths and reads no content. The replication layer
deletes a file once a durable snapshot omits it, so retention cannot remove what a restart needs.

A follower that is behind the leader's log keeps the files whose checksum matches, and fetches the rest. At first it used only the other
follower, to spare the leader's link; [catch-up.md](catch-up.md) explains why it now uses both. It keeps voting meanwhile. It repeats with the newer manifest until
a pass takes under 3 s, so that the leader still has the log that follows. Installing is a restart of that one replica,
so there is one restore path, and every ordinary restart tests it. The staged manifest is the commit point after a crash.

## Repair

A damaged prefix is overwritten in place with another replica's bytes, if they match the local manifest's checksum. That
works because files are a function of the log, and it needs no restart.

Otherwise the replica installs another's snapshot. Our first design also discarded the log then. But a bug that reported
damage on all three replicas would have erased acknowledged entries. The log is now kept whenever it contains the
snapshot's last entry, so a repair never forgets anything.

Two more cases came from review. Bytes that are damaged before their first snapshot get a matching checksum, so two
followers could copy the damage from each other forever; repairs now pick a random source. And a file that nobody could
repair blocked all snapshots, and so retention; a request now expires after 30 s.

A torn log is cut at the first bad entry rather than deleted, because a power loss can tear all three logs at once. The
scan runs only after Ratis has failed to load the log, so a clean start reads it once.

A corrupt manifest costs a full copy, although the files may be intact. It is rare, and two other replicas remain.
