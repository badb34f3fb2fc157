# Entry batching

## The problem

The CPU cost of Ratis follows its entry count more than its bytes, which asks for few entries. A producer waits for two
commits in a row (register, append), and a consumer for a third (scores), which asks for short waits. A producer has one
batch in flight, so the wait also caps the throughput of one that sends batches of a fixed size.

## Options

| Option | Verdict |
|---|---|
| One entry per command | Not built: four entries for each batch and one for each task, over 12,000 a second at the peak. |
| A fixed timer | Not built: a lone batch on an idle shard would wait for it three times. |
| One entry in flight, and the next when it commits | Not built: a fast disk then makes the most entries, and network and disk never overlap. |
| A minimum interval since the last entry, and up to four entries in flight | Chosen. The first command after a lull leaves at once, the entry rate is bounded, and entries grow (to 2 MiB) when the disk is slow. |

Registrations, messages and scores share each entry.

## The interval

`bin/benchmark limit --rates 600k/s,600k/s --seed 1 --set storage.entry_interval=...` at commit a54cf50, alternately, on one
idle 32-core machine, with real tweets and the `paced` scorer without its wait. The first plateau includes JIT compilation.

| Three runs each | 10 ms | 25 ms |
|---|---|---|
| Second plateau, p99 in ms | 192, 177, 246 | 226, 271, 221 |
| Second plateau, brokers' peak cores | 7.35, 7.50, 7.06 | 6.15, 5.62, 5.73 |
| First plateau, p99 in ms | 1,751, 210, 187 | 206, 231, 254 |
| First plateau, brokers' peak cores | 14.07, 11.68, 11.00 | 9.88, 9.13, 9.41 |

The first pair of runs lost 30 CPU-seconds to other tenants of the host.

By the medians, 25 ms saves 1.6 cores and adds 34 ms to the p99, though the p99 ranges overlap. The default stays at
10 ms. Broker cores are billed whether they are used or not, and a busy shard at 25 ms would hold a producer to about 20
batches a second where 10 ms allows 50. Brokers that are short of CPU should set `storage.entry_interval: 25ms`.
Intervals below 10 ms, and other numbers of entries in flight, were not tried.

A token bucket of three entries has since replaced the minimum interval; see [write-path.md](write-path.md). The default is now 25 ms; see [shard-count.md](shard-count.md).
