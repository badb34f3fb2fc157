# One admission window, and fair refusals

## Problem

Admission had three token buckets, five classes of matches and a pacing mode that began after 3 s of lateness. Seven of its tests were expected to fail: pacing could
last for ever, rare and steady matches were refused, and slow disks, slow CPUs and longer texts made acknowledged messages late. A flood over 50 matches cost a steady one 96% of its messages in the model below.
A 429 blamed the workers while they were idle. Tenants needed quotas. Commit eeac3ad2 has that design, which [admission](admission.md) describes.

A model of the rule "unscored messages may not exceed the measured rate times the budget" fixed the lateness, but refused during any stall over 0.5 s.

## Decisions

**Wait, and decide later.** For their first half second, a failover and a slowdown cannot be told apart. The old design waited 3 s to be sure, and admitted meanwhile.
But a batch that waits at the gate is no later than one that waits in the log, and it can still be refused. So the window closes within 0.3 s, and refusing starts only after 1.2 s.

**Two capacities, not one.** The measured rate alone cannot size the window before a queue has formed, and knows nothing of resuming workers, on which every hedge depends.
The fleet's side (`BacklogModel`, `CapacityModel`, `QueueBudget`) stayed as it was, so the planner's margins did not move.

**The drain rate is the cluster's, at the slowest shard.** A rate per broker was rejected by calculation: when a failover moves traffic to an idle broker, that broker has measured nothing.

**Ranks instead of shares.** Each limit has a reserve that only lighter traffic may use. A refused flow's usage decays until it equals the others', which gives
max-min fairness without computing a share. Round-robin queues were not built: producers have one batch in flight, and a queue on one broker knows nothing of the other brokers.
Plain max-min fairness is not enough either. In a flood over 50 matches that each send what the steady one does, only their history differs, so baselines stop learning while their tenant is refused.

**A quota's allowance is half of the cluster's.** With 2 s, a flood of 30 s would get 107%.

## What failed on the way

All in virtual time, in `SlowdownTest`, `SlowdownRecoveryTest` and `TenantQuotaTest`.

| First attempt | Result | Change |
|---|---|---|
| The rate over a fixed 300 ms | With a commit every 250 ms it swung between 58,000 and 148,000/s for a true 90,000/s. The window fills to each peak, and 97% were late. | Measure over three gaps between commits, and in a shortage also over 1.5 s. |
| A queue stands when the latency is above its minimum | After a slowdown left the path longer, flushes were refused for ever: the old bug in a new form. | Only a rising or high latency counts, a low rate counts only if it predicts a high latency, and a refusal without a queue prolongs nothing. |
| Each gate releases its own waiting batches in order | One gate's newest batches overtook another's oldest after a partial stall. | Notices carry the longest wait. That did not end the refusals (53,400, then 43,200 messages); the next row did. |
| Predict an overflow from the last 500 ms of arrivals | The catch-up after a stall looked like a burst. | No prediction for 1 s after a wait or a slow save. |
| Keep 1.5 s of latency in every overload | On real slow disks, the snapshot every 10 s made the full window late. | See the next two rows. |
| Always keep 1.2 s, or the lowest latency plus 0.25 s | With saves of 1.3 s the window shrank, and the throughput fell to 52% to 54%. | Not kept. |
| Keep 1.1 s for 30 s after an excursion | With a rate that varies by 37% each second, late messages fell from 4.1% to below 1%. | Kept, as `OverloadLatency`. |

## Both designs

**Virtual time.** The 77 cases of `SlowdownTest` and `FairRefusalTest`, with real gates of either design in front of the same modelled pipeline. The old design fails 29, and the new one none.

| Scenario | Old | New |
|---|---|---|
| Brokers drop to 40% of the traffic; late in the first 40 s | 18% | Below 1% |
| The same at 20% | 44% | Below 1% |
| Workers drop to 15% of their rate | 53% | Below 1% |
| A cold broker's first 6 s | 53% | Below 1% |
| Saves at 1% of the traffic, after four minutes | 65% | Below 1% |
| A steady match in a flood over 50 matches: refused or late | 96% | 0 |
| Rare matches that need 15% of the ceiling: refused | 97% | 0 |

