# Where the time goes

## The question

The shipped scorer needs about 80 cores at 600,000 messages/s, so one 32-core machine can run the main job only with workers that wait instead of
computing, and its brokers share one disk and the loopback network. Only separate machines can show:

1. With real scoring, how is a message's latency divided among saving, queueing, scoring and committing, and how far is each from its limit?
2. What do the brokers' machines spend their time on, and why are the slowest messages slow?
3. What stops the brokers first at higher rates, with one hot key and with 1,000 matches?

## Method

Commit ff74bfa6 ran with finer buckets in its latency histograms and no other change. It has most of 0.5's fixes and none of its speed work.

| Machines | Role |
|---|---|
| 3 of 4 cores | Brokers with the default three shards, without TLS. |
| 13 of 8 cores | 104 slots for workers with the shipped scorer, a 60 s cold start and a 10 s resume. `worker_rate` was set to 7,000/s. |
| 3 of 6 cores | `replay`, one part per shard. |

They were AMD EPYC virtual machines on shared hosts, whose tunnelled network uses the same cores. An HTTP round trip took 3 ms on two brokers and 7 ms on the third.
A synced write of 200 kB took 1.7 to 4.6 ms, and the disks wrote 300 MB/s.

The job is `steepest-burst` with seed 41: 23.7 million messages, rising from 40,000 to 600,000/s in 10 s, with 80% on one key. Above 20,000/s per match, the texts were real
tweets (collected by the Clouded Minds team). Every machine sampled `/proc` each second, and the brokers also their threads and `headstart_scoring_stage_seconds`.
Unless stated, figures are for the 20 s from 5 s before the peak, which average 543,000/s. **Each row is one run.** Every audit was clean.

## The main job

| Run, in this order | Contract | Worst burst's p99 at the client | Steal on the brokers |
|---|---|---|---|
| 1. A new cluster that scales itself | **Missed:** 6.6% refused, 0.3% late | 1,935 ms | 1% to 7% |
| 2. The same again | Held | 771 ms | 2% to 13% |
| 3. All 104 workers pinned hot | Held | 359 ms | 9% to 26% |
| 4. Pinned, and the hot shard's leader frozen at the peak | Held | 377 ms | 1% to 3% |

The table below is run 2, in milliseconds. "Last" is the upper bound of the highest occupied bucket, so the tail is the span from 90% to it. A limit counts what no design
with two synced copies and remote workers can avoid: 3 ms for each round trip, and 2 ms for each sync.

| Phase | Limit | Half | 90% | 99% | Last | Half, at 40,000/s | Half and 99%, run 3 | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| Save | 8: forwarding, and one commit | 22 | 49 | 97 | 200 | 3 | 31, 148 | Probably slower machines: this tail follows the steal from run to run. In run 4 it was the election (99%: 185; last: 500). |
| Queue | 0 | 56 | 362 | 483 | 700 | 0 | 1, 24 | Waiting for workers. 70 were hot, for 492,000/s, until the second step of resumes ended at the peak. |
| Score | 3: one round trip | 123 | 237 | 396 | 700 | 16 | 73, 171 | More work. The phase starts when a task is sent, and a busy worker holds several tasks. |
| Commit | 5: one commit | 12 | 28 | 70 | 100 | 7 | 16, 69 | Not isolated. It includes waiting for the scores of earlier offsets. |
| **All** | **16** | **233** | **619** | **734** | **1,000** | 28 | 125, 295 | |

At 40,000/s half of the saves beat their limit. A stage is computed from the clocks of two brokers, so it is uncertain by a few milliseconds.

| Share of the machines' time, run 2 | Computing | In the kernel | Network tunnel and interrupts | Idle, waiting for the disk | Idle otherwise | Withheld by the host |
|---|---|---|---|---|---|---|
| Brokers | 16% to 18% | 6% to 7% | 10% to 11% | 3% to 4% | 41% to 56% | 2% to 13% |
| Workers | 74% | 1% | 2% | 0% | 19% | 4% |

The remainder is the kernel's own threads and the sampler. Each broker's disk was busy for 20% to 34% of the time, and wrote 43 MB/s. The hot leader sent 52 MB/s.
The workers' idle time is the slots that the planner left suspended.

