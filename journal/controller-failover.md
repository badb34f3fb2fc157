# Controller failover

## Problem

The controller can fail at the first warning, when the alert exists only in its memory. Text detectors
compare against a baseline, so a successor that starts empty would learn the warning as normal traffic.

## Options

| Option | Result |
|---|---|
| Replicate the baselines | Not built: token tables change four times a second. |
| Replay stored digests at the election | Not built: it puts the work on the failover path. |
| A new autoscaler from the committed alerts | Built first. `ALERT_SURVIVES_FAILOVER` failed in 2 of 25 simulated seeds, with successors elected in mid-burst. |
| Every replica runs a standby, and merges the committed state when elected | Kept. It costs two more copies of each digest and decision. |

Events go through the log, with a committed count of those handled, so a successor sees an event that its
predecessor acknowledged but never processed.

## What the simulation showed

With standbys the invariant still failed in 30 of 300 seeds. The guess that standbys alone would satisfy it
was wrong. Traces of three seeds showed two causes:

- The workload sent identical goal events within 15 s, which the policy merges by design. With a distinct
  player per goal, 3 of 300 failed.
- A burst closes its alert, and the burst itself was not in the committed state. A successor that had not
  watched the onset reported `quiet`.

Over 1,000 seeds, 10 failed, all 22 to 30 s after the goal, whose burst begins at 20 s. After an unrelated
change to the detectors, 1 of 1,000 failed (seed 93, `quiet` at 20.2 s, while the target capacity was
already the peak). No other invariant failed in any seed. With the burst in the committed state, and
alerts that stay open until the peak, all 1,000 seeds pass.

That pass was luck. A change to dispatch shifted the random sequence, and with identical goals restored as a second
workload, 13 of 4,000 runs failed (2,000 seeds each). Traces of four showed three faults in the policy:

| Fault | Effect | Correction |
|---|---|---|
| A burst that returned to `quiet` within 3 s of its peak stayed "before its peak" | No warning expired again, so the hedge was held for good | Decay lasts until the peak is certain |
| A controller that was paused for 53 s measured resumes across the pause | It learned a 20 s resume and kept a standing hedge | Such transitions are ignored |
| The burst of an earlier, lost event closed a goal that was 19 s old | The goal's own burst had no hedge | A burst closes no event younger than `min_lead`, and a duplicate renews it |

With all three corrections, none of the 4,000 runs failed. They were not measured one at a time.

## Real processes

From the signal until a successor's status showed the alert (one shared, overloaded machine, one run each):
778 ms after SIGSTOP, 1,223 ms after SIGKILL. [agent-fan-out.md](agent-fan-out.md) has idle-machine figures.

## Silent agents

At first a worker was replaced once its agent had been silent or unfenced for 4 s. In a run with 1,000 agents
on an overloaded machine, where acknowledgements took up to 10 s, the controller launched 1,000 workers for a
reserve of 714. Resumes still start after 4 s, because they are cheap to undo. Cold starts wait 12 s longer.

A new controller also waited its full second for the last agent, and among 1,000 machines one is often stalled. It now
acts once all but 2% have answered. The workers of those agents are not counted until they are fenced.

## Faulty machines

Launches went to the agent with the most free slots, and a machine whose workers keep failing always has the most.
Agents with a failure in the last 5 minutes now come last. Both changes have unit tests only.
