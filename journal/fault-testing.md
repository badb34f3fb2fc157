# Checking the promises under faults

## Problem

The replay audit shares its client, and its authors' assumptions, with the system. The promises need a check that is derived
from the documents alone, keeps up with a burst, and is shown to fail when the system is wrong. Source was read for the
configuration keys, for the format of the agent's history, which was not yet documented, to find the methods in which to plant
bugs, and later for diagnosis.

## Design

These were chosen by reasoning; only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| What to store | Every record: about 10 GB per consumer and scenario | A message is a function of (batch, index). Records are checked as they arrive, and one CRC-32C of each remains for later reads. |
| When a message is lost | After a timeout, which a loaded machine exceeds | When a last batch with one message per key has arrived without it |
| Whether output changes | Only a final re-read, which a short retention defeats | Also a consumer 10 s behind: what was read before a fault is read again after it |
| Retries | Waiting for a fault to lose an answer | One acknowledged batch in 100 is sent again |
| Planting bugs | A production switch | Byte Buddy writes a changed class file ahead on the nodes' class path |
| A stale command | Freezing the controller | An override delivers the previous command again after an epoch's first |

The last choice mattered: in all runs on separate machines, with frozen, killed and partitioned controllers, no agent had to
reject a command. A system without the fence would have passed them.

`AgentFaultTest` with all brokers frozen takes over two minutes, because it waits for the real 115 s timeout.

## Choosing the peak

`no-fault.txt` on six clusters of 12 machines with 4-core brokers, before any fault ran:

| Peak | On time | Maximum latency |
|---|---|---|
| 100,000/s | 100% | 340 ms |
| 150,000/s | 100% | 1,085 ms |
| 200,000/s, twice | 100% | 416, 933 ms |
| 300,000/s | 0% | 13.3 s |
| 400,000/s | had not finished when it was stopped | |

Two brokers must carry the load during a fault, so the faults ran at 150,000/s. The peak lasts five minutes, which is harder than
a real burst's few seconds: a consumer that falls behind gets no decay in which to catch up.

## Two runs

The scenarios, limits and machines were the same. Between the runs, among other changes, each scores stream got its own thread
and the JIT compiler inlines less (8108bc7). Neither run violated a rule, over 242 and 241 million acknowledged messages.
Entries are the stall and the on-time share; misses are bold.

| Window | 69d538f | 157973c |
|---|---|---|
| SIGKILL | 868 ms, 100% | 485 ms, 100% |
| 15 s pause | 979 ms, 100% | 652 ms, 100% |
| 90 s pause | 640 ms, 100% | 952 ms, 100% |
| Rolling restart | 390 ms, **57%** | 281 ms, 100% |
| Partition | 758 ms, **15%** | **1,119 ms**, 100% |
| Outbound partition | 831 ms, 99.3% | 833 ms, 100% |
| Inbound partition | 837 ms, **39%** | 898 ms, 100% |
| Slow disk | 442 ms, **12%** | 257 ms, 100% |
| Power loss on one broker | 563 ms, **12%** | 472 ms, 100% |
| 10% of workers killed | 327 ms, 100% | 430 ms, **11.5%** |
| 10% of workers frozen | 554 ms, 100% | 310 ms, **11.5%** |
| Controller killed during launches | 1,735 ms, **80%** | 779 ms, **98.2%** |
| Fleet growth, four clusters | **279, 323, 411, 446 ms** | 129, 175, **456, 462 ms** |
| Leadership move, two clusters | 175, 201 ms | 119, **724 ms** |
| Worst of four moves, two with a copy | **468 ms** | **380 ms** |

Every other window met its target in both runs.

### The large misses have one symptom

In each, acknowledgements and the backlog were normal, while a consumer fell behind: by 8, 10 and 85 s in the first run, and by
34 s in the second. One such episode covers the first run's inbound partition, slow disk and power loss.

The first guess was that streams shared an event loop after a failover, and the second run seemed to confirm it, because those
five windows passed. But the symptom then appeared in a cluster that had no broker fault at the time, 15 s after the workers
were killed. At that moment one broker's CPU steal rose from 1% to 26%, and stayed there. After the load ended, `curl` read
140,000 records/s from that broker, and 438,000 and 709,000 from the other two; the hot shard grows by about 130,000/s. The
recorder's machine was over 70% idle. During the first run's long episode, one broker had 8% to 22% steal.

So the second run does not prove that the stream threads fixed anything. The likely cause is a broker that is slow but never silent for
600 ms, which the documented failover rule does not cover, and whose `/readyz` stays 200. This is an inference: the history does
not record which broker a consumer used. A remedy needs the consumer to know its lag, and to try another broker when it grows.

### The other misses

- The controller was killed while a backlog of 150,000 messages from two killed agents was still draining, with capacity
  refusals off. The scenario was left as it is.
- Stalls of up to 456 ms also occurred without any fault, so these machines cannot confirm a limit of 250 ms. No broker's
  collection pause exceeded 80 ms. The 380 and 724 ms stalls began in the second of a leadership transfer; their cause was not isolated.
- In its first seconds of load, a new cluster stalled for 0.9 to 1.4 s, with latencies of up to 2.7 s. The recorder's JVM is
  equally cold then, so that window has no timing target.

## A changed simulation test

`ALERT_SURVIVES_FAILOVER` required an alert for 30 s after every goal, and failed when an identical goal within 15 s was merged
into the first. The test then gave each goal its own player. The old assertion was wrong, because a duplicate must cost at most one alert.
But the replacement was narrower: no duplicated event crossed a failover any more. The simulation now runs both workloads, and
holds a duplicate to its original's 30 s. Both pass seeds 1 to 300.