**Simulated.** `search --seeds 7001-7060`, which neither design had seen: both fail 1 of 643 bursts, the same one, for a missed text warning. 98.5% of that minute was on time with the old design, and 97.5% with the new one.

**One machine**, three brokers, 2,000 real tweets/s from an open-loop generator beside a match of 20/s, and a fault of 60 s. The machine has 32 cores and was shared, at load averages of 74 to 251, so the capacity itself kept changing and the
runs are not paired. Cells are the late share of the acknowledged messages in each run, and the longest latency. Runs marked * preceded the last change to `OverloadLatency`.
In runs marked †, the consumer, which does not reconnect, read only 10%, 94% and 32% of the messages, so those figures are lower bounds. Why it stopped was not examined.

| Fault | Old | New | Quiet match refused, old; new |
|---|---|---|---|
| Disks sync 100 kB/s | 21%, 29%, 8.1%†; 7.9 s | 4.5%*, 4.8%*, 7.1%, 0.7%, 7.8%; 4.1 s | 71% to 78%; 2% to 4% |
| Texts become ten times as long (default scorer, one worker) | 24%, 23%; 7.7 s | 1.6%*, 4.9%, 0.4%; 2.8 s | 40% to 52%; 0 to 1% |
| Brokers are stopped for 190 of every 205 ms | 1.0%†, 29%; 7.1 s | 4.7%*, 1.9%*, 4.3%, 3.6%†; 3.1 s | 32% to 76%; 0.3% to 1.7% |

The new design is clearly better, but **it reached 99% in only two of these twelve runs**. Most late messages came in waves, each a full window that met a further stall or drop. A shorter window
would help, at the price of the throughput above. Every 429 but one batch's named the right resource. Killing a shard's leader at 65% of the capacity refused nothing in two runs. With 50 tenants, a flood
of four times the quota got 102.5% of it over one match and 102.7% over 3,000, and the others had no refusal and no late message.

**Cost.** Twelve gates in one thread, with 300,000 requests/s of 20 messages, 50 tenants and 1,000 matches: 0.8 µs of CPU per request, and per broker 0.002 cores for ticks and notices and 0.03 cores for reports.

## What did not come true

The code was expected to shrink by 600 lines. It grew from 1,510 lines and 58 constants to about 2,570 and 64, with quotas, tenants, the waiting queue and metrics.
The rule is one line, but measuring a rate from lumpy, delayed readings is not.

## A new cluster's first burst

