# Output encoding and the scores stream

## Problem

With 80% of a burst on one key, one shard emits 480,000 records a second, and one response carries them in order. Every
cost on that path is serial.

## Encoding

Nanoseconds per record from `bin/benchmark stages`, idle machine, real tweets, one JVM for each figure.

| Option | JSON Lines | Server-Sent Events | With gzip level 1 | With Zstandard level 1 |
|---|---|---|---|---|
| Jackson's generator (`baseline`) | 693 | 968 | 2,762 | |
| Constant field names, strings copied in runs (dd6ca09) | 421 | 463 | 3,570 (2,548 to 3,620) | 1,066 |

The gzip figures differ by noise, since the deflater is the same and dominates both. Half of what remains in the plain
case is the shortest decimal of one float and one double. Fixed digits would be faster, but `key_score` could then not
be recomputed exactly, so that was not tried.

Gzip needs more than one core for the hot shard's stream. Zstandard (8108bc7) was already a dependency of the brokers,
and the Java client now asks for it.

## Threads

Streams first ran on the connection's event loop, of which a broker has four. On 8-core machines, one of four gzip
stripes took 45% to 60% of a loop. A failover put three stripes on one broker, and latency then grew without bound (p99
14 s). Two stripes on one loop would explain that, though it was not confirmed. More loops only make a collision less
likely, so each stream got its own thread (8108bc7); `limits.max_consumers` bounds them. Fault runs on separate machines
had streams fall behind after partitions and rolling restarts before that commit and not after it, but other changes
landed between those runs too.

### Many streams that catch up together

A thread for each stream lets 256 encoders compete with the broker's heartbeats. In the test, 255 consumers started at random
offsets of incompressible 64 KiB lines, while one producer and one uncompressed live consumer used the same broker. Five brokers
shared four cores of a shared machine. Each option ran once, with two gzip rounds and one zstd round. Figures are the longest
acknowledgement and the longest time to the live consumer, in seconds.

| Option | gzip | zstd | gzip again | Streams refused or aborted |
|---|---|---|---|---|
| No limit | over 8; aborted twice | 3.2; 3.6 | 2.5; 2.8 | 162 |
| Each task takes one of four fair permits | 1.2; 17.4 | 0.6; 5.4 | 0.7; 14.9 | 0 |
| Each deflate call takes one of four | 1.3; 1.4 | 5.0; 5.2 | not measured | 0 |
| Each deflate call takes one of two | 2.2; 2.2 | 2.9; 3.0 | not measured | 0 |
| **A task takes one of four for each 2 ms after its first** | 2.0; 2.0 | 1.5; 1.5 | 1.0; 1.0 | 0 |

A permit for each task protects the broker, but queues the live consumer's short tasks behind 255 long ones. Limiting gzip alone
assumed that zstd is too cheap to matter, which was wrong. With time slices the gzip rounds took 57 and 36 s instead of 21 s, partly
because no stream was dropped. There is one permit for each processor, so nothing waits while busy streams are fewer. A slice ends
only at a write, so a `match` filter that scans without output is not limited.

## Reading

The first version dropped the rest of a read when the connection filled up, and read it again later, so that a stalled
consumer held nothing. That assumed that a full connection is rare. But 128 KiB of compressed records are about 800 KB
of JSON, and the connection then buffered 256 KiB, so a consumer that was behind fetched most records three times. On a
lagging broker each fetch is a round trip to the leader.

Since 0a06b75 a read is kept until it is written, and the next starts before encoding does. Only the decompressed cursor
is given up, through a weak reference. The gain of this change by itself was not measured.

The 1 MiB reads of a stream that is behind share 32 permits. At first a read kept its permit until it was written, so 32 stalled
consumers left every other stream with 128 KiB reads for as long as they stayed connected; a test reproduced it. A stream that holds
a permit and has written nothing for 1 s now drops its results and reads them again in small reads. Dropping them whenever the
connection is full would repeat the first version's mistake.

## Keep-alives

A timer would keep a consumer attached to a broker that is cut off. So a keep-alive is sent only in answer to a read
that completed, and an empty read must be confirmed by the shard's leader. That is not enough when one shard is stuck
and the others flow, because their records hide the silence. Aborting the response would also end plain curl consumers
in every slow election. Instead, the whole stream stays silent while any read is 500 ms old: a client with a timeout
leaves, and one without continues later.

The Java client's format, the permits and the time slice are superseded by [shared-reads.md](shared-reads.md).
