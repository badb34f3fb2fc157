# Rolling restarts and the cluster version

## Problem

Up to 0.4 an upgrade stopped every node, and its rollback needed copies of all disks. The handshake offered a range of versions, but the range had one element, and a new broker wrote its formats at once.
Restarting an agent ended its workers. A broker handed over its leaderships on SIGTERM, and then closed every HTTP connection, including those with a request in progress.

## The cluster version

| Option | Verdict |
|---|---|
| Negotiate a version for each connection | Rejected. It covers messages, but a log entry or a snapshot is read later, by a node that may have been rolled back. |
| Raise the version when the last broker has been upgraded | Rejected. The last restart would end the possibility of a rollback, just when the new release begins to be observed. |
| A record in the control group's log | Not built. A broker must know the version before it opens any log, and most brokers of a large cluster have no replica of that group. |
| One number in the topology, raised after a check of all nodes | Built as a planted bug. A broker that is rolled back between the check and the arrival of the number runs beside formats that it cannot read. The simulation finds that. |
| **Two numbers in the topology** | Chosen. `required` rises on the command, and `active` once every member has saved `required`. A broker never saves a version that it lacks, and does not start on one. |

Both numbers merge by their maximum, so any broker completes a finalization, and none coordinates it. The handshake's protocol version and the cluster version are one number, which is why the first is 3.

Each shard entry names its cluster version. A leader writes the higher of its broker's and the previous entry's, so a shard switches once, even if its next leader has not heard of the change.
That costs one byte an entry. A broker that has heard can send a new kind of command to a leader that has not. The leader refuses it as unavailable, and the sender's usual retry passes one poll later.
Letting such a command raise the shard's version would have turned a forgotten gate into a silent, early switch.

Data of 0.4 gets the constant 4, not the release's newest version. Otherwise one old disk, started with a later release, would finalize a whole cluster through the merge.

The version in the data directory cannot stop the most likely mistake, a rolling restart from 0.4: the first broker would migrate its files, and only then be refused. So a node first asks the running brokers.
It exits if one refuses it and none accepts it. Brokers that are down cost nothing, and silent ones 3 s.

## The proof

Idempotency keys are the change behind version 4: two fields in every shard entry, a checkpoint section, and a new kind of id in the commands. The previous build was the same commit with that code deleted, so it could not parse those formats.
Under the independent record checker, the cluster went forward, back and forward, and was finalized while keyed producers were already sending. Then a leader was killed, and the previous build was started again.

| Cluster | Acknowledged messages | Violations |
|---|---|---|
| Three brokers and three shards. An emptied previous build also copied its snapshots from a new leader. | 825,768 | 0 |
| Six brokers with lanes | 1,023,877 | 0 |

`RollingUpgradeTest` does the same in every full test run. A second checkout would tie it to the repository's history, and a setting that lowers the version would be production code for a test.
So it replaces the one method that returns the supported range, and the decoders of entries and sections refuse what that range lacks.
`GoldenFormatsTest` covers what a later release would otherwise forget: both of its builds would share the mistake.

## Draining an agent

| Option | Verdict |
|---|---|
| The next agent process adopts the workers | Not built. The workers need the new release too, and a child process ends with its agent. |
| Hide the agent's workers from the autoscaler, as if lost | Rejected on paper. A burst during the cold start could not resume them, so the reserve would lack a whole agent. |
| At `max_workers`, terminate a batch and replace it | Rejected on paper. A fixed fleet of hot workers has none to spare, and each batch costs a cold start. |
| **Keep them in the fleet, and launch beside them** | Chosen. The planner is stateless but for one timer, so the next controller continues. The fleet exceeds `max_workers` by one agent's share for one cold start. |

The drain flag lives in the agent's memory and travels in its reports. A replicated flag would need a new control entry, and a rule for when a restarted agent loses it.
While a drain runs, the autoscaler's suspensions and terminations are dropped, because it would undo the replacements as surplus.

SIGTERM starts a drain, so systemd and Kubernetes need no hook and the agent needs no admin token. The first default was to wait 5 s, to end before a container runtime's SIGKILL. That is shorter than a cold start.
With 8 s cold starts, and one of three agents stopping every 13 s through a burst, 50,393 of 476,637 messages were refused and 10,558 were late (six brokers that also restarted, load average 150).
An agent that is killed in the middle of its drain is no worse off than one without a drain, so the default is now 5 minutes.
With it, the same run had no late or refused message, through 13 restarts of brokers and six of agents. Each agent took 9 s to stop, so they restarted every 17 s.
A lone agent has nobody to wait for, and stopped in 0.4 s.

The command first returned as soon as the agent was empty. `agents list` could then show the replacements as still starting, because only the controller gets reports at once. It now waits one report interval.

## Stopping a broker

The guess was that a restart made messages late. It did not: the handover of leaderships and the Java client's retries were enough. What it harmed was every other client.
Three brokers restarted back to back, and three agents were drained in turn, through the steepest burst to 18,000 messages/s. Four plain HTTP clients chose among the brokers whose `/readyz` they had seen pass within 0.5 s.
These are single runs on one machine, with a load average of about 20.

| | Only the leaderships are handed over | Also the readiness notice, the requests and the scoring |
|---|---|---|
| Restarts of brokers and agents | 26 and 6 | 21 and 5 |
| Late or refused, of 714,955 messages | 0 | 0 |
| p99, and the longest stall of the output | 238 ms, 357 ms | 243 ms, 680 ms |
| Plain requests that failed, of about 10,000 | 242 | 14 |
| From SIGTERM to the exit | 0.2 to 0.3 s | 1.1 to 1.3 s |

Those clients reused idle connections without checking whether they had been closed. With that check, none of 8,607 requests failed in ten restarts of six brokers.
The three additions were not measured separately. With three brokers at this rate the leader scores everything, so the handover of scoring played no part.
A holder that fails a call is excluded for a time, and its chunks are scored again. One that reports no workers finishes them and gets no more, so a stopping broker does that.

## The scenario

`system-tests/scenarios/rolling-restart.txt` ran on one machine's loopback, from the previous build to this one, with a peak of 6,000 messages/s, 60 s cold starts and a load average of about 130.
The first 200 s say nothing about restarts: the machine was so overloaded that the control group had had 60 elections, and the cluster was not ready when the load began. Messages were late and refused then.
In the remaining 460 s, with two bursts, six restarts of brokers and five of agents, no message was late or refused, and the slowest took 656 ms.
