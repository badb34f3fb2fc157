# Admission

## Problem

The ceiling is one rate over all brokers. It must hold when all traffic goes through one broker, when that
traffic moves at a failover, and without a controller. A refusal below the ceiling counts as a late message.

## The ceiling

Only the last option was built; the others were rejected by calculation.

| Option | Weakness |
|---|---|
| The ceiling divided by the broker count | Admits a third of it through one of three brokers. |
| Quotas from the controller | Frozen during the failover that moves the traffic. |
| Local buckets in proportion to recent demand | A broker with a 5% share that inherits the whole load spends its 2 s allowance in 0.1 s. |
| A replica of one shared bucket on each broker | Brokers overshoot together between reports, so a second bucket paces each at its share while the shared one is empty. |

In `AdmissionGateTest` (virtual time, 3 to 6 brokers, 1.3 to 3.3 times the ceiling, random spread), the
admitted rate is within 3% of the ceiling and a quiet match is never refused. Moving the whole ceiling to an
idle broker, with one second of catch-up at twice the rate, refuses nothing.

A broker that was paused for 15 s receives 60 reports per peer at once. The first version limited the
resulting debt, which still left the bucket empty. Now at most 750 ms of a peer's reports count at once.

## Capacity

The hedge plans for a backlog of about one million messages just before the commit arrives. Backlog divided
by current capacity is then 2.4 s, and would refuse messages that will be on time. So the gate integrates
capacity over the next 1.6 s, with the arrival times of resuming workers from the controller. Without a
controller it counts connected workers only.

| Change | Result |
|---|---|
| Gate and hedge both at 1.6 s | About 28,000 late messages in 3 of 10 simulated nights: the gate's backlog includes messages in flight. |
| Arriving workers counted for 1.76 s | None late in 20 nights, measured together with detector changes. |
| Spared matches admitted up to 1.84 s | With 200 ms of pipeline that exceeds the deadline. In a live `feedback` run on an overloaded shared machine, 3% of admitted burst messages were late. Now 1.76 s; see also [dispatch.md](dispatch.md). |

A fleet that covers the ceiling can still be backlogged by the burst allowance. Those refusals are labelled
`ceiling`, so that they do not count as a failure of the autoscaler.

Live at twice the ceiling (one idle 32-core machine, `paced` scorer), only 98.4% of admitted messages were on
time: the queue stayed at 1.6 s for 25 s, and the rest of the path took 300 to 400 ms. A lower limit at all
times would enlarge every hedge, so it drops to 1.2 s only after the offered rate has been 10% above the
ceiling for 2 s.

