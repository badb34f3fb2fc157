# From 40 to 747 machines

Every run had a clean audit.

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

## The last two runs

On **747 machines** with its real model (`minilm`), release 0.1 held the contract through two bursts from 40,000 to
600,000 messages/s. The first had the minimum lead of 30 s. At the second peak, with 80% of the burst on one key, the broker that
was both the hot shard's leader and the controller lost power. It was restarted 16 s later.

![Load, signals, pools and latency of the run](../docs/images/full-scale.png)

Each column is one run of the six-minute `full-scale` scenario (three matches, four decoys) with a fresh seed, a 60 s cold
start, a 10 s resume and a warm price of 10%.

| | 747 machines | 150 machines |
|---|---|---|
| One-core workers | 740 | 143 |
| Peak, messages/s | 600,000 | 72,000 |
| Real tweets in bursts | Those of at most 55 bytes (median 35) | All (mean 77 bytes) |
| TLS and tokens | No | Yes |
| Fault | Power loss at 306 s | None |
| Contract | Held in 24 of 24 windows | Held in 24 of 24 windows |
| Messages; late or refused | 57,355,249; 0 | 6,860,875; 0 |
| Lost, duplicated or reordered | 0 | 0 |
| p99; in the worst burst | 895 ms; 1,199 ms | 795 ms; 887 ms |
| Longest output stall | 838 ms | 602 ms |
| Cost, core-seconds | 204,890 | 52,884 |

Both had six 8-core brokers, six shards and one 8-core replayer. The machines are AMD EPYC virtual machines on shared hosts, with a
tunnelled network and a round trip of 2 ms or more. Their speeds differ by up to a factor of 2.

**Text length decides the machine count.** Fans write less in a burst: the median real tweet shrinks from 68 to 34 bytes,
and the large run matches that. A worker then scored 1,000 to 1,130 messages/s. At that scorer's 663/s for full-length
tweets, 740 workers would score about 490,000/s, and 600,000/s with its reserve would need about 950. That was not run.
The current scorer is [2.4 times as fast](../docs/scorers.md#minilm).

**The controller.** Its largest decision during the trace reached 292 agents in 77 ms. Its successor had reconciled all 740 agents within 0.9 s of
the power loss. Resuming 660 workers within 12 s changed no leader.

**The simulator's prediction** for the same trace is 213,442 core-seconds (4% above the live cost) with the contract held,
at 1,000 messages/s per worker. It does not model text length: at the 600/s that the cluster was configured to expect, it
predicts a miss. It also predicts a p99 of 200 ms, because it models neither broker load nor the fault.

### Repeating it

[Deploy](../docs/deployment.md) the brokers and agents with these settings:

```yaml
cluster: {shards: 6}          # and six brokers
autoscaler: {worker_rate: 600/s, min_workers: 80}
prices: {broker_cores: 48}
agent: {cold_start_delay: 60s, resume_delay: 10s}
storage: {retention: 10m}
```

`min_workers` covers the baseline, because the trace opens at that rate with no warning. On new virtual machines, write to the
brokers' and the replayer's memory once beforehand, since the first access is slow. When `/v1/status` shows
`reserve_complete`, replay:

```sh
bin/headstart generate full-scale --seed 9004 --vocabulary held-out --output full.jsonl.gz
bin/headstart replay full.jsonl.gz --url URL --report full.json --compress --stripes 3 --producers 128 \
  --texts short-tweets.jsonl.gz --texts-above 25000/s
bin/headstart simulate full.jsonl.gz --report predicted.json --set autoscaler.max_workers=740 \
  --set autoscaler.min_workers=80 --set prices.broker_cores=48
```

A match's first 25,000 messages/s keep the trace's generated texts, which carry the warnings and decoys. The rest are drawn from
tweets about Manchester City v Newcastle, 2015, collected by the Clouded Minds team and not distributed here.
