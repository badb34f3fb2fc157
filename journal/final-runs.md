# Final runs of 0.3

## Separate machines

Only these summaries remain: the machines were released before their reports had been copied. They were virtual machines on shared hosts.

| Run | Build | Result |
|---|---|---|
| A reference night, cut to 114 minutes with all 12 bursts | 86a2b13b | **No verdict, audit or cost.** Nothing was late at minute 75, the last reading. At least four bursts had no fault. |
| `full-scale`, real scorer, full-length tweets, a silent partition at the peak | | Held; 0 late; p99 639 ms |
| `steepest-burst` with one fault, 15 runs | | 13 held, with a p99 of 1.27 to 1.89 s. A kill (2.19 s) and a lost worker machine (2.10 s) missed, with 7% and 24% steal on a broker. All audits were clean. |
| The same with a kill | 9c45fc11 | Held at 1.17, 1.28 and 1.42 s |
| With `failover_stall: 1s` | 9c45fc11 | Held at 0.74, 0.82 and 1.57 s. A simulated night costs 20% more, so the default stays. |
| A kill at 750,000/s; at 900,000/s | | Three of three held, at 1.29 to 1.90 s; one of one, at 1.56 s |
| `cluster.shards: 1` | | Two of two missed |
| Ten JSON readers, and 100 that catch up | 9c45fc11 | The contract held, but the ten lagged 7 to 22 s at the baseline and 38 to 43 s at the end |
| 5,000 series followers | | The longest row delay was 975 ms |
| Kafka Connect | | 450,000/s at a p99 of 1.4 s; its limit was 540,000 to 596,000/s |

## A whole night on one machine

The budget for separate machines did not cover another night, so `bin/fault-cluster` ran one at full load on 32 cores, at e4ef2a41 (with the pooled text test):

```sh
TLS=1 PEAK_RATE=600000 WORKER_RATE=2500 AGENT_SLOTS=14 AGENT_COUNT=22 DISK_SIZE=8G START_DELAY_SECONDS=150 \
  CPUS="broker0=0-3 broker1=4-7 broker2=8-11 load=12-17 agent*=18-31" \
  bin/fault-cluster system-tests/scenarios/reference-night.txt results
```

It has a fault in each of the 12 bursts and eight between them: kills, freezes, silent partitions, a failed disk, a leader without its agents, and lost worker machines.

| Target | Result |
|---|---|
| Every window holds | **420 of 426**; all 12 bursts held, with a worst p99 of 859 ms |
| A clean audit | 476,960,097 acknowledged; none lost, duplicated or reordered |
| Memory levels off | The largest broker had 3,063 MiB resident at minute 10, 3,149 at minute 60 and 3,169 at the end. Its 2,560 MiB heap is resident from the start, so this shows only the other memory. |
| Cost within 5% of the simulator's | 989,377 core-seconds against 955,756 (simulated at dc8af4ee): +3.5% |

**The six misses are a fault of the script.** Each broker asked by itself whether it led the longest backlog. At the baseline two said yes, and both were
partitioned for 10 s, which left no majority. All 413,773 late messages are from those seconds; the other 19 faults made none late. The brokers now share the first
answer. That was applied to the running scenario from minute 24, and the night was not repeated.

The run is easier than separate machines: its disks were in memory, its network was the kernel's, and its generated texts compress far better than tweets. Other jobs shared
cores 14 to 31, except during bursts. One `steepest-burst` with a partition on the same layout held at a p99 of 1.82 s, with stalls of 0.64 to 0.73 s.
