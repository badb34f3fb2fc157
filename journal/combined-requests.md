# Combining small requests

## Problem

Requests of 1 to 20 messages stopped at 3,000 a second per broker core. Each had its own Zstandard frame, call, log command and segment record on every shard that it touched.
Ten tweets compress to 53 bytes each in 1,150 ns each, and a thousand to 35 bytes in 270 ns.

## Options

| Option | Verdict |
|---|---|
| Several commands in one call | Saves the calls, and keeps the small frames and records. Not built. |
| One chunk, with ranges to skip for the batches that turn out to be retries | Changes the segment format and every reader, for a rare case. Not built. |
| **One chunk, and a command that saves all of its batches or none** | Built. After "none", each batch goes by the old commands, and gets its own error. |

`CombinedApplier` first registers each member, as `Register` would. It appends the chunks only if every member is new on the shard, and succeeds without a change if every one is an exact
repetition, as after a failover. A registration without its append is a state that a failed broker also leaves, so no new state is reachable, and nothing has to be undone.

- **One result serves all members.** So their receipts must be equal, and a batch that was refused before, whose receipt has its own time, goes alone. So does an attempt older than 200 ms, which is probably a retry and would fail its group.
- **Arrival times** are stored for each member. Members within 10 ms share the earliest one's, which is also the shortest wait that a single command records.
- **Admission, sampling and the limits on keys** come before the combiner, for each batch.
- **A broker sends one command to a shard every 5 ms,** or when a chunk is full. A batch after a longer pause goes at once, so a quiet cluster has no added latency. Waiting for the previous command's commit instead would add a whole commit to each round.

A producer that retries without `age_ms` at another broker, or reuses sequences, can make its groups fail. Those batches then cost what they did before, plus the failed command.

## The fixed cost of a request

The profile of the HTTP threads is flat. Removed were three regular expressions (one compiled for each request), two insertions into the timer queue, five acquisitions of the in-flight budget's lock,
a lookup of the status counter, Jackson for the acknowledgement, and a scan of every group's disks. None had more than 5% of the samples. They were not timed separately.

## Measurements

**One machine,** which other jobs overloaded. Three brokers with `ActiveProcessorCount=4`, JSON from a load generator in C, real tweets, 80% on one key. Cores exclude the JIT compiler.
The rows of one load average ran at the same time. Each is one run, and in each the scored count equalled the acknowledged one.

| Load average | Version, shards | Producers | Messages/s | Requests/s per core | Acknowledgement p99, ms |
|---|---|---|---|---|---|
| 108 | 0.4, three | 1,500 | 61,000 | 1,960 | 611 |
| | Combined, one | | 103,000 | 4,970 | 268 |
| 129 | 0.4, three | 3,000 | 61,000 | 2,070 | 979 |
| | Combined, one | | 103,000 | 4,530 | 614 |
| 163 | Combined, three | 3,000 | 110,000 | 3,840 | 584 |
| 92 | 0.4, three | 3,000 | 190,000 | 2,990 | 351 |
| | Combined, one | | 264,000 | **7,060** | 151 |
| 259, with elections | Combined, one | 4,000 | 67,000 | 4,420 | 920 |

**The target of 12,000 is missed in these runs.** In the best one the HTTP threads took 60 µs a request, the three replicas' Ratis and apply threads 22 µs, and the transport 14 µs.
The compiler was still busy after a minute. What remains on the HTTP threads is Netty's decoding and encoding, the system calls, and the futures of admission and saving, none above 20%.

JSON in batches of 1,000 took 6.2 µs a message in 0.4 (three shards) and 5.3 µs now (one shard), side by side at a load average of 85, where only 0.4 reached the offered 600,000/s.
That is 15% less, against a target of 30%. In four other runs with large batches, one of them of 0.4, scoring was still behind when the counts were compared, so those counts are unchecked.

A wrong guess: the first runs showed 210 µs a request on the HTTP threads, and I suspected the kernel. `local` had seen four processors, and had started the brokers without the C2 compiler.
