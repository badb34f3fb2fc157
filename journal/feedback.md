# The feedback loop

All figures are simulated: `repeated-bursts` (four bursts to the ceiling with a 30 s lead), seeds 1001 to
1020, without `hedge_after_burst`. The failed windows are the same with it.

## Problem

The hedge is computed from the worker rate, the resume delay and the ramp. Each can be configured wrongly.
An integrator on latency would learn only from missed bursts, and there are about 12 bursts a night. So the
loop measures the model's parameters directly, and uses the backlog only as a proportional term.

| Wrong expectation | Correction | Failed windows | Of `static` | Cold starts |
|---|---|---|---|---|
| Workers 30% slower | Rates per worker, weighted by busy time | The first minute, in every seed: the opening fleet is too small for one resume delay | 57.6% | 270 |
| Starts 50% slower | Measured delays, and a standing hedge | The first burst, in 11 of 20 seeds | 56.2% | 0 |
| 5% of resumes hang | Replace after 30 s; enlarge hedge and reserve | None | 42.7% | 153 |

## What the first version lacked

- A larger hedge does not help when it arrives too late. With a 15 s resume it arrives 5 s or more after the
  earliest onset. The same queueing formula, applied to that gap, now gives a standing hedge, which is zero at
  a 10 s resume. It is expensive: the second row cost 45.8% without it (seeds 1 to 4).
- A hung resume was billed in full until the agent's two-minute rule ended it. It is now terminated early, but
  only if a resume that began no earlier has completed. Otherwise a fleet whose resumes are all slower than
  configured would be terminated before the delay could be learned.
- A paused controller learned its own pause as the resume delay, and then kept a standing hedge. Transitions
  that span a gap of 2 s between decisions are now ignored.

## Learning only adds protection

Each signal's hits and false alarms are counted, but a low hit rate never shrinks the hedge. A hedge of 75%
held 3 nights of 10, and `burst-after-decoys` puts the steepest burst after 14 minutes of decoys (20 of 20
hold). Steeper ramps enlarge the hedge, and a burst after a dismissed signal stops dismissals.

Reports of fewer than five messages teach no rate: per-task overhead would make single requests look like
slow workers and launch a larger reserve.

## Superseded

The standing hedge for slow resumes now comes from the planner, and refusals resume the whole reserve only after a rise:
see [planner.md](planner.md).
