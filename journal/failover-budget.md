# One failover inside the planner's budget

Figures are simulated on reference nights 1001 to 1008, in % of `static`, with release 0.2's detectors.

## Problem

The planner queued messages for as long as admission allows, 1.6 s. On 25 machines a leader froze at the peak of a 10 s ramp, and
the worst minute was 65% on time. The simulator had no failovers, so no figure showed that. With a 600 ms stall in every burst,
the old plan held 6 of 8 nights. Measured stalls at 600,000/s are now 0.27 to 0.40 s for a kill and 0.38 to 0.60 s for a freeze.

## The plan

| Allowed wait | Quiet, alert workers | Cost | Held | Worst burst p99 |
|---|---|---|---|---|
| 1.6 s | 44, 394 | 35.5 | 6 | 2.4 s |
| 1.0 s: less the stall | 65, 452 | 39.0 | 8 | 1.8 s |
| 0.7 s: less 1.5 stalls | 84, 485 | 41.7 | 8 | 1.5 s |
| 0.7 s, except for 250 ms' worth of the peak, which may wait 1.6 s (kept) | 53, 485 | 38.6 | 8 | 1.5 s |

The first guess, one shorter wait everywhere, cost twice the expected three points. Half of that was the quiet level: it bridges
the first 3 s of the earliest ramp, and that backlog is gone a moment after the hedge arrives. The backlog at the peak drains at
5%, so everything behind it waits as long. Counting the messages at risk separates the two without a rule for each.

That count first made the solver buy drain speed: with `max_peak` at 200,000/s it launched 576 workers. A case may now rely
on only 105% of its own peak.

An overloaded queue stayed at 75% of the budget, so an unwarned burst with a stall was 97.9% on time. It is now 65%.

## The simulated stall

The contract puts the stall where the backlog is largest, which is known only afterwards. A rehearsal run would be exact and
double the detectors' time. Instead the stall begins when a backlog of 200 ms stops growing, and is repeated if the backlog
drains and later exceeds that one. This is never milder for a drained backlog, and needs one pass.

## Live

On three 4-core brokers, the steepest burst with a kill or a freeze held, with a burst p99 of 1.5 to 1.9 s against a target of
1.5 s. The queue before the fault was 0.85 to 0.95 s of that, pipeline included. Near the default, each 100 ms off the planned
wait costs about 0.6 points.

## The queue budget in 0.3

The budget is the time that the fleet may need for the whole backlog. It is `admission.deadline` less these parts, and at least 40% of it:

| Part | Size |
|---|---|
| The producer and the consumer | 7.5% of the deadline |
| Saving a batch, and the scoring latency (p99) that the backlog does not explain | Measured; a median over 30 s |
| Tasks of other brokers on the same worker | 50 ms for each other broker |

The autoscaler plans with the same budget. Bursting matches get 65% of it after 2 s of overload, or as soon as the queue is
certain to overflow. The budget assumes the workers' measured rate, so a full queue is late if they suddenly slow down, as on
much longer texts, or if a resume is late.