Ten lightly loaded workers showed 9,600/s, and the busy fleet scored 6,500/s ([the run](where-the-time-goes.md#a-hard-case-the-first-burst-of-a-new-cluster)). `LoadedRateLimit` now keeps the configured
7,000/s until half of the ceiling has been scored, so `FirstBurstTest` resumes up to 70 workers, not 51. Discounting every lightly loaded rate by a third was rejected by calculation:
a scorer 7.8 times as fast as the default setting would keep a reserve half as large again. So a cluster whose `worker_rate` is under half of the true one is still exposed, and that test is expected to fail.

## Flushes, sudden debts and several large batches

An independent test of the model found three refusals of traffic that was within every limit.

| Case | Refused before | After |
|---|---|---|
| A tenant at 95% of its quota flushes every 5 s | 279,200 of 760,000 | 0 |
| Rare matches, while three gates each admit half of the ceiling's bucket at once | 1,850 of 6,000 | 0 |
| A tenant's batches of 9,000, while another's batch of 200,000 is saved in parts | 54,000 of 117,000 | 0 |

A bucket of 5 s would admit the flush, but would give a flood of 30 s 117% of its quota. So a flush borrows, and a flood repays the debt in its first seconds.
A flood that pauses between its flushes could borrow again and end in debt, so a refusal suspends the credit until tokens have overflowed.
Light ranks are exempt from a sudden debt. The first version recorded the level only at a refill, and so missed the debt on a gate with few batches.

## Syncs that are slow whatever their size

A message waits for up to two syncs, and so does its score. With syncs of 300 to 500 ms that exceeds the window's target, so the drain rate times the target shrinks with every round trip.
On one machine (load 64, election timeout 2 s), acknowledgements fell from 2,400/s to 300/s, with idle workers.

| Share of the traffic that the model scores | 300 ms | 400 ms | 500 ms |
|---|---|---|---|
| Without detection | 100% | 51% | 25% |
| The peak latency stays above the target for 4 s | 100% | 51% | 100% |
| The mean latency, by Little's law, is 15% above the target while commits are rare | 100% | 72% | 100% |

The peak latency also exceeds the target behind a real queue, so the second design made 3% to 27% of the messages late in three tests of slow brokers. The third passes them, and is in use.
In one live run (load 222) it was back at about 1,300/s after 20 s. At 400 ms the mean is just below the target, and the window stops growing too early; that test is expected to fail.

Leaders also resigned in turn, because equally slow disks finish their syncs more than an election timeout apart. A leader's disk may now trail by the followers' own latency, up to 1 s, in addition.

## A window that fed on its own refusals

Twelve brokers with 400 workers [refused 38%](lanes-at-scale.md) at 3,000,000/s, while the workers were idle for much of the time. On those starved machines a message took about 0.93 s from its commit to its score's.
This section replaces the turns, `OverloadLatency` and the detection of slow syncs above.

| Cause | Change |
|---|---|
| The budget reserved 50 ms for each other broker's tasks, so 550 ms with twelve. With real schedulers in virtual time, the p99 exceeds the backlog's time by 16 to 139 ms with three brokers, 33 to 128 with six, and 51 to 201 with twelve. | At most 250 ms. A first formula with 130 ms for six brokers failed `AdmittedLatencyTest` at 1,944 ms. |
| An overload cut the window to 0.65 of a budget of 0.8 s. It then held 0.52 / 0.93 = 56% of the capacity, and those refusals kept the overload going. In the model, twelve gates and a path of 1.1 s refused 30% for ever. | `LatencyTarget`, for both the fleet's window and the drain rate's. |
| A nearly full window made a batch wait up to 390 ms for its gate's turn, and the wait counted against its budget. | All gates announce claims at once, and decide after 30 ms. |

Twelve brokers and 120 workers of 1,000/s on one machine did **not** show the fault, even at 95% load with a frozen leader: their path took 0.15 s.

**One target instead of two detectors.** Behind a queue the latency follows the target, and on a long path it does not. At a fixed target the two look the same, so the gates probe, as BBR does:
for 2 s of every 5 s on the cluster's clock, the target is 0.9 of the estimated path. The tenth percentile of a period is the next estimate, and the target is 0.4 s above it.
The old detector had a worse fault than the one that I was looking for: it took a disk that syncs in groups for a long path, and raised the target above the deadline. Real disks sync in groups, and the model did not.

| Attempt | Result |
|---|---|
| Raise the target when the median stays above it, without a probe | A path just at the target is never detected, and stays at two thirds of its throughput. |
| Grow by 1.6 until a queue appears | A queue that is flat at the target looks like no queue, so the target rose in every period: 65% late. |
| Lower the rate whenever few scores arrive | After refusals, the rate fell to 1% of the true one. Now it falls at once only while the latency rises. |
| Let every refusal restart the overload | A flush that fits the normal target, but not the overload's, was refused for ever. Without the restart, a grouping disk at 80% of the traffic is late 7.9% of the time, not 1.5%. I kept the recovery. |
| The latency of every commit | A quiet match's commits understated it: up to 94% refused with syncs of 280 ms. |
| Weigh commits by their messages | Large groups dominated, the estimate rose in every period, and 20% were late. Now commits below a fifth of the mean size are ignored. |
| Hold batches in any stall over 0.6 s | Not built: it would make messages late in a stall that they survive today. Only a stall after a queue has begun to grow uses the last rate. |

**Virtual time.** Each cell is the mean and the worst of six runs, with 1, 3 and 12 gates and two phases. The rows marked * precede the filter for small commits, and all precede the rule for a second failover.

| Scenario | Before | After |
|---|---|---|
| Last refusal after an overload that leaves a path of 1.3 s; 1.5 s | Never; never | 8 s (21 s); 10 s (15 s) |
| The same at 1.65 s | Never | 21 s (**never**, in the worst run) |
| Disks sync in groups at 40% of the traffic: late in the first minute* | 46% (56%) | **2.8%** (3.6%) |
| The same at 20%*; 80%* | 54% (85%); 26% (43%) | **9.2%** (17%); **7.5%** (24%) |
| The same at 15% to 60%, from 25 s on | | 0 |
| The same at 10%, from 25 s on | | **36%** (94%) |
| The rate varies by 50% every second: late* | 2.8% (5.3%) | **1.3%** (3.5%) |
| Saves take 1.3 s at 40% of the traffic: throughput lost | 0 | **7.7%** (9%), to the probes |
| The same at 1.5 s | 76% (89%) | 6.8% (8%) |
| Syncs of 350; 450; 500 ms: throughput lost from 20 s on | 12% (71%); 0; 25% (75%) | 0; **6.6%** (19%); 2.3% (6%) |

**One machine**, with the generator above and a consumer that reconnects. Cells are the late share of the acknowledged messages, with the load average on 32 cores. The runs are not paired, and none has the rule for a second failover.

| Fault | Before | Intermediate versions | Last version |
|---|---|---|---|
| Disks sync 100 kB/s | 30% (81) | 8.0% (25), 2.7% (65), 0.2% (319), 4.2% (82) | 0.4% (106), **5.2%** (32) |
| Texts become ten times as long | 1.5% (31) | 0 (48), 0 (45) | **3.6%** (121) |
| Brokers are stopped for 190 of every 205 ms | 0.5% (63) | 1.7% (50), 0.4% (143) | **2.1%** (86), **2.6%** (32) |
| Every sync takes 300 ms, and a message 1.8 s | 1.2%, and 17% refused (41) | 4.8%, and 59% refused (461) | **5.2%, and 36% refused** (188) |
| Every sync takes 400 ms, and a message 2.4 s | 90%, and 18% refused (25) | 93%, and 32% refused (19) | |
| Twelve brokers; every sync takes 180 ms from the start of a ramp to 28,000/s | 22%, and 43% refused (over 90) | | **39%, and 75% refused** (over 80) |

So **99% is still not reached reliably.** Most late messages are from the first eight seconds of a fault. Only the slow disk is clearly better. Slow CPUs and slow syncs are worse in these runs.
In the last row the old window stood at 0.54 s of the capacity, as calculated above. The new one started from the low rate at the foot of the ramp, and grew by under 10% a second.
In the model, such a ramp is refused by 7% to 39% in its first 40 s. Skipping the probe while the throughput grows did not change that.

`burst --scenario steepest-burst --fault pause`, on `paced` workers of 7,800/s, held at 600,000/s with nothing refused and a burst p99 of 1,135 ms, at a load of about 50.
Two earlier runs at loads of 100 and 550 **missed**, with 29% and 53% refused. Killing the leader at 2,600/s refused nothing.

Measuring over three whole gaps made a second failover within 10 s lower the rate for 1.8 s, and `SignalPolicyTest` had refusals. Outside a shortage, only the last six gaps count now.

A complete stall of the scores used to fill the fleet's whole window, which takes 15 s at a tenth of the capacity. The window now closes once the oldest committed message is late.
With two brokers of a lane killed, it closed within 2 s, and named the brokers.

The code did not shrink: three classes became one, and the package still has about 2,840 lines.

## A ramp on a path that has just become long

The live runs above were unpaired, so both versions were compared in the model. The ramp was a real regression. Syncs of 300 ms at a steady rate were not, and neither were two failovers of 0.6 or 1 s that are 1 to 9 s apart.

On a long path the scores lag behind a growing demand, so the throughput looks like a limit. Four things kept that false limit until the window overflowed:

| Cause | Change |
|---|---|
| The rate stayed known for 1.5 s after any batch had waited, so waiting prolonged itself. | It is forgotten when no queue stands, as before. |
| A flat latency counted as a queue from 0.95 s. | From 1.25 s, as before, unless there is a shortage. |
| The path's latency is a minimum over 8 s, so a longer path counted as a queue for that long. | A throughput that grows at a flat latency replaces that minimum. |
| After a pause of the admissions, one commit reported 0.5 s on a path of 1.2 s, and the next ones seemed to rise. | Outside a shortage, the minimums take the highest of three commits. |

**Virtual time.** Cells are the refused share, as the mean and the worst of six runs with 3 and 12 gates. The path changes as the run begins, and a run lasts 30 s (60 s for the steady rate, 40 s for the disks). The changes were chosen on these same runs.

| Scenario | 255cc23c | Previous section | Now |
|---|---|---|---|
| Syncs of 180 ms, and a ramp from 2,500 to 28,000/s in 10 s | 0 | 19% (25%) | 0 |
| The same with 230 ms; 260 ms | 20% (31%); 37% (72%) | 42% (53%); 65% (79%) | 0; 24% (**79%**) |
| Syncs of 180 ms; 230 ms; 260 ms, and a step instead of the ramp | 0; 28%; 32% | 33%; 39%; 48% | 0; 22% and **11% late**; **40%** |
| The ramp, with 180 ms; 230 ms, and stragglers of up to 0.6 s | 1%; 26% | 35%; 60% | **4%**; **34%** and **11% late** |
| A ramp from 40,000 to 600,000/s on a path of 1; 1.2; 1.4; 1.6 s | 0; 0; 34%; 38% | 6%; 27%; 40%; 63% | 0; **4%**; 4%; 22% (**81%**) |
| The same, 30 s after the path became 1.4; 1.6 s | 36%; 40% | 5%; 12% | 8%; 10% |
| Syncs of 250; 300; 400 ms at a steady rate | 17%; 15%; 38% | 9%; 13%; 25% | 1%; 10%; 22% |
| Two failovers, at a steady rate or in a ramp | At most 0.2% | 0 | |
| Disks sync in groups at 40%; 60% of the traffic: **late** | | 12%; 6% | **16%**; **8%** |

The last row is the cost of the first change. By itself, that change took the first row from 19% to 12%, and the fourth change took it to 16%. The second and fourth together gave 2%. The third took the ramp with 230 ms from 23% to 0.

| Not adopted | Result |
|---|---|
| A flat latency is no queue up to 1.65 s | Fewer refusals on the longest paths, but brokers at 80% of the traffic made 4% late instead of 1.5%. |
| The highest of three commits in a shortage too | Disks that sync in groups at 12% of the traffic stayed 20% late instead of 0. |
| The overload's target starts from the known path | 2% instead of 8% on an old path of 1.4 s, but 4% late instead of 1% with syncs of 300 ms. |

Three limits remain as expected failures. A ramp on a path of about 1.7 s is refused (`LongPathRampTest`). Twelve gates refuse batches of 6,000 messages when a failover meets a backlog of 0.8 s,
and still refuse 15 s after an overload that leaves a path of 1.55 s (`ManyGatesTest`).

## A failover as workers arrive

In bursts whose warning was missed, `search` admits 0.3 to 2.7 points fewer messages than release 0.4. In seed 61006, 425,000 are refused instead of 304,000, and 110,000 of the difference are in the two seconds in which the workers arrive.
The simulated failover comes just then. The new workers are idle while a queue stands, so the utilization falls below 75% and the brokers count as the short resource. The window then uses the drain rate of the 52 earlier workers.

One fix was tried in the model: the brokers count as the limit only if the drain rate was below 90% of the fleet's capacity when it was measured.

| Three gates, 50 workers and then 330 | Kept | With that rule |
|---|---|---|
| A stall of 0.6 s as they arrive, at 130,000/s: refused | 68,800 | 36,400 |
| Brokers that save only 52,000/s, at 300,000/s: acknowledged and late | 97,800 | 217,800 |

It was not adopted. For the first second, the gate cannot tell the two cases apart, and in an unwarned burst the contract permits refusals but not late messages. `SlowdownTest.stopsRefusingWhenWorkersArriveDuringAFailover` is an expected failure.
