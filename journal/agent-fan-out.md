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

A running cluster reports its own [fan-out and reconciliation times](../docs/monitoring.md).
