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

So the second run does not prove that the stream threads fixed anything. The next guess was a broker that is slow but never silent for
600 ms, and consumers learned to leave one. That did not remove the symptom either. When it was later reproduced with socket
statistics, the limit was the link from a broker with CPU steal: see [overloaded-brokers.md](overloaded-brokers.md#the-cause).

### The other misses

- The controller was killed while a backlog of 150,000 messages from two killed agents was still draining, with capacity
  refusals off. The scenario was left as it is.
- Stalls of up to 456 ms also occurred without any fault, so these machines cannot confirm a limit of 250 ms. No broker's
  collection pause exceeded 80 ms. The 380 and 724 ms stalls began in the second of a leadership transfer; their cause was not isolated.
  The stalls during fleet growth later proved to be [the dispatcher's](overloaded-brokers.md#stalls-while-the-fleet-grows), not the machines'.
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
slow-broker rule (326b15f). No rule was violated, over 241,657,006 acknowledged messages. Other windows without a fault stalled for up to
275 ms, and warm-ups for up to 1.5 s, with at least 95.3% on time.

| Fault | Stall limit | Stall | On time | Also |
|---|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 505 ms | 100% | |
| It is frozen for 15 s | 1 s | 649 ms | 100% | |
| It is frozen for 90 s | 1 s | 987 ms | **11.5%** | Latency reaches 12.4 s. |
| It is partitioned for 15 s | 1 s | 635 ms | 100% | |
| Its packets to the other brokers are dropped; from them | 1 s | 932; 841 ms | 100% | |
| Its disk does 20 operations/s and 2 MiB/s for 20 s | 1 s | 403 ms | 100% | |
| It loses power | 1 s | 651 ms | 100% | |
| All brokers lose power, and start 5 s later | | 13.5 s | 67% | |
| A broker returns with an empty disk; an old copy | 1 s | 773; 532 ms | 100% | Ready after 6; 10 s. |
| The same, while the only other holder is down for 20 s | | 25; 25 s | | No broker is ready and nothing is acknowledged until the holder returns. |
| Rolling restart | 1 s | 298 ms | 100% | |
| One of four brokers restarts, early; late in the run | 1 s | 232; 189 ms | **85.4%**; 100% | |
| 10% of workers are killed; frozen | 2 s | 484; 330 ms | 99.97%; 100% of admitted | 180,150; 57,000 messages get 429 `capacity`, so 98.0%; 99.0% of those offered are on time. |
| One worker is 20 times slower | 2 s | 464 ms | 100% | |
| A message makes the scorer throw; ends its process | 2 s | 128; 1,096 ms | 100% | |
| The controller is killed at the first warning; frozen | 1 s | 462; 635 ms | 100% | Its successor has the alert after 0.8 s. |
| An agent is restarted; cut off for 130 s † | 2 s | 121; 491 ms | 100% | It had no launch pending when cut off. At commit 157973c it had, and released those workers after 115.2 s. |
| Two of eight agents are killed † | | 440 ms | 100% | No worker process remains after 3 s. |
| 16 s later, the controller dies during the launches † | 2 s | 617 ms | 100% | |
| A backlog of 550,000 messages | | | | An event raises its alert in 118 ms and a text warning in 335 ms; without a backlog, 66 and 291 ms. |
| Twice the ceiling through all brokers; through one | 2 s | 272; 156 ms | **11.2%; 84.7% of admitted** | 107%; 100% of the ceiling is admitted over 25 s, and the rest gets 429. At most 1,652 MiB resident. |
| One disk is filled to the watermark, then completely | | | 100% of admitted | Batches get 429 `disk` until space is freed. |
| 20 consumers stop reading | 1 s | 180 ms | 100% | |
| Clocks of brokers and agents step by ±5 minutes | 1 s | 332 ms | **75.5%** | The window begins with the lag of the 90 s freeze. |
| The load grows 15 times, from 7 to 89 workers, on four clusters | 250 ms | 183, **256**, **291**, **375 ms** | 100% | |
| Six moves of the hot shard's leadership, also to a broker without a replica | 250 ms | at most 220 ms | 100% | |
| Twelve retention periods of 30 s | | | | From the third period on, a broker with the hot shard stores 412 to 570 MiB. The largest resident size is 1,765 MiB in the seventh period and 1,778 MiB at the end. A restart takes 5.1 s early and 6.2 s late. |

† At 60,000/s, with `admission.refuse_over_capacity: false`.

The second run's misses for the partition, failed workers, leadership moves and the controller killed during launches did not recur.
Fleet growth missed again, on three of four clusters. Five windows that had passed twice missed the 2 s promise:

| Episode | On time, of acknowledged | Observations |
|---|---|---|
| 90 s pause, then clock steps | **11.5%, 75.5%** | Latency was 6 to 12 s, with a sampled backlog of 12,000 to 41,000 and median acknowledgements under 100 ms after the failover. Steal during the pause was 3% to 18% on the remaining brokers and 10% to 18% on the recorder. The hot shard's leader was 15% to 33% idle. The resumed broker took about 30 s to become ready. Latency was already falling at the clock steps. |
| Early restart, then both overloads | **85.4%, 11.2%, 84.7%** | Latency rose before the overload, with a normal backlog and normal acknowledgements. Steal on the hot shard's leader rose from 3% to 10%. The overload then added a backlog of up to about 270,000. |

This is the symptom of the earlier large misses, so the slow-broker rule and the stream changes (0a06b75, 54fb24f) have not removed
it. [overloaded-brokers.md](overloaded-brokers.md) reproduces the first episode, finds a slow link and no regression, and has the changes that followed.

The agent that was cut off had no launch pending, so this run did not exercise the 115 s release.

## The fourth run (08045ad)

A verifier that wrote neither the system nor the checker ran the six unchanged scenarios once, and two of them once more at 600,000/s with
`replay`. Nothing was rerun.

| Promise | Verdict |
|---|---|
| On two machines, exactly once; per-key order | Held, over 242,121,336 messages with the checker and 399,198,880 with the audit. |
| One controller per epoch; assigned or released in 2 minutes | No violation. The longest wait was 60.6 s, and no command was stale, so neither guard acted. |
| 99% within 2 s | Held at 150,000/s, with little margin: four broker faults reached 1.87 to 2.04 s. **Missed** in two minutes of partitions at 600,000/s. |
| Explicit refusal | Held at twice the ceiling and with a full disk. |
| Stall under 1 s; under 250 ms for a move | **One move took 283 ms.** At 600,000/s, the median latency rose by **1.2 s** at one move and by **3.2 s** at the outbound partition. |

The third run's five misses did not recur. That does not show that they are fixed: the checker's consumers still read without
compression, and those windows had also passed on quiet hosts before.

At 600,000/s the brokers' logs confirm that the SIGKILL, the 15 s freeze, the two-way and inbound partitions and the slow disk hit the
hot shard's leader. They do not record elections, so they leave three faults open. The targets of the 90 s freeze and the power loss had over
twice their peers' packet rate, as a leader does. The transfer before the outbound partition timed out after 300 ms with no leader known.

For the 4 s before that partition took effect, the former leader's JVM used 0.3 to 0.4 cores, against 1.2 to 1.7 afterwards. For the next 2 s its
Raft and segment threads were its busiest, while the consumers were idle. That suggests that a starved new leader left one follower behind, which then had
to catch up before the next leader could commit. It was not reproduced, so a replication defect is not excluded.

### Figures at 150,000/s

Other windows without a fault stalled for up to 235 ms, and warm-ups for up to 1.5 s, with at least 98.7% on time.

| Fault | Stall limit | Stall | On time | Also |
|---|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 540 ms | 100% | |
| It is frozen for 15 s; for 90 s | 1 s | 708; 766 ms | 100% | Latency reaches 1,914; 1,866 ms. |
| It is partitioned for 15 s | 1 s | 948 ms | 100% | Latency reaches 1,986 ms. |
| Its packets to the other brokers are dropped; from them | 1 s | 655; 834 ms | 100% | |
| Its disk does 20 operations/s and 2 MiB/s for 20 s | 1 s | 223 ms | 100% | |
| It loses power | 1 s | 634 ms | 100% | |
| All brokers lose power, and start 5 s later | | 9.8 s | 66% | |
| A broker returns with an empty disk; an old copy | 1 s | 449; 706 ms | 99.91%; 100% | Ready after 11; 16 s. |
| The same, while the only other holder is down for 20 s | | 27; 25 s | | No broker is ready and nothing is acknowledged until the holder returns. |
| Rolling restart | 1 s | 420 ms | 100% | |
| One of four brokers restarts, early; late in the run | 1 s | 136; 161 ms | 100% | |
| 10% of workers are killed; frozen | 2 s | 177; 433 ms | 100% | |
| One worker is 20 times slower | 2 s | 357 ms | 100% | |
| A message makes the scorer throw; ends its process | 2 s | 120; 1,022 ms | 100% | |
| The controller is killed at the first warning; frozen | 1 s | 462; 653 ms | 100% | Its successor has the alert after 0.8 s. |
| An agent is restarted; cut off for 130 s † | 2 s | 314; 1,093 ms | 100% | The longer stall is a change of leader to a broker with 43% to 47% CPU steal. |
| Two of eight agents are killed † | | 244 ms | 100% | No worker process remains after 3 s. |
| 16 s later, the controller dies during the launches † | 2 s | 371 ms | 100% | |
| A backlog of 550,000 messages | | | | An event raises its alert in 161 ms and a text warning in 368 ms; without a backlog, 135 and 321 ms. |
| Twice the ceiling through all brokers; through one | 2 s | 153; 168 ms | 100% of admitted | 106%; 100% of the ceiling is admitted over 25 s, and the rest gets 429. At most 1,677 MiB resident. |
| One disk is filled to the watermark, then completely | | | 100% of admitted | Batches get 429 `disk` until space is freed. |
| 20 consumers stop reading | 1 s | 106 ms | 100% | |
| Clocks of brokers and agents step by ±5 minutes | 1 s | 130 ms | 100% | |
| The load grows 15 times, from 7 to 89 workers, on four clusters | 250 ms | 147 to 186 ms | 100% | |
| Five moves of the hot shard's leadership, two to a broker without a replica | 250 ms | four at most 165 ms, one **283 ms** | 100% | See below. |
| Twelve retention periods of 30 s | | | | From the third period on, a broker with the hot shard stores 396 to 532 MiB. The largest resident size is 1,821 MiB in the ninth period and 1,827 MiB at the end. A restart takes 6.5 s early and 7.7 s late. |

† At 60,000/s, with `admission.refuse_over_capacity: false`.

**The 283 ms stall** is the transfer to a broker that had fetched the shard's snapshot 1.7 s earlier. Its busiest threads were then JIT
compilers, with at most 1% CPU steal and no collection pause above 12 ms. The cause was not isolated further.

### Figures at 600,000/s

| Scenario | Faults | On time, per minute | Also |
|---|---|---|---|
| `broker-processes` | SIGKILL, freezes of 15 s and 90 s, clock steps, rolling restart | 100% | No stall exceeds 683 ms. The p99 is 519 ms. |
| `broker-machines` | A partition, then an outbound and an inbound one | **84.5%, 89.0%** | The p99 of one second reaches 4.7 s. 1,176,000 messages are refused. |
| | A slow disk, then power loss on one broker | No message is late | |
| | All brokers lose power, and start 5 s later | 77%, 81% | The stall is 9.9 s. No target applies. |

**The partitions missed the 2 s promise.** The hypervisor took 24% of one broker's CPU time on average, and up to 57%. The other five
brokers of these two clusters averaged under 3%.

- **Outbound partition of the starved broker: 8.0 million messages late or refused.** A leadership transfer to it had timed out 5 s earlier, which
  raised latency to 2.2 s. The partition added **about 3 s, against a stall limit of 1 s**; `replay` does not report this stall itself.
  One remaining broker had been almost idle since the transfer, so it probably had to catch up before anything could commit.
- **Inbound partition of another broker: 1.4 million late**, with a p99 of up to 2.6 s. Every commit then needed the starved broker,
  which had 31% to 40% steal.
- After the two-way partition healed, 53,000 messages were late.

### Reviewed changes

- **The planted duplicate (c0ab3db) is as strict as before.** The load, the wait and both assertions are unchanged. The second override only disables
  the leader's answer from its applied state: in a control run with that override alone, the checker reported nothing. No planted bug covers that
  answer itself; the checker's repeated batches and `RetryCoalescerTest` exercise it.
- **Compression after a second slow stream (af99d8c):** no defect found. The count never decays, so two unrelated episodes also enable it.
- **The cluster id in Raft requests (eb9d363)** covers appends, votes and snapshot requirements. From reading the code, shard reports, forwarded shard
  operations and file fetches carry none. A broker that polls a reused address therefore accepts another cluster's disk state and statistics.
  The request format also changed without a version, so brokers from before and after it cannot replicate to each other.

## The fifth run (cb13432)

A verifier that wrote neither the system nor the checker repeated the fourth run after the last two fixes, with the same scenarios, limits and
loads. Nothing was rerun.

| Promise | Verdict |
|---|---|
| On two machines, exactly once; per-key order | Held, over 241,661,301 messages with the checker and 395,222,880 with the audit. |
| One controller per epoch; assigned or released in 2 minutes | Held on all 64 agents. The agent that was cut off released seven workers after 115.1 s. No command was stale. |
| 99% within 2 s | Held at 150,000/s, with 99.66% at worst. **Missed** at 600,000/s in all three partitions, the rolling restart and the window after the power loss on all brokers. |
| Explicit refusal | Held at twice the ceiling and with a full disk. |
| Stall under 1 s | Held at 150,000/s. At 600,000/s the rolling restart stalled for **3.6 s**, and two partitions raised the median latency by **1.8 and 3.8 s**. |
| Stall under 250 ms | At 150,000/s, moves held and **fleet growth took 531 ms** on one of four clusters. At 600,000/s, the median latency rose by **0.7 s** in the second of one move. |

### Figures at 150,000/s

Other windows without a fault stalled for up to 165 ms, and warm-ups for up to 1.5 s, with at least 97.4% on time.

| Fault | Stall limit | Stall | On time | Also |
|---|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 549 ms | 100% | |
| It is frozen for 15 s; for 90 s | 1 s | 642; 769 ms | 100% | |
| It is partitioned for 15 s | 1 s | 854 ms | 99.66% | Latency reaches 2,344 ms. One broker then leads all three shards, and is 9% idle. |
| Its packets to the other brokers are dropped; from them | 1 s | 845; 834 ms | 100% | |
| Its disk does 20 operations/s and 2 MiB/s for 20 s | 1 s | 412 ms | 100% | |
| It loses power | 1 s | 401 ms | 100% | |
| All brokers lose power, and start 5 s later | | 13.1 s | 68% | |
| A broker returns with an empty disk; an old copy | 1 s | 510; 749 ms | 100% | Ready after 9 s. |
| The same, while the only other holder is down for 20 s | | 26; 26 s | | No broker is ready and nothing is acknowledged until the holder returns. |
| Rolling restart | 1 s | 365 ms | 100% | |
| One of four brokers restarts, early; late in the run | 1 s | 216; 102 ms | 100% | |
| 10% of workers are killed; frozen | 2 s | 104; 311 ms | 100% | |
| One worker is 20 times slower | 2 s | 393 ms | 100% | |
| A message makes the scorer throw; ends its process | 2 s | 119; 941 ms | 100% | |
| The controller is killed at the first warning; frozen | 1 s | 289; 660 ms | 100% | Its successor has the alert after 0.8 s. |
| An agent is restarted; cut off for 130 s during its launches † | 2 s | 128; 219 ms | 100% | When cut off, it releases its seven unassigned workers after 115.1 s. |
| Two of eight agents are killed † | | 225 ms | 100% | No worker process remains after 3 s. |
| 16 s later, the controller dies during the launches † | 2 s | 400 ms | 100% | |
| A backlog of 550,000 messages | | | | An event raises its alert in 142 ms and a text warning in 295 ms; without a backlog, 47 and 314 ms. |
| Twice the ceiling through all brokers; through one | 2 s | 225; 110 ms | 100% of admitted | 106%; 99.7% of the ceiling is admitted over 25 s, and the rest gets 429. Latency reaches 1,855 ms. At most 1,827 MiB resident. |
| One disk is filled to the watermark, then completely | | | 100% of admitted | Batches get 429 `disk` until space is freed. |
| 20 consumers stop reading | 1 s | 92 ms | 100% | |
| Clocks of brokers and agents step by ±5 minutes | 1 s | 175 ms | 100% | |
| The load grows 15 times, from 7 to 89 workers, on four clusters | 250 ms | 131, 169, 181, **531 ms** | 100% | See below. |
| Six moves of the hot shard's leadership, also to a broker without a replica | 250 ms | at most 197 ms | 100% | |
| Twelve retention periods of 30 s | | | | From the third period on, a broker with the hot shard stores 430 to 544 MiB. The largest resident size is 1,906 MiB in the ninth period, 1,941 MiB in the eleventh and 1,942 MiB at the end. A restart takes 3.7 s early and 5.1 s late. |

† At 60,000/s, with `admission.refuse_over_capacity: false`.

**The 531 ms stall** began 6 s after the last 33 workers resumed, and the other two shards stalled for 325 and 389 ms within 3 s. Latency reached
799 ms. Slow workers are the probable cause: one agent's only core had no idle time for 16 s, with 8% to 13% CPU steal. Acknowledgements were
normal, the brokers were at least 39% idle, and none had a collection pause above 47 ms. Tasks were not traced.

### Figures at 600,000/s

| Scenario | Faults | On time, per minute | Also |
|---|---|---|---|
| `broker-processes` | SIGKILL, freezes of 15 s and 90 s, clock steps | 100% | |
| | Rolling restart, from 60 s after the 90 s freeze | **87.9%** | The stall is **3.6 s**, against a limit of 1 s. 1,260,000 messages are refused. |
| `broker-machines` | A partition, then an outbound and an inbound one | **81.3%, 85.8%** | The p99 of one second reaches 4.9 s. 1,656,000 messages are refused. |
| | A slow disk, then power loss on one broker | No message is late | |
| | All brokers lose power, and start 5 s later | 76%, 0% | The stall is 10.0 s, and the p99 reaches 18 s. No target applies for 69 s. |
| | The last 20 s, from 74 s after that power loss | **12.3%** | 2,280,000 messages are refused. |

**Both scenarios missed the 2 s promise.** CPU steal averaged about 2% on the brokers of `broker-processes`. On those of `broker-machines`
it averaged 8%, 1% and 13% until their power losses, which also ended the sampling. `replay` reports only each shard's longest stall.

- **Rolling restart: 4.4 million messages late or refused.** The frozen broker needed 77 s to fetch the hot shard's snapshot, while it was
  75% idle. Three attempts failed because the source's snapshot no longer listed a file (`storage.retention` is 90 s here). The scenario
  does not wait for `/readyz`, so its first restart left the shard without a majority. The second, 8 s after the fetch, made 123,000 of those messages late.
- **Two-way partition: 5.1 million.** The p99 had reached 2.5 s after a leadership move 5 s earlier, and rose to 3.0 s. One remaining broker
  had 12% to 20% steal.
- **Outbound partition: 1.6 million.** The median latency rose by **1.8 s**. The remaining brokers had only 4% to 11% steal, and the cause was not isolated.
- **Inbound partition: 5.1 million.** The median latency rose by **3.8 s**. Commits probably waited for the broker whose partition had healed 25 s earlier:
  it reported a lagging hot shard 9 s before this fault, and its Raft and segment threads were still its busiest.
- **After the power loss on all brokers**, one broker had the hot shard's snapshot only 74 s after its start. The median latency stayed at 14 to 17 s
  for 45 s, while consumers alternated between the other two. The p99 fell below 2 s only in the run's last 2 s.

### Replicas catch up slowly at 600,000/s

Three of the five misses at that load coincide with a replica of the hot shard that was still catching up. Host contention does not explain the
clearest one, where steal averaged 1% to 3%:

| Time | Event in `broker-processes` |
|---|---|
| 246 s | Broker 2 resumes. It has the other two shards' snapshots within 7 s. |
| 290, 305, 313 s | Its fetch of shard 0 fails with "the snapshot has no chunk of 1048576 bytes", each time for a newer file. |
| 306 s | Broker 0 restarts. All three shards stall for 3.2 to 3.6 s, the other two probably because every batch also waits for shard 0. |
| 323 s | The fetch completes. In the fourth run it took 13 s, with one such failure. |

From reading the code, not from an experiment: `SnapshotFetcher` copies one file at a time with at most 4 MiB in flight, and repeats until a pass takes under
3 s. The source serves only the files of its latest snapshot, so retention can remove one during a pass. A transfer that is little faster than the
shard grows therefore converges slowly, and a slower one never does. The transfer rate was not measured. [catch-up.md](catch-up.md) has the measured cause and the fix.

### The last two fixes

- **The appender's report of a higher term (cb13432): no defect found.** In the source of Ratis 3.3.1, the new call takes only the event queue's lock, and that
  queue holds one event per type, so it cannot fill. The event processor checks under the monitor that it still leads. These runs do not confirm that the fix
  removed the fourth run's stall: no transfer timed out at 600,000/s, and the partitions missed as much as before.
- **Fewer early reissues (38153db): no safety defect found.** Overdue tasks are still reissued without a budget, and the worker faults met their limits.
  It may have contributed to the 531 ms stall: that began 6 s after the resume, when only the 0.2% share refills the budget, and 38153db was not
  compared with its parent under one saturated agent. No agent of the fourth run was saturated for more than 8 s of that window, against 16 s here.

## The sixth run (976eeaa)

A verifier that wrote neither the system nor the checker repeated the fifth run after incarnations, the cluster id on every message, the
[faster catch-up](catch-up.md) and the [resident heap](resident-heap.md). Scenarios, limits and loads were the same, and nothing was rerun.

| Promise | Verdict |
|---|---|
| On two machines, exactly once; per-key order | Held, over 241,208,611 messages with the checker and 401,054,880 with the audit. |
| One controller per epoch; assigned or released in 2 minutes | Held on all 64 agents. The agent that was cut off released ten workers after 115.2 s. No command was stale. |
| 99% within 2 s | Held at both loads: no acknowledged message was late in a window with a target. The minute of the power loss on all brokers, which has none, had **65.7% and 77.4%** of offered messages on time. |
| Explicit refusal | Held at twice the ceiling and with a full disk. |
| A broker with an empty or old disk catches up before it answers | Held. |
| Stall under 1 s | Held at 150,000/s, with 941 ms at worst, and in `broker-processes` at 600,000/s, with 833 ms. In `broker-machines` it is inferred from a p99 of at most 895 ms per second. |
| Stall under 250 ms | **One stall of 279 ms failed two windows**, fleet growth and the following leadership move, on one of four clusters. Not measurable with `replay`. |

### Figures at 150,000/s

Other windows without a fault stalled for up to 267 ms, and warm-ups for up to 1.5 s, with at least 97.0% on time.

| Fault | Stall limit | Stall | On time | Also |
|---|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 626 ms | 100% | |
| It is frozen for 15 s; for 90 s | 1 s | 651; 664 ms | 100% | |
| It is partitioned for 15 s | 1 s | 641 ms | 100% | |
| Its packets to the other brokers are dropped; from them | 1 s | 641; 941 ms | 100% | |
| Its disk does 20 operations/s and 2 MiB/s for 20 s | 1 s | 402 ms | 100% | |
| It loses power | 1 s | 454 ms | 100% | |
| All brokers lose power, and start 5 s later | | 13.7 s | 65.7% | |
| A broker returns with an empty disk; an old copy | 1 s | 471; 599 ms | 100% | Ready after 6; 8 s. |
| The same, while the only other holder is down for 20 s | | 27; 27 s | | No broker is ready and nothing is acknowledged until the holder returns. |
| Rolling restart | 1 s | 439 ms | 100% | |
| One of four brokers restarts, early; late in the run | 1 s | 191; 117 ms | 100% | Ready after 4.4; 5.1 s. |
| 10% of workers are killed; frozen | 2 s | 121; 471 ms | 100% of admitted | 156,750; 29,250 messages get 429 `capacity` during the replacements' cold start, so 98.4%; 99.5% of those offered are on time. |
| One worker is 20 times slower | 2 s | 290 ms | 100% | Two workers are terminated, so the later faults leave 78 where the load needs 80. |
| A message makes the scorer throw; ends its process | 2 s | 103; 959 ms | 100% | |
| The controller is killed at the first warning; frozen | 1 s | 533; 645 ms | 100% | Its successor has the alert after 0.8 s. |
| An agent is restarted; cut off for 130 s during its launches † | 2 s | 172; 242 ms | 100% | |
| Two of eight agents are killed † | | 503 ms | 100% | No worker process remains after 3 s. |
| 16 s later, the controller dies during the launches † | 2 s | 574 ms | 100% | |
| A backlog of 550,000 messages | | | | An event raises its alert in 102 ms and a text warning in 274 ms; without a backlog, 186 and 293 ms. |
| Twice the ceiling through all brokers; through one | 2 s | 219; 112 ms | 100% of admitted | 106%; 101% of the ceiling is admitted over 25 s, and the rest gets 429. Latency reaches 1,872 ms. |
| One disk is filled to the watermark, then completely | | | 100% of admitted | Batches get 429 `disk` until space is freed. |
| 20 consumers stop reading | 1 s | 296 ms | 100% | |
| Clocks of brokers and agents step by ±5 minutes | 1 s | 143 ms | 100% | |
| The load grows 15 times, from 7 to 89 workers, on four clusters | 250 ms | 126, 138, 140, **279 ms** | 100% | See below. |
| Ten moves of the hot shard's leadership, two to a broker without a replica | 250 ms | at most 229 ms | 100% | One move's window **missed**, because it includes the end of the 279 ms stall. |
| Twelve retention periods of 30 s | | | | From the third period on, a broker with the hot shard stores 386 to 562 MiB. At most 2,987 MiB resident. |

† At 60,000/s, with `admission.refuse_over_capacity: false`.

**The 279 ms stall** of the hot shard began at 64.8 s, 18 s after the fleet had reached 89 workers and 1.5 s before the move. Its leader had 12% to 15% CPU steal
and was about 15% idle. Three agents had no idle time, with 8% to 12% steal. No collection pause exceeded 57 ms. The cause was not isolated.

**Heap growth** is only weakly checked. The resident size no longer shows it, and the larger heap has few mixed collections. In `limits`, one broker
completed two cycles without a restart: 435 MiB remained in the sixth period, and 338 MiB in the tenth. No broker of either load had a full collection.

### Figures at 600,000/s

| Scenario | Faults | On time, per minute | Also |
|---|---|---|---|
| `broker-processes` | SIGKILL, freezes of 15 s and 90 s, clock steps, rolling restart | 100% | The p99 is 631 ms, and 1,503 ms in the worst second. Ready 3.7 and 11.7 s after the freezes. |
| `broker-machines` | Three partitions, a slow disk, power loss on one broker | No message is late or refused | Ready 3, 3 and 8 s after the partitions. |
| | All brokers lose power, and start 5 s later | **77.4%**, 99.5% | The stall is 9.1 s. Over 16 s, 3,772,972 messages are late and 4,544,000 refused, so `replay` reports a **missed contract**. |

The hot shard's snapshot took 10 s after the 90 s freeze, against 77 s in the fifth run, although one broker of that cluster averaged 16% steal. The partitions
are weaker evidence: their brokers averaged 1% to 3% steal, against up to 13% in the fifth run.

### What the faults hit

At both loads, the SIGKILL, the freezes, the partitions, the slow disk and the single power loss hit the hot shard's leader. At 600,000/s this comes from the
move logs, the packet rates and which broker's dispatcher was busy. The empty disk and the early restart hit it too; the old copy and the late restart hit a follower.

A scheduled move does nothing if its target already leads. Ten of 12 were real at 150,000/s, and four of eight at 600,000/s, where the p99 stayed under 450 ms.

### Reviewed changes

- **Snapshots from every replica (28a3d7c): no safety defect, and one that delays catch-up.** A source was dropped only after a `TimeoutException`. But the 2 s
  report poll replaces a frozen broker's connections first, which fails its requests with an `IOException`, so each large file could wait for it again. This was found by
  reading; no scenario freezes a source during a transfer. 84077c8 changes it, after this run.
- **Its edits leave `SnapshotTransferTest` as strict.** One byte count is tighter, and the corrupt file is still the one fetched second. Three mutants each failed
  an edited test: no checksum, no resumption, and no reuse of unlisted files. A fourth survived that class: treating every `RemoteException` as an expired file.
- **Parallel connections (66b0127): no defect found.** `AppendSequencer` needs Ratis to advance the log's next index before an append returns, so it
  depends on `setAppendEntriesComposeEnabled(false)` in `RatisSettings`.
- **The resident heap (ad4565d): no defect found.**

## The seventh run (84077c8)

A verifier that wrote neither the system nor the checker repeated the sixth run after its one fix. Scenarios, limits and loads were the same, and
nothing was rerun. Each window's figures and the catch-up times are [below](#figures-at-150000s-and-600000s).

| Promise | Verdict |
|---|---|
| On two machines, exactly once; per-key order | Held, over 241,869,786 messages with the checker and 400,370,880 with the audit. |
| One controller per epoch; assigned or released in 2 minutes | Held on all 64 agents, with 60.4 s at worst. No command was stale. The agent that was cut off had no launch pending, so the 115 s release did not run. |
| 99% within 2 s | **Missed with frozen workers, with 40.25% of acknowledged messages on time.** Held in every other window with a target, at both loads. The power loss on all brokers, which has none, had **51.7% and 76.5%** of offered messages on time, and one warm-up **97.4%**. |
| Explicit refusal | Held at twice the ceiling and with a full disk. |
| A broker with an empty or old disk catches up before it answers | Held. |
| Stall under 1 s | Held at 150,000/s, with 827 ms at worst, and in `broker-processes` at 600,000/s, with 777 ms. Not measured in `broker-machines`, where the outbound partition raised one second's median by 690 ms and its p99 by 1,030 ms. |
| Stall under 250 ms | Held at 150,000/s, with 243 ms in fleet growth and 164 ms in a move. Nothing fixed the sixth run's **279 ms**, so that miss stands. |

### Figures at 150,000/s and 600,000/s

| Fault | Stall limit | Stall | On time | Also |
|---|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 437 ms | 100% | |
| It is frozen for 15 s; for 90 s | 1 s | 637; 646 ms | 100% | |
| It is partitioned for 15 s | 1 s | 739 ms | 100% | |
| Its packets to the other brokers are dropped; from them | 1 s | 827; 827 ms | 100% | |
| Its disk does 20 operations/s and 2 MiB/s for 20 s | 1 s | 243 ms | 100% | |
| It loses power | 1 s | 543 ms | 100% | |
| All brokers lose power, and start 5 s later | | 12.4 s | **51.7%** | No target applies. Latency reaches 25 s. The recorder had 10% to 45% CPU steal. |
| A follower of the hot shard returns with an empty disk; an old copy | 1 s | 465; 497 ms | 100% | Each led another shard. |
| A broker does so while the only other holder is down for 20 s | | 26; 27 s | | No broker is ready and nothing is acknowledged until the holder returns. |
| Rolling restart | 1 s | 371 ms | 100% | |
| A follower restarts in the cluster of four, early; late in the run | 1 s | 177; 160 ms | 100% | Ready after 5.0; 4.8 s. |
| 10% of workers are killed | 2 s | 81 ms | 100% | |
| 10% of workers are frozen | 2 s | 289 ms | **40.1%** | The target is 99% of admitted. See below. |
| One worker is 20 times slower | 2 s | 321 ms | 100% | |
| A message makes the scorer throw; ends its process | 2 s | 77; 929 ms | 100% | |
| The controller is killed at the first warning; frozen | 1 s | 444; 647 ms | 100% | Its successor has the alert after 0.8 s. |
| An agent is restarted; cut off for 130 s † | 2 s | 193; 339 ms | 100% | |
| Two of eight agents are killed † | | 184 ms | 100% | No worker process remains after 3 s. |
| 16 s later, the controller dies during the launches † | 2 s | 461 ms | 100% | |
| A backlog of 550,000 messages | | | | An event raises its alert in 140 ms and a text warning in 310 ms; without a backlog, 24 and 332 ms. |
| Twice the ceiling through all brokers; through one | 2 s | 150; 198 ms | 100% of admitted | 107%; 99.5% of the ceiling is admitted over 25 s, and the rest gets 429. Latency reaches 1,841 ms. |
| One disk is filled to the watermark, then completely | | | 100% of admitted | Batches get 429 `disk` until space is freed. |
| 20 consumers stop reading | 1 s | 102 ms | 100% | |
| Clocks of brokers and agents step by ±5 minutes | 1 s | 237 ms | 100% | |
| The load grows 15 times, from 7 to 89 workers, on four clusters | 250 ms | 109, 116, 174, 243 ms | 100% | **279 ms** at commit 976eeaa. See below. |
| Six moves of the hot shard's leadership, two to a broker without a replica | 250 ms | at most 164 ms | 100% | |
| Twelve retention periods of 30 s | | | | From the third period on, a broker with the hot shard stores 398 to 555 MiB. At most 3,006 MiB is resident, with a 2.5 GiB heap. |

† At 60,000/s, with `admission.refuse_over_capacity: false`.

| Scenario | Faults | On time, per minute | Also |
|---|---|---|---|
| `broker-processes` | SIGKILL, freezes of 15 s and 90 s, clock steps, rolling restart | 100% | No stall exceeds 777 ms, against a limit of 1 s. The p99 is 627 ms, and 1,463 ms in the worst second. |
| `broker-machines` | Two-way, outbound and inbound partitions, a slow disk, power loss on one broker | No message is late or refused | The p99 is 1,263 ms in the worst second. |
| | All brokers lose power, and start 5 s later | **76.5%, 96.8%** | No target applies, but `replay` reports a **missed contract**. The stall is 10.2 s; 4.4 million messages are late and 5.2 million refused. |

Seconds until `/readyz` answered 200:

| After | 150,000/s | 600,000/s |
|---|---|---|
| SIGKILL, and 5 s down | 7 | 11 |
| A freeze of 15 s; of 90 s | 2; 4 | 6; 13 |
| A partition of 15 s | 2 to 3 | 3 to 7 |
| A slow disk for 20 s | 2 | 7 |
| A stop in a rolling restart | 4 to 5 | 5 to 6 |
| An empty disk; an old copy | 8; 8 | Not run |

### The miss with frozen workers

The first guess was that admission refused too little: only 23,550 messages got 429 while latency reached 8,442 ms. The backlog contradicts that.
It peaked at 237,182 messages, which is 1.6 s for 78 workers and so the admission limit. The sixth run had the same 78 workers and a backlog of about 223,000,
with a latency of 1.7 s.

| Time | Worst latency | Unscored backlog | The recorder's CPU steal |
|---|---|---|---|
| 340 to 342 s; nine workers freeze at 341 s | 359 ms | 20,737 | 4% |
| 348 to 350 s | 793 ms | 70,818 | 15% |
| 350 to 352 s | 1,046 ms | 80,915 | 25% |
| 352 to 354 s | **2,880 ms** | 92,095 | 55% |
| 356 to 358 s | **6,981 ms** | 115,101 | 56% |
| 364 to 366 s | **8,442 ms** | 162,595 | 42% |
| 378 to 380 s | **6,110 ms** | 237,182 | 43% |

From 354 s, the two brokers that served the recorder's streams had 3 to 4 MB queued on each, and were over 40% idle with at most 4% steal. So the delay
was probably in delivery to a CPU-starved consumer. That is an inference: the history has no scoring times. The window counts as a miss.

### What the faults hit

At both loads, the SIGKILL, the freezes, the partitions, the slow disk and the single power loss hit the hot shard's leader. At 600,000/s this comes from the
move logs, the packet rates and which broker's dispatcher was busy. The empty disk, the old copy and both restarts in `limits` hit a follower of it.

Six of 12 scheduled moves were real at 150,000/s; neither `leader-move` window had one. Four of eight were real at 600,000/s, with a p99 of at most 555 ms.

### Other findings

- **Heap:** in `limits`, two brokers completed two cycles of mixed collections without a restart. 441 and then 386 MiB remained on one, and 400 and then 392 MiB on the other.
- **84077c8: no defect found by reading.** No scenario freezes a source during a transfer, so these runs show only that transfers still complete: the hot shard's took
  11 s after the 90 s freeze at 600,000/s.
- In each rolling restart, one stopping broker logged Netty's `Failed to submit a listener notification task` as an error. No effect on clients was seen.

## A changed simulation test

`ALERT_SURVIVES_FAILOVER` required an alert for 30 s after every goal, and failed when an identical goal within 15 s was merged
into the first. The test then gave each goal its own player. The old assertion was wrong, because a duplicate must cost at most one alert.
But the replacement was narrower: no duplicated event crossed a failover any more. The simulation now runs both workloads, and
holds a duplicate to its original's 30 s. Both pass seeds 1 to 300.

## The eighth run (987a861)

This was the first run on separate machines after the rewrites of broker coordination, RPC, the Ratis guards, deduplication, admission, scorer
failures, the agents and the planner. A verifier that wrote none of them ran the six unchanged scenarios, `worker-machines` and `partial-failures` once at
150,000/s, and `broker-processes` and `broker-machines` once at 600,000/s. It wrote `partial-failures` before the run, with the limits of every other
single-broker fault: 99% of offered messages on time, and no stall of 1 s.

| Promise | Verdict |
|---|---|
| On two machines, exactly once; per-key order | Held, over 300,927,850 messages with the checker and 400,550,880 with the audit. |
| One controller per epoch; assigned or released in 2 minutes | Held on all 80 agents. The longest wait ended with the release after 115.2 s. No command was stale. |
| 99% within 2 s | **Missed in five windows at 150,000/s.** At 600,000/s, only the power loss on all brokers made messages late: **76.0% and 94.8%** were on time in its two minutes. |
| Explicit refusal | Held at twice the ceiling and with a full disk. |
| A broker with an empty or old disk catches up before it answers | Held. It was ready after 11 and 17 s, against 8 s in the seventh run. |
| `PROGRESS` | **Violated once**: in `limits`, the consumer that reads 10 s late fell behind the 30 s retention, and got 410. |
| Stall under 1 s | **Missed when a broker was cut off from the workers.** At 600,000/s, `broker-processes` had 712 ms at worst. |
| Stall under 250 ms | **Missed in two of five fleet growths, and in both moves with a copy.** `partial-failures` also had **299 ms** in a move's window, although the target already led. |

| Fault | Stall limit | Stall, ms | On time |
|---|---|---|---|
| SIGKILL of the hot shard's leader | 1 s | 448 | 100% |
| It is frozen for 15 s; for 90 s | 1 s | 656; 690 | 100% |
| It is partitioned for 15 s: both ways; outbound; inbound | 1 s | 649; 834; 826 | 100% |
| Its disk does 20 operations/s for 20 s | 1 s | 415 | 100% |
| It loses power | 1 s | 637 | 100% |
| It is cut off from the workers only | 1 s | **1,851** | **96.2%** |
| Its disk fails; another broker is killed after the spare has taken over; the disk returns | 1 s | 914; 469; 346 | **46.6%**; 100%; 100% |
| A broker returns with an empty disk; an old copy | 1 s | 678; 659 | 99.11%; 99.99% |
| Rolling restart | 1 s | 734 | **97.5%** |
| One of four brokers restarts, early; late in the run | 1 s | 251; 131 | 100% |
| The controller is killed at a warning; frozen | 1 s | 546; 628 | 100% |
| It is cut off from the agents and workers only; reconnected | 1 s | **1,688**; 309 | 99.94%; 99.86% |
| It is killed during launches † | 2 s | 509 | 100% |
| 10% of workers are killed; frozen | 2 s | 230; 457 | 100% |
| A scorer is 20 times slower; throws; ends its process | 2 s | 452; 197; 1,136 | 100% |
| A worker machine is cut off; killed, at the baseline | 1 s | 125; 475 | 100% |
| It is killed in a burst | 2 s | 166 | 100% |
| An agent is restarted; cut off for 130 s † | 2 s | 160; 357 | 100% |
| Twice the ceiling, through all brokers; through one | 2 s | 150; 170 | **98.4%**; **50.7%** |
| 20 consumers stop reading | 1 s | 107 | 100% |
| Clocks step by ±5 minutes | 1 s | 123 | 100% |
| The fleet grows to its peak, on five clusters | 250 ms | 199; 138; **445**; **283**; 239 | 100% |
| Moves of the hot shard, on three clusters; the last with copies | 250 ms | 126; 150; **616** | 100% |
| All brokers lose power, and start 5 s later | None | 14,895 | **53.7%** |

† At 60,000/s, with `admission.refuse_over_capacity: false`. Rows with a 2 s limit count acknowledged messages, and the others offered ones.

CPU steal averaged at most 11% on each machine, except for 55% on one broker of `partial-failures`. Warm-ups stalled for up to 1.7 s, with 95.8% on time at worst.

### Findings

| Symptom | Evidence and cause |
|---|---|
| A leader without workers stalls for 1.85 s, and 86,550 messages get 429 below the ceiling | The hand-over began 1.5 s after the cut: 800 ms without an answer, a 200 ms assessment interval, and 500 ms of confirmation. At 480 messages/s that delay had made nothing late. |
| A second stall, 27 s later | The new leader resigned over a slow disk to its most advanced follower, which was the broker without workers. In the rolling restart, rebalancing likewise chose a broker 0.1 s after its SIGTERM. |
| Twice the ceiling: latency of 4.4 s, and later the 410 | The brokers' own p99 was under 520 ms meanwhile, steal was 2% to 14%, and the brokers and the recorder were at least 30% idle. So the delay was in the hot shard's single uncompressed stream, as in the second and third runs. |
| A failed disk: latency of 10 s | The brokers' p99 was at most 1 s, and nothing was refused. The lag again was the consumer's. Which broker it read from was not recorded, so the one with 55% steal is only the probable cause. |
| Moves with a copy stall for 616 and 371 ms | The transfers began 2.3 and 1.5 s after the snapshot. From reading: a transfer waited for the target's log, but not for it to be applied. |
| `replay` reports no message as scored late inside the cluster, after a 10 s power loss | From reading: the log clock does not count the time during which all brokers are down. |

### On one machine

Reading the producer tables, the partial appends, the rejoin guard and the Raft handlers found no path to loss or duplication. Three runs of random faults, with a
separate recorder, found none either, over 2.6 million messages. They combined kills, empty and old disks, one-way partitions, write errors and moves. One had batches
that are saved in parts. Another had 17,014 producer ids with late retries, on a build with 16 resident rows instead of 32,768, so that retries reached the archive.

They did find a stop. After a write error of 0.3 s, a follower stayed behind for 20.6 s. That is the appender's request timeout: from reading, a closing node never answered the appends
that were waiting for its log writer. With one broker down, the same error usually stopped acknowledgements for 4.6 s.

## The ninth run (7edeacb)

The same verifier repeated the eighth run, after 70d618a had addressed its findings and the read and write paths had changed. Scenarios, limits and loads were the same,
but `replay` now reads stored blocks and ignores `--stripes`.

| Promise | Verdict |
|---|---|
| On two machines, exactly once; per-key order | Held, over 301,590,250 messages with the checker and 400,114,880 with the audit. No rule was violated. |
| One controller per epoch; assigned or released in 2 minutes | Held on all 80 agents, with 115.2 s at worst. No command was stale. |
| 99% within 2 s | **Missed in the rolling restart at 150,000/s.** The power loss on all brokers, which has no target, had **71.8%** on time, and **76.0% and 96.7%** at 600,000/s. No other message was late at that load. |
| Explicit refusal; catching up before answering | Held. |
| Stall under 1 s | **Missed by the leader without workers.** At 600,000/s, `broker-processes` had 615 ms at worst. |
| Stall under 250 ms | **Missed twice, on one cluster.** |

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

† As in the eighth run. CPU steal averaged at most 18% on each machine.

### The eighth run's findings

| Finding | Now |
|---|---|
| A leader without workers | Nothing is late or refused, but the stall is **1,127 ms**, down from 1,851. The hand-over began 1.1 s after the cut. |
| A controller without agents | It handed over after 3.2 s. It led no shard this time, so the fall from 1,688 to 102 ms shows no fix. |
| Resigning to an unfit follower | Changed, but not exercised. Rebalancing onto a broker just after its SIGTERM is unchanged. |
| Consumer lag at twice the ceiling and after the disk failure | Did not recur. These windows have passed and failed on different hosts, or ran only twice, so that proves no fix. |
| Consumer lag in the rolling restart | **Recurred**, with 95.07% after 97.55%. Latency reached 3.1 s at the second restart, with acknowledgements under 600 ms and a p99 of 437 ms in the brokers. One remaining broker led all shards and was 7% to 16% idle; the other had 18% steal. |
| Moves with a copy | The two transfers stalled for at most 191 ms. The **265 ms** stall came during the first copy, when one broker had 20% steal and an agent was 2% idle. |
| Fleet growth | **259 ms** on one of five clusters, again while a one-core agent had no idle time. |
| Late messages after a power loss | `replay` now reports 26,464 as scored late inside the cluster. |
| A follower's write error | On one machine, it was ready within 4.6 s in 11 of 11 trials. Two more runs of random faults, which included freezes, found no violation. |

At 600,000/s, three of the eight moves took over 100 ms to answer, and the others probably found their target leading already.

### `limits` again (6608b80)

Admission changed after the ninth run (5cffe4b), so this scenario alone ran once more, on new machines. Nothing was lost, duplicated or reordered, of 49,366,000 messages.
At twice the ceiling, every admitted message was on time, after 1,531 ms at worst. One broker averaged 24% CPU steal, and the others at most 6%.

- **`PROGRESS` was violated again**, so in two of three runs. The consumer that reads 10 s late fell behind the 30 s retention, and got 410 at 193 s. Both times it was reading
  from the hot shard's leader, which here had 10% to 18% steal during the overload. That consumer does not leave a slow broker. The cause was not isolated: the link is one candidate,
  and the new CPU limit on catch-up reads another, although the eighth run preceded it.
- **Two transfers stalled for 438 and 302 ms.** The first timed out, and its target had 38% steal. The second target had 1%, so waiting for a new replica to catch up has not removed these stalls.
