# The product with lanes, on separate machines

## The questions

On one 32-core machine, all brokers share one disk and the loopback network, and twelve brokers, the workers and the replayer together need more than its cores
at 3,000,000 messages/s. Only separate machines can show:

1. Do twelve 4-core brokers with lanes hold the contract at 3,000,000/s with 80% on one key, also while the shard's leader, a lane's leader or a worker machine fails?
2. What is the highest rate on 3, 6 and 12 brokers, and what stops it?
3. Does the new default of one shard hold `steepest-burst` through its leader's failure on three 4-core brokers? One shard once failed that.

## Method

Commit 68babb04, without the later fixes of admission, ran without TLS on twelve brokers of 4 cores, four worker machines and three load machines of 8 cores. They were virtual machines on shared hosts,
whose tunnelled network uses the same cores. **In most runs, the hosts withheld 35% to 60% of some machine's CPU.** Texts were real tweets (collected by the Clouded Minds team).
Each run rose to its rate in 8 s and held it for 24 s. A fault came at 16 s and lasted 5 s; the slow broker ran a quarter of the time for 15 s. **Each row is one run.**

**The audit is partial.** Two parts of `replay` that each read everything saturated their machines at 3,000,000/s, and saw a p99 of 24 s. So one of seven parts read every record,
and the other six only sent, through a local patch. Offsets and key state were checked for all records; loss, duplication and latency only for the reading part's seventh.
Every audit that finished was clean. Unless stated, 24 workers scored for free, and admission did not refuse for capacity.

## Twelve brokers with lanes

| Traffic | Fault | Contract | p99, ms |
|---|---|---|---|
| 2,000,000/s, 80% on one key | | Held | 735 |
| 3,000,000/s | | Held | 859 |
| | The shard's leader is killed; frozen | Held; held | 1,183; 1,119 |
| | A lane's leader is killed; frozen; slow | Held; held; held | 375; 1,143; 1,319 |
| | A worker machine is killed; frozen | Held; held | 567; 1,047 |
| 4,500,000/s | | Held | 1,303 |
| 6,000,000/s | | **Missed:** 33% on time | 6,591 |
| 3,000,000/s over 1,000 Zipf matches, 2,002 producers | | **Missed:** 14% on time | 7,903 |
| 2,000,000/s; 3,000,000/s, on 400 `paced` workers with default admission | | **Missed:** 33%; 38% refused | 18,175; 3,407 |
| The same at 3,000,000/s | The shard's leader is killed | **Missed:** 40% refused | 21,759 |
| 3,000,000/s on 12 free workers, whose machines also sent load | None; the shard's leader is killed; frozen | Held; **missed; missed** | 1,215; 2,687; 4,383 |

Five more runs with 12 workers are void: my script failed to restart a killed agent, which left nine workers and a growing backlog. Three of them missed with a p99 of 19 to 24 s, and two
have no verdict. A fourth run with 400 workers did not start, because its predecessor was still draining.

At 3,000,000/s each broker's JVM used 0.8 to 2.1 cores, and wrote 35 to 100 MB/s.

