# From 40 to 747 machines

docs/full-scale.md has the last two runs. Every run had a clean audit.

| Commit | Machines | Scorer and peak | Result |
|---|---|---|---|
| `abc49af` | 40: 3 brokers, 36 workers | `minilm`, 18,000/s | Both bursts held (p99 491 ms), also through a power loss of the hot shard's leader (stall 406 ms). The first minute **missed**: 95% on time. |
| `abc49af` | The same, 19 workers on each | `paced`, 600,000/s | Held, with a p99 of 1,351 ms and 10,113 late messages. |
| `229169e` | 150: 6 brokers, 143 workers, TLS | `minilm`, 72,000/s | Held; none late. |
| `5db924d` | 747: 6 brokers, 740 workers | `minilm`, 600,000/s | Held at the first attempt; none late. |

## The opening minute

The first run used the default floor of two hot workers, and a configured 700 messages/s per worker against a real 556.
Traffic that starts at the full baseline is an unwarned step, so ingress refused 1,460 messages until workers had resumed.
The feedback loop corrected the rate and launched nine more workers in time for the first burst. Later runs set
`min_workers` to the baseline's fleet.

## Three brokers or six

The `paced` run rehearsed the full rate on 40 machines. Its three 8-core brokers were 50% to 80% busy, about half of that in
the kernel, and lost up to 14% to other tenants. Two of them could not be expected to carry the peak after a power loss, so the large run
had six. There the hot shard's leader was 56% busy before the fault, and its successor 68% after it. Three brokers with a
fault at 600,000/s and 740 separate workers were not tried. Six brokers cost 48 cores, twice what the simulated nights assume.

A wrong guess on the way: the collector's log showed times of up to 438 ms, which looked like pauses. They were concurrent
marking cycles, and no pause reached 100 ms.

## Which texts

| Option | Assessment |
|---|---|
| The trace's own texts | A weighted line repeats one text thousands of times, so replication and output would compress unrealistically. |
| `--texts` for every message | Realistic bytes, but it erases the text warnings and decoys. |
| `--texts` above 25,000/s per match | Chosen, and added as `--texts-above`. The baseline keeps its signals, and about 90% of a peak is real tweets. |

With full-length tweets the model needs about 950 of these machines, which leaves almost no slack under the limit of 1,000.
Real bursts have shorter texts (median 34 bytes), so the large run drew from the 11,261 tweets of at most 55 bytes (median 35).
This is the easier of the two loads. The 40- and 150-machine runs used all tweets.

The controller knew only the baseline's longer texts before the first burst. It measured 550 to 640 messages/s per worker, warned
that the ceiling was out of reach, and resumed all 740 workers. For the second burst it had learned about 1,000/s and used 579. The
opposite change, to longer texts in a burst, would make it underestimate the fleet; that case was not run at this scale.

## What the run does not show

The power loss was not silent: the machine returned at once with nothing running, so its peers got connection resets.
Partitions were tested at 150,000/s (journal/fault-testing.md). The run was not repeated, so its spread is unknown.