With that change, three runs at the ceiling on the idle machine refused nothing and had no late message
([broker-bottlenecks.md](broker-bottlenecks.md#5-the-burst-against-baseline)).

## Twice the ceiling

Two runs with the shorter queue (e70adbc) on a shared machine missed the contract. These three, of
`bin/benchmark burst --scale 2` at ec05f2a with real tweets on the idle machine, confirm the fix. Every audit was clean.

| Seed | Admitted in the 38 s of overload | Of the ceiling (target 95%) | On time (target 99%) | Burst p99, ms | Refused before the burst | Admitted but late, whole run |
|---|---|---|---|---|---|---|
| 605671 | 23,778,371 | 104.3% | 100% | 1,663 | 277,209 of 2,828,439 | 932 |
| 10725 | 23,778,258 | 104.3% | 100% | 1,671 | 262,510 of 2,824,656 | 2,974 |
| 616460 | 23,740,011 | 104.1% | 100% | 1,599 | 260,300 of 2,794,533 | 714 |

The run before the fix had a p99 of 2,015 ms, 7.2 cores and 3.0 GiB.

Each run missed the contract, with 7 of 10 windows held: all three matches fail the part of the first minute before
the burst. `--scale 2` opens at 80,000/s, while the profile's `min_workers` covers 40,000/s and a resume takes 10 s. The
benchmark now scales that floor with the load, and one run on a shared machine then held all 10 windows.

## Small fleets (supersedes the 1.6 s, 1.76 s and 1.2 s above)

Acknowledged messages were late while ingress refused: 65% on one worker. There were three causes.

1. Each gate saw its peers' admissions up to 250 ms late. At 14 times the capacity, each of three gates filled the whole queue in that
   time. This also happens on 40 workers; the earlier runs had ramps, not steps.
2. `BacklogBalancer` never deferred a broker's last task. On one or two workers that task carried all of a cold broker's traffic, so the
   backlog collected on the hot one.
3. The whole queue was used even when refusals were certain, which gains nothing and leaves no slack for cold JVMs.

| Option for the first cause | Verdict |
|---|---|
| One gate decides for all | Not built: a round trip per batch, and a failover. |
| Each gate gets a share of the free queue | Not built: refuses when the traffic moves to a broker with a small share. |
| Reports every 25 ms | Not built: the error still grows with the overload. |
| **A notice per 10 ms of admitted work, and a model of the queue that readings only correct** | At most 100 notices a second at any fleet size, and the error is bounded in work. |

**Simulated** (`AdmittedLatencyTest`: real gates and schedulers, three brokers, steps to 1.5 and 14 times the capacity, hot keys of 0%, 25%
and 80%). The worst of six seeds' p99, in ms, from commit to score in the first 8 s. All rows use the measured budget, and none has the fix of the third cause.

| Change | 1 worker | 2 | 5 | 40 |
|---|---|---|---|---|
| Deferring brokers send one-message tasks; no notices | 3,855 | 3,339 | 3,265 | 3,321 |
| Notices alone | 2,993 | 2,163 | 1,995 | 1,774 |
| Notices, and 10 ms tasks (not kept) | 1,941 | 1,888 | 1,821 | 1,764 |
| Notices, and one-message tasks | 2,345 | 2,081 | 1,969 | 1,804 |
| Also ignore "no competing task" from a task that had to queue | 2,003 | 1,817 | 1,815 | 1,775 |
| Also defer for 90% of the deadline, not 1.6 s | 1,999 | 1,812 | 1,795 | 1,775 |
| Also leave room for one batch at each other gate | 1,855 | 1,820 | 1,836 | 1,756 |

The guess that shorter sampling tasks must be better was wrong by itself: such a task ends before the hot broker's next one arrives, and so
reported an idle worker. Throughput stayed above 97% of the capacity in every row. If the gates overestimate the workers' rate by 5%, the last
row's p99 on five workers is 1,882 ms.

**Live**, on a shared 32-core machine at load averages of 24 to 67, `paced` scorer, one run per cell. A new cluster gets a step to about
17,000 messages/s for 30 s. Cells are the share of acknowledged messages that a consumer read late, and the longest latency.

| Fleet | Release 0.1 | The last row above | Also 75% of the queue once overflow is certain |
|---|---|---|---|
| 1 worker | 64.8%, 6.21 s | 1.3%, 2.18 s | 0.0%, 2.00 s |
| 2 | 53.0%, 3.48 s | 3.4%, 2.47 s | 0.0%, 1.93 s |
| 5 | 29.0%, 2.54 s | 0.0%, 1.94 s | 0.0%, 1.58 s |
| 2 hot, and 18 that resume in 10 s; share of the first 10 s | 27.0%, 3.18 s | 0.9%, 2.15 s | 0.0%, 1.81 s |

On 40 workers that Python consumer read only half of the output, so its 82% late says nothing about the cluster. `replay` of an unwarned
burst from 8,000 to 120,000 messages/s had none of 1,859,447 acknowledged messages late, with a p99 of 1,471 ms.

The budget is a median over 30 s of samples from periods with a steady queue. The latest p99 would shrink the queue during a failover,
when it has a backlog to absorb. The queue is counted in messages at the measured rate. Charging each text by its length was rejected,
because a scorer with a flat cost would then be overfilled by a burst's short texts.