| Resource | Limit | Measured | Ratio |
|---|---|---|---|
| Workers' cores in the window | 79, at the learned 6,850/s | 78 busy, of 70 to 92 hot | 1.0 to 1.2 |
| Workers' core-seconds for the whole job | 3,460 | 5,590 hot and warm | 1.6 |
| Brokers' cores at 543,000/s | 0.6: the [libraries' and the kernel's cost](../docs/benchmarks.md#stages-and-their-rooflines), 1,100 ns a message | 2.85 | **4.7** |
| Brokers' cores at 40,000/s | 0.05 | 1.35 | **30** |
| Disk bytes per message and broker | 35: the compressed message | 80 | 2.3 |

| Brokers' cores, by thread | Ratis and apply | HTTP | Transport | Dispatch | Control | Compiler and GC | Others |
|---|---|---|---|---|---|---|---|
| 40,000/s | 0.60 | 0.15 | 0.22 | 0.05 | 0.10 | 0.10 | 0.13 |
| 543,000/s | 0.87 | 0.76 | 0.43 | 0.27 | 0.14 | 0.17 | 0.21 |

## Beyond the main job

The same brokers then ran 30 s plateaus with twelve workers that score for free, and no admission limit. Zipf traffic had 1,000 matches of 27 players.

| Traffic | Offered | Scored | p99 inside the cluster, ms | Late at the client | Brokers' cores | Of those, HTTP; Ratis and apply | Least idle broker | Largest steal of a broker; of the first replayer |
|---|---|---|---|---|---|---|---|---|
| 80% on one key | 600,000 | 601,000 | 194 | 0% | 3.7 | 1.0; 1.1 | 26% | 31%; 1% |
| | 1,200,000 | 1,206,000 | 195 | **19%** | 4.5 | 1.7; 1.2 | 25% | 23%; 16% |
| | 1,600,000 | 1,582,000 | 611 | **61%** | 5.5 | 2.2; 1.3 | 15% | 9%; 30% |
| | 2,000,000 | **1,454,000** | 1,195 | **79%** | 5.0 | 2.1; 1.1 | 8% | 37%; 33% |
| Zipf | 600,000 | 581,000 | 169 | **1.8%** | 4.8 | 1.5; 1.2 | 26% | 19%; 8% |
| | 1,200,000 | 1,148,000 | 393 | **20%** | 5.5 | 2.0; 1.3 | 13% | 6%; 1% |

## Answers

1. **The main job's latency is spent on purpose.** With enough workers the median is 125 ms, and the planner lets it rise to save workers. The deadline is 2 s, so the lever is
   cost, and latency can pay for it: saving and committing take 34 ms of the 2,000.
2. **The brokers are busy with fixed costs, so give each less to do.** Ratis and apply take 0.6 cores at 40,000/s and only 1.2 at thirty times that rate, so they pay per entry and
   not per message. Fewer entries and fewer shards address the baseline, which is most of a night. What grows with the rate is HTTP, at 1.4 µs a message, which binary ingest addresses.
3. **Three 4-core brokers stop near 1,600,000/s for lack of CPU,** of which the tunnel and the host take a quarter or more. No thread exceeded 25% of a core, but
   HTTP threads waited for a core up to twice as long as they ran. The disks were at most half busy.
4. **The replayer misses the deadline before the cluster does.** From 1,200,000/s, and with Zipf keys from 600,000/s, clients saw seconds where the hot shard's leader counted no late message.
   Whether its producers or its consumers were behind was not isolated. No higher target can be judged until the tool says so itself.

## A hard case: the first burst of a new cluster

I expected run 1 to hold, as it does with workers that wait instead of computing. In the quiet minute before the burst, ten workers scored generated texts on otherwise idle
machines, and the controller learned 9,600/s for each, above the configured 7,000. So it resumed only 49. In the burst each scored 7,500/s, and with 85 of them 6,500/s.
Run 2 held, because the controller had by then learned the rate under load.

My first guess was that the tweets are longer than the generated texts, but they average 77 bytes against 71. Three causes remain, and these runs do not separate them: the
resumed workers had not yet compiled their scorer, busy cores may be hardware threads of one physical core, and real tweets have a larger vocabulary. Whichever it is, a rate that
a few lightly loaded workers show should not raise the planned rate above the configured one. [That limit was added later](admission-window.md#a-new-clusters-first-burst).
