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

## The second run in full (157973c)

| Fault | Stall limit | Stall | On time | Also |
|---|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 485 ms | 100% | |
| It is frozen for 15 s; for 90 s | 1 s | 652; 952 ms | 100% | |
| It is partitioned for 15 s | 1 s | **1,119 ms** | 100% | |
| Its packets to the other brokers are dropped; from them | 1 s | 833; 898 ms | 100% | |
| Its disk does 20 operations/s and 2 MiB/s for 20 s | 1 s | 257 ms | 100% | |
| It loses power | 1 s | 472 ms | 100% | |
| All brokers lose power, and start 5 s later | | 11.1 s | 73% | |
| A broker returns with an empty disk; an old copy | 1 s | 411; 330 ms | 100% | Ready after 10 s. |
| The same, while the only other holder is down for 20 s | | 28; 27 s | | No broker is ready and nothing is acknowledged until the holder returns. |
| Rolling restart | 1 s | 281 ms | 100% | |
| 10% of workers are killed; frozen | 2 s | 430; 310 ms | **11.5%** | See below. |
| One worker is 20 times slower | 2 s | 586 ms | 100% | |
| A message makes the scorer throw; ends its process | 2 s | 135; 1,096 ms | 100% | |
| The controller is killed at the first warning; frozen | 1 s | 503; 673 ms | 100% | Its successor has the alert after 0.8; 0.9 s. |
| An agent is restarted; cut off for 130 s during its launches † | 2 s | 187; 467 ms | 100% | Its workers are released after 115.2 s. |
| Two of eight agents are killed † | | 233 ms | 99.1% | No worker process remains after 3 s. |
| 16 s later, the controller dies during the launches † | 2 s | 779 ms | **98.2%** | |
| A backlog of 550,000 messages | | | | An event raises its alert in 199 ms and a text warning in 303 ms; without a backlog, 79 and 292 ms. |
| Twice the ceiling through all brokers; through one | 2 s | 126; 184 ms | 100% of admitted | 107%; 99.7% of the ceiling is admitted over 25 s, and the rest gets 429. At most 1.5 GiB resident. |
| One disk is filled to the watermark, then completely | | | 100% of admitted | Batches get 429 `disk` until space is freed. |
| 20 consumers stop reading | 1 s | 137 ms | 100% | |
| Clocks of brokers and agents step by ±5 minutes | 1 s | 235 ms | 100% | |
| The load grows 15 times, from 7 to 89 workers, on four clusters | 250 ms | 129, 175, **456**, **462 ms** | 100% | |
| Two moves of the hot shard to a broker without a replica | 250 ms | under 250 ms | 100% | |
| Four moves of its leadership to a follower | 250 ms | two under 250, **380**, **724 ms** | 100% | |
| Twelve retention periods of 30 s | | | | From the third period on, a broker with the hot shard stores 410 to 571 MiB. The largest resident size is 1,774 MiB in the seventh period and 1,785 MiB at the end. A restart takes 5.1 s early and 5.5 s late. |

† At 60,000/s, with `admission.refuse_over_capacity: false`.

The miss with failed workers matches a slow broker. The backlog stayed normal when the workers were killed, but the
hypervisor then took 26% of one broker's CPU time, and a consumer fell 34 s behind.

## The third run (5db924d)

A verifier that wrote neither the system nor the checker ran the same scenarios and limits once. The consumers now follow the
slow-broker rule (326b15f). [docs/guarantees.md](../docs/guarantees.md#fault-results) has the table. No rule was violated, over
241,657,006 acknowledged messages.

The second run's misses for the partition, failed workers, leadership moves and the controller killed during launches did not recur.
Fleet growth missed again, on three of four clusters. Five windows that had passed twice missed the 2 s promise:

| Episode | On time, of acknowledged | Observations |
|---|---|---|
| 90 s pause, then clock steps | **11.5%, 75.5%** | Latency was 6 to 12 s, with a sampled backlog of 12,000 to 41,000 and median acknowledgements under 100 ms after the failover. Steal during the pause was 3% to 18% on the remaining brokers and 10% to 18% on the recorder. The hot shard's leader was 15% to 33% idle. The resumed broker took about 30 s to become ready. Latency was already falling at the clock steps. |
| Early restart, then both overloads | **85.4%, 11.2%, 84.7%** | Latency rose before the overload, with a normal backlog and normal acknowledgements. Steal on the hot shard's leader rose from 3% to 10%. The overload then added a backlog of up to about 270,000. |

This is the symptom of the earlier large misses, so the slow-broker rule and the stream changes (0a06b75, 54fb24f) have not removed
it. One run per commit on shared hosts cannot separate a regression from host noise. The history still does not record which broker a
consumer used, so repeated switching between equally slow brokers is not excluded.

The agent that was cut off had no launch pending, so this run did not exercise the 115 s release.

## A changed simulation test

`ALERT_SURVIVES_FAILOVER` required an alert for 30 s after every goal, and failed when an identical goal within 15 s was merged
into the first. The test then gave each goal its own player. The old assertion was wrong, because a duplicate must cost at most one alert.
But the replacement was narrower: no duplicated event crossed a failover any more. The simulation now runs both workloads, and
holds a duplicate to its original's 30 s. Both pass seeds 1 to 300.