- **At 6,000,000/s the brokers acknowledged everything on schedule,** so lanes and disks were not the limit. The mean queue took 1.8 s and the commit of scores 0.8 s. The shard's leader was 15% idle, and spent 0.55 cores in GC.
- **With Zipf keys, the commit of scores took 1.9 s.** The shard's one apply thread is the likely limit: it takes 348 to 424 ns a message on a faster machine, and its host withheld 36%. This was not isolated.
- **The runs with 400 workers are undiagnosed.** They had 100 worker JVMs on each machine, and a configured capacity only 4% above the load. But 33% was also refused at 2,000,000/s, on new JVMs, so admission may be at fault. [It partly was.](admission-window.md#a-window-that-fed-on-its-own-refusals)

## Three brokers with one shard

| Traffic | Fault | Contract | p99, ms | Note |
|---|---|---|---|---|
| 1,500,000/s; 2,000,000/s; 3,000,000/s | | **Missed** | 2,591; 4,959; 7,839 | One machine sent three sevenths of the load, and lost 29% to 53% of its CPU. At first, a follower lost 49%. |
| `steepest-burst`, self-scaling `paced` workers of 7,800/s, complete audit | The leader is killed | Held | 739 | |
| | The leader is frozen | **Missed:** 87% on time | 2,687 | A survivor had lost 61% of its CPU just before. |
| | The leader, which was also the controller, is frozen | **Missed:** 74% on time | 2,591 | Only 71 workers existed, against 98 before. A survivor had lost 45%. |

## Answers of the first series

1. With enough free workers, yes, in one run of each of seven faults. With 400 workers and default admission, no. No partition was run.
2. Twelve brokers held 4,500,000/s. Three did not hold 1,500,000/s on these hosts, and six were not run.
3. **It is not shown:** one of three runs held. Three shards were not run beside it, so these runs cannot tell the shard count from the hosts.

## A second series

The first series left three questions that one machine cannot answer, because twelve brokers, 400 workers and the replayer need about 100 cores:

4. With a complete audit, does 3,000,000/s hold through three runs of each fault, partitions included?
5. Were the entries in flight the limit at 6,000,000/s and with Zipf keys, as [the thread figures suggest](score-window.md)?
6. Does the corrected admission window admit 3,000,000/s on 400 `paced` workers?
7. Does a leader that hands over when it is denied the CPU hold the contract, and what does a zone's loss cost at this rate?

### Method

Twelve brokers of 4 cores in three zones, five worker machines and three load machines of 8 cores, with round trips of about 2 ms, real tweets and no TLS. Admission had its defaults. Nine to thirteen parts sent, and one of them
[audited every message](shared-audit.md). **Every audit was clean.** Unless stated, 25 workers scored for free. Faults came 16 to 20 s apart in one continuous load, and lasted 5 s, so a broker returned and caught up under that load.
Hosts again withheld up to 60% of some machines' CPU. The build changed between runs, as the rows say.

### Without faults

| Brokers | Messages/s | Contract | p99, ms | Note |
|---|---|---|---|---|
| 3 | 1,000,000; 1,500,000; 2,000,000 | Held | 186; 337; 715 | |
| 3 | 3,000,000; 4,000,000 | **Missed** | 3,599; 17,279 | The leader was 17% idle, and wrote 279 MB/s. |
| 6 | 1,000,000; 2,000,000; 3,000,000; 4,000,000 | Held | 387; 743; 1,143; 1,975 | Nothing higher was tried. |
| 12 | 2,000,000; 3,000,000; 4,500,000 | Held | 481; 779; 1,831 | |
| 12 | 5,000,000 | **Missed** | 15,039 | The reader's host withheld 37%. None was late inside the cluster. |
| 12 | 6,000,000, with 24 stripes | **Missed:** 30% refused | 16,127 | |
| 12 | 6,000,000, with 64 stripes, two runs | **Missed** | 10,943; 9,407 | The one reader was saturated. Inside the cluster, 0 and 88,000 of 168 million were late, and 0 and 156,000 refused. |
| 12 | 3,000,000 over 1,000 Zipf matches, 1,998 producers, 10,000 series followers | Held in all 1,000 matches | 1,671 | A row's delay had a p99 of 947 ms. |

Three earlier Zipf runs **missed**, with at most 271 messages late inside the cluster: one before the replayer's turns and stripes changed, and two on a reader whose host withheld 23% to 34%. The run that held had its reader on another machine.
Three more runs are void, because my script started the parts 15 s apart.

### Faults at 3,000,000/s

A fault counts as held if it made under 1% of a minute's messages late or refused.

| Fault | Held | The misses |
|---|---|---|
| The shard's leader is killed | 3 of 3 | |
| It is frozen | 2 of 3, and 2 of 2 with [hand-overs](starved-leaders.md) | 17.6 million late; the successor had restarted a minute before. |
| It is cut off | **2 of 3** | 17 million late or refused. The successor's host withheld 17% to 46%. One that held, with the same successor, made 1.6 million late. |
| A lane's leader is killed; frozen; has a quarter of its CPU | 3 of 3; 3 of 3; 2 of 2 | |
| It is cut off | 3 of 3 | |
| A worker machine is killed; frozen | 3 of 3; 3 of 3 | |
| It is cut off | **1 of 3** | 20 and 15 million, both while that same broker led the shard. The first began during a failover's backlog. |
| The shard's leader has a quarter of its CPU | 0 of 1, and 2 of 3 with hand-overs | |
| A zone's four brokers and two worker machines are killed, and stay down | 1 of 1, with a p99 of 551 ms | The zone did not hold the shard's leader. |
| With 400 `paced` workers of 7,800/s: the shard's leader is killed; frozen; a lane's leader is killed; frozen | 1 of 1; **0 of 1**; 1 of 1; 1 of 1 | 19 million late or refused, with the same successor. |

### Answers

4. Not always. Kills held every time. Three failovers of the shard and two partitions of workers missed, all with the same broker as the leader, whose host withheld CPU. The partitions were not repeated with hand-overs.
5. Yes. The cluster now scores 6,000,000/s and Zipf's 3,000,000/s on time, but one reader on 8 cores cannot follow the first, so that target is still missed as a client sees it.
6. Yes. Nothing was refused outside the one failover that missed.
7. It missed once in three runs, by a quarter as many messages as before. A zone's loss made nothing late, with free workers.

Not run: slow syncs at this rate, the loss of the leader's zone, a zone's loss with a self-scaling fleet, and growth under this load.
