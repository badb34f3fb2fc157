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

The change of workload was checked independently. Merging duplicate events is required behaviour, so the first workload
asserted something false. With distinct players every goal must still hold its own 30 s alert, which is as strict.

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
