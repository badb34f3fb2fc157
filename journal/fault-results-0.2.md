# Fault results of release 0.2

Each scenario ran once, at commit 7edeacb, on its own cluster of **12 or 13 virtual machines** (shared hosts whose speeds vary, tunnelled network):
three or four brokers, eight agents and a load generator. The scorer is `paced`, with a 60 s cold start, a 10 s resume and about 90 workers at the peak.
The load rises 15 times to a sustained peak, with 80% of the burst on one key. The ceiling is 5% above the peak.

**No message was lost, duplicated or reordered**, of 702 million acknowledged. Misses are bold. [The journal](fault-testing.md) has the evidence for their causes.

## At 150,000/s, with the checker

Brokers and the recorder have 4 cores, and agents 1. Each shard is read as one uncompressed JSON stream. "On time" is the share of offered messages
that a consumer read within 2 s, for the worst match and minute; in rows with a 2 s limit, of acknowledged messages. "Stall" is the longest gap in any shard's output.

| Fault | Stall limit | Stall, ms | On time |
|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 344 | 100% |
| It is frozen for 15 s; for 90 s | 1 s | 669; 645 | 100% |
| It is partitioned for 15 s: both ways; outbound; inbound | 1 s | 638; 824; 832 | 100% |
| Its disk does 20 operations/s for 20 s | 1 s | 435 | 100% |
| It loses power | 1 s | 414 | 100% |
| It is cut off from the workers only | 1 s | **1,127** | 100% |
| Its disk fails; another broker is killed after the spare has taken over; the disk returns | 1 s | 412; 525; 324 | 100% |
| A broker returns with an empty disk; an old copy | 1 s | 730; 829 | 100% |
| Rolling restart | 1 s | 579 | **95.1%** |
| One of four brokers restarts, early; late in the run | 1 s | 187; 108 | 100% |
| The controller is killed at a warning; frozen | 1 s | 504; 675 | 100% |
| It is cut off from the agents and workers only; reconnected | 1 s | 102; 174 | 100% |
| It is killed during launches † | 2 s | 381 | 100% |
| 10% of workers are killed; frozen | 2 s | 199; 222 | 100% |
| A scorer is 20 times slower; throws; ends its process | 2 s | 300; 103; 905 | 100% |
| A worker machine is cut off; killed, at the baseline | 1 s | 113; 153 | 100% |
| It is killed in a burst | 2 s | 230 | 100% |
| An agent is restarted; cut off for 130 s † | 2 s | 223; 338 | 100% |
| Twice the ceiling, through all brokers; through one | 2 s | 149; 127 | 100% |
| 20 consumers stop reading | 1 s | 97 | 100% |
| Clocks step by ±5 minutes | 1 s | 182 | 100% |
| The fleet grows to its peak, on five clusters | 250 ms | 169; 212; 185; **259**; 138 | 100% |
| The hot shard moves to a follower; four times, twice with a copy | 250 ms | 91; **265** | 100% |
| All brokers lose power, and start 5 s later | None | 11,469 | **71.8%** |

† At 60,000/s, with `admission.refuse_over_capacity: false`.

- **In the rolling restart, latency reached 3.1 s**, while the brokers' own p99 was under 0.5 s. The hot shard's stream has little headroom on these links, and at
  commit 987a861 it also fell behind at twice the ceiling (**50.7%**) and after the disk failure (**46.6%**). No change is known to have fixed those.
- **Both misses of the 250 ms limit** coincided with an agent that had almost no idle CPU. That cluster also stalled for 290 ms without a fault.
- A repeat of `limits.txt` at commit 6608b80 met every on-time target. But **a move stalled for 438 ms, and `PROGRESS` was violated**, as at 987a861:
  the consumer that reads 10 s late fell behind the 30 s retention, and got 410.
- A new cluster's first 20 s have no target. They stalled for up to 1.9 s, with **94.4%** on time at worst.
- With an empty or old disk on one broker and the only other holder down, nothing was acknowledged until the holder returned.
- Batches got 429 above the ceiling. Behind 550,000 unscored messages, a warning raised its alert within 0.3 s.
- CPU steal averaged at most 18% per machine.

## At 600,000/s, with the Java client

Brokers and the load generator have 8 cores, and agents 2. `replay --compress` replaces the recorder, with one match and real tweets as texts.
CPU steal averaged at most 13% per machine.

| Faults | On time, per minute | Longest stall |
|---|---|---|
| SIGKILL, freezes, clock steps, rolling restart | 100% | 615 ms |
| Three partitions, a slow disk, power loss on one broker | 100% | Not measured |
| All brokers lose power, and start 5 s later | **76.0%, 96.7%** | 11.1 s |

## Catch-up times

Seconds from a broker's start until its `/readyz` answers 200, under the peak load, with a retention of at most 90 s:

| After | 150,000/s | 600,000/s |
|---|---|---|
| SIGKILL or a power loss on one broker, and 5 s down | 8 to 11 | 9 to 12 |
| SIGTERM | 5 to 8 | 2 to 7 |
| An empty disk; an old copy | 13; 10 | Not run |

## What these runs do not check

- A stale controller command, because none reached an agent. `AgentFaultTest` and the simulation cover it.
- The real scorer, TLS, decoys, three simultaneous bursts, large batches, archived producers and slow heap growth.
- Corrupt files, `recover`, adding or removing a broker, key expiry, and a retry at the end of its retention.
- At 600,000/s: any fault that its table omits, and the 250 ms limit.
- The catch-up time after a freeze or a partition.
