# The function tier

A reference night cost 45% of a static fleet with an assumed warm pool, and 85% to 100% with the shipped deployments. Useful work was under 10 points; most of the rest bought readiness for a
slow resume. A repricing of simulated fleets suggested 24.6, 19.1 and 39.3 for capacity that starts in 5 s and is billed per request at 2.5 times the price.

## Decisions

**Functions are not workers.** A provider lets no caller address an instance, so instances cannot be launched, suspended or terminated one by one. The controller gives each broker a concurrency, and
starts and keeps instances through rounds of simultaneous calls. Every answer carries an instance id, so the ready count is recorded and not inferred. Giving every broker the whole concurrency was rejected
on paper: under a backlog, three brokers would start twice the reserve again.

**The planner is unchanged.** The pools' levels are computed as before, and the capacity for which the controller relies on functions is subtracted from each, down to the base load. Mixing by price, a quota,
the budget and a fallback all only change that one number.

**Billed per request, the whole reserve stays ready.** A start costs 12.5 core-seconds, and keeping an instance 0.025 cores, so keeping pays if the instance is needed again within 500 s.
It also reveals a quota before the burst does. The model had started instances for each alert; that variant was not built for this billing.

**Billed per instance,** a second `CapacityPolicy` treats a start as a resume, and instances follow its hot level.

**Functions get only whole batches.** They cannot announce the text that they are scoring, so workers still find a text that hangs.

## Results

**Simulated**, % of `static`, no warm pool, a failover in every burst; all nights held. The reference seeds are 9501 to 9506.

| | Reference | Real traces | Text only |
|---|---|---|---|
| Target | 27 | 21 | 42 |
| Per request | 23.6 | 19.5 | 34.6 |
| Of that, functions; machines | 12.9; 7.0 | 8.5; 7.4 | 20.1; 11.0 |
| Per request, no signals | 23.5 | 19.5 | 34.5 |
| Per instance | 68.3 | 49.4 | 81.3 |
| The model's figure per instance | 50 | 42 | 67 |

The shipped scorer with 12 broker cores costs 227,000 core-seconds, against a target of 245,000. `search --seeds 21001-21014 --text-rate 50` failed 0 of 147 bursts, and release 0.4 with its warm pool 2.
That search and the rows for the shipped scorer and for billing per instance ran before the last two fixes below.

Signals save nothing here. Billing per instance is well above its model, which had no 20% overhead, no 15 s of billing after an instance's last call, no delay until brokers use a new instance,
and no test of the quota. The share of each was not measured.

Live runs on **one machine**, as the simulation's error:

| Run | Load average | Error | Contract |
|---|---|---|---|
| First version, twice | 70 to 170 | -19.3%, -16.1% | Held |
| No fault | 90 | -4.6% | Held |
| Slow starts and reclaims | 300; 110 | -43.2%; -6.2% | **Missed**, with 215 starts; held, with 84 |
| Throttled | 300; 30; 60, with short holds | -20.5%; -2.1%; -9.1% | Held |
| Per instance | 60 | +19.6% | Held |

In the first version the proxy added its 20% on top of its own time, and brokers timed a call until a pool thread had handled it. Per instance, the simulation bills the opening test of the quota, about 1,800
core-seconds, which the live cluster runs before the trace begins. That probably explains the difference of 1,650 in `cost.functions`.

## What was wrong at first

- The simulated provider told the controller of a reclaim at once. Brokers learn of one only in the next round, and with that corrected the controller could measure the reclaimed share.
- When a measurement of heavy reclaims expired, the machines were released at once, for 100 s without cover. Such a measurement now counts as a deficit, which ends only after a successful test.
- Instances held the pools' total, which without signals is below the peak: `feedback` missed all 14 generated nights. They now hold the peak.
- Each retry of a round held its calls for longer, also when the provider had refused them. Under throttling that cost 103,000 core-seconds in 30 quiet minutes, and now under 41,000.

## Not known

No real provider was run. Knative scales on mean concurrency, which short rounds barely raise, so it may supply few instances; the controller would then fall back to machines.
The brokers' CPU time for about 7,000 HTTPS calls a second at the ceiling was not measured.
