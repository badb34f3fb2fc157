# Reaching 1,000 agents

## Problem

A decision must reach 600 agents within 500 ms, and a new controller must reconcile 1,000 within 2 s. A
frozen controller closes no connection, so agents that follow the controller would first need a timeout, and
then 1,000 handshakes at the worst moment.

## Design

Every agent keeps a connection to every broker and reports on each once a second. That keeps the links
active and gives standbys the fleet. A successor pushes commands on connections that it already has. One
decision is one log entry, and only agents whose intent changed get a command. Reports wait in a map with
one slot per agent, so the controller's input is bounded. A relay tree was not built, because the flat loop
is well inside the target.

## Measurements

`bin/benchmark controller --rounds 2`, one idle 32-core machine, three runs of each variant, alternating.
All values are ms.

| | Fence synced to disk | `--memory-fences` |
|---|---|---|
| Decision to the last of 600 acknowledgements | 134, 125, 134, 157, 158, 138 | 51, 47, 42, 44, 46, 58 |
| Election to the last of 1,000 acknowledgements | 198, 304, 244, 198, 235, 210 | 45, 46, 43, 53, 46, 53 |
| SIGKILL to 1,000 agents fenced | 471, 611, 641 | 569, 416, 499 |
| SIGSTOP to 1,000 agents fenced | 661, 486, 753 | 369, 397, 338 |

No Raft term changed during any of the twelve resumes. Two thirds of the fan-out is 600 fence files syncing
on one disk, which separate machines do in parallel. Most of a failover is the election.

On a shared machine at a load average above 100, one decision took 587 ms for 941 agents, and a failover
1,189 ms.

The benchmark's workers are threads, so it does not show what SIGCONT of 600 JVMs costs, nor a real network.
The controller therefore publishes both durations in status, metrics and its log.

## Figures of release 0.2

One idle machine (32 cores, AMD EPYC), three broker processes, 40,000 messages/s, six rounds in three runs
of `bin/benchmark controller --rounds 2`. The 1,000 agents run the production agent core in one process,
each with its own sockets and synced fence file. Their workers are threads that wait 1 ms per message.

| Measure | Range |
|---|---|
| From a decision to the acknowledgement of the last of 600 agents | 125 to 158 ms |
| From SIGKILL of the controller until all 1,000 agents have accepted its successor | 471 to 641 ms |
| The same from SIGSTOP | 486 to 753 ms |
| Elections in any Raft group while 600 workers resume together | 0 |

A running cluster reports its own [fan-out and reconciliation times](../docs/openapi.yaml).

## The controller's responses in 0.3

| Failure | What happens |
|---|---|
| The controller is killed, frozen or cut off | A standby takes over with the committed fleet, alerts and settings. |
| The control group has no majority | Shards that have a majority continue on the current fleet. A broker keeps the last ceiling that it received, also through a restart. Events and settings get 503 after 5 s. |
| An agent is silent or applies no command for 4 s, or is silent for 1.5 s while its hot workers fail too | Its workers stop counting as capacity, and warm workers are resumed instead. |
| An agent is silent for 16 s | Cold starts replace its workers, also at `max_workers`. If it returns, idle workers above that limit are terminated. |
| An agent is silent for 30 s | Its workers are released once all are replaced; it terminates them when it returns. |
| An agent restarts, or a worker exits | The missing workers are replaced at the next decision. For 5 minutes that agent gets a launch only if no other agent has a free slot. |
| Dispatchers report a worker as frozen, failing or slow | It is replaced about a second later, unless only a minority reports it and it still scores for another broker. If most hot workers are reported, the delay is 20 s. At most a quarter of the hot pool is replaced in 10 s. |
| The controller's clock steps | Kickoffs and the end of a pin move by the step. Timeouts and alerts use a monotonic clock. |

A broker accepts at most 10,000 agents.
