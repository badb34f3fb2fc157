# The fleet in zones

## Problem

The reserve was 105% of the ceiling, wherever it ran. The loss of one zone of three at the peak therefore left 70% of the ceiling until cold starts replaced it, and a cloud that has lost a zone often refuses launches for minutes.
The target is that the contract holds again within 30 s, while launches are refused for two minutes.

## Where the cover is held

All figures in this section are **simulated**, with a 10 s resume at 10% of the price. The cost is that of `reference-night --seed 701`, as a share of `static` without zones (5,139,000 core-seconds), and every window of it held.
The loss is that of `ZoneFailureTest`: a load of 99% of the ceiling that does not decay, 4 s until the workers are known to be lost, and 2 s without scoring.

| `zone_cover` | Core-seconds | Of `static` | The last second with under 99% on time, after the loss |
|---|---|---|---|
| No zones, before and after this change | 2,266,840 | 44.1% | |
| `none` | 2,266,840 | 44.1% | 181 s |
| **`warm`** | 2,531,440 | 49.3% | 15 s, at 600,000/s and at 3,000,000/s with workers of 7,800/s |
| `hot` | 3,330,866 | 64.8% | Not measured. The remaining hot workers exceed the ceiling. |

On `large-night --seed 601`, with [at most two failovers in one backlog](many-matches.md#the-large-nights), a loss at 605,000/s delayed only the messages of the 2 s without scoring, and refused none.

`warm` costs 5.2 points: 315 more warm workers, and their cold starts. The design estimated 270 workers, which leaves the survivors exactly at the ceiling. The reserve's 5% is kept, because without it no backlog drains.
`hot` costs three times as much again, mostly in false alerts, and saves about 12 s of refusals in an event that is rare. It is a setting, and not the default.

On **one machine** (load average 30 to 60; paced workers), one broker and two agents of one zone were killed at 6,900/s, with 12 workers in three zones and no free slot. Output stalled for 423 ms, no message was late or refused, and the audit was clean.
Six of the eight remaining workers were hot and the others already resuming, so this run did not wait for a whole resume.

## Choices

- **The target is a total, and placement levels the zones.** A target for each zone would need a rule for every zone that refuses launches. With a total, the other zones get those launches by themselves.
- **A lost zone counts for ten minutes.** Sizing for the zones that report now would ask for 1,260 workers whenever an agent restarts, and the returning zone would find `max_workers` used up.
- **At `max_workers`, room is made in steps.** Each is three times what the empty zone has launched. Terminating its whole share at once would repeat hundreds of cold starts every five minutes in a zone that keeps refusing.
- **The survivors are rounded up to whole workers first.** Otherwise a small fleet launches a worker for the cover, and trims it five minutes later.
- **A hot pool in one zone is spread by resumes.** Balanced suspensions seemed enough. But in a live run one zone launched last, its new workers could not be suspended yet, and it ended with every hot worker.
- **Machines are levelled only within their zone.** Levelling all machines would undo the zones' levels wherever they have different numbers of agents.

## Dispatch

A broker offers a first attempt to its zone's idle workers, then to its zone's busy ones whose last task took at most 100 ms with its wait, and then to all others. A reissue takes any idle worker first.
In virtual time (`ZoneDispatchTest`: 60 workers of 1,000/s, three brokers, three zones), the share of the messages whose task crosses a zone, and so of its bytes, is:

| Load | Brokers that dispatch | Crossing before | After | p99 before | After |
|---|---|---|---|---|---|
| 30% | Three | 67% | 0% | 28 ms | 12 ms |
| 75% | Three | 67% | 0% | 29 ms | 12 ms |
| 95% | Three | 66% | 24% | 38 ms | 30 ms |
| 30% | One | 67% | 12% | 12 ms | 19 ms |
| 75% | One | 67% | 62% | 19 ms | 21 ms |
| 95% | One | 67% | 65% | 27 ms | 26 ms |

One broker cannot keep more in its zone than a third of the fleet scores. The live run above has one shard and a low rate, so its leader dispatches alone. The kernel's counters of the connections between brokers and workers show
8% of the bytes crossing at the baseline, 45% during the ramp and 61% at the peak. 

## Kubernetes

One StatefulSet for each zone would make the zone a constant, but a rolling update would then restart a broker of every zone at once. Reading the node from the API server would give brokers a token, and make their start depend on it.
The chart reads the label that Kubernetes copies to the pod instead, which needs 1.35, or a feature gate from 1.33.
