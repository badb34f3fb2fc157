# Zones, growth and five replicas

## Problem

Placement knew only machines, and the replica count was a constant. Losing one zone of three stopped two of three shards. Returning rented brokers took one `remove` each, which copied
replicas onto the next broker to leave.

## Zones

| Question | Options | Choice |
|---|---|---|
| Where is a zone recorded? | In the latest poll only; in `cluster.brokers`; in the topology | The topology, written by the broker itself. With polls only, a planner that restarts during a zone's outage does not know the lost replica's zone, takes the group for unspread, and repairs it into a majority. |
| What is a broker without a zone? | A zone of its own; a member of every zone | Every zone. Otherwise one forgotten setting attracts replicas out of spread groups. |
| A zone is lost for longer than `replace_after` | Rebuild in the two remaining zones; wait | Wait. Rebuilding survives one more broker's failure in the larger zone, but acknowledgements would then be in one zone. |
| Enforce two zones in Raft, as for machines | Brokers in one zone exchange no Raft message | Not built. It stops a cluster with one or two zones, and five replicas need two in a zone. So after a broker's zone changes, readiness reports the group until a move has spread it. |

Single moves suffice: the sets of brokers with distinct machines and a limit for each zone form a matroid, so if a spread set exists without a broker, one exchange reaches one.

### A zone's loss

The record checker ran with three agents, at about 3,000 messages/s, on one machine with a load average of 15 to 80. Each fault hit the zone of the shard's leader, with its agent and workers.
The figure is the longest pause in one consumer's output. Nothing acknowledged was lost, repeated or reordered in any run.

| Brokers | Killed | Frozen |
|---|---|---|
| 3 | 0.55 s | 0.98 s (beside 12 sealed lanes) |
| 5, with five replicas | 0.16 s | |
| 6 | 0.21 s | 0.55 s |
| 12 | 0.65 s | **2.4 s**, and after the change below 0.22, 0.53 and 1.32 s |

The slow run showed two leaderships of lanes moving **to** frozen brokers. Those had just lost their own lanes, so they looked underloaded, and were still within the second after which a broker is unreachable.
A broker now receives a balanced leadership only if it has reported since the latest election in each of its groups. That run also had texts that fail the scorer, and the later ones had not, so the change's own gain is not known.

A last run, with six brokers, five replicas and failing texts, had a load average of up to 206. Its output paused for 0.85 to 1.36 s in five faults: three frozen zones, and two brokers killed or frozen.
In the two at the highest load, no batch was acknowledged for **2.6 and 3.3 s**. That run had refusals for capacity, and its producers wait up to 4 s for a silent broker; the cause was not isolated.

### Bytes between zones

Six brokers, and one `produce` and one `consume` in each zone, with 450,000 real tweets. The bytes are those of the TCP connections, for each message. "Without" is the same placement with no `node.zone` and no `--zone`, so each client picks a broker at random.

| Crossing bytes | Without, three runs | With, three runs |
|---|---|---|
| Brokers to three consumers | 84, 125, 124 | 0.7, 0.8, 0.7 |
| Producers to brokers | 37, 25, 37 | 0.3, 0.4, 0.3 |
| Between brokers | 243, 284, 273 | 238, 252, 228 |
| All | 364, 434, 434 | 239, 253, 229 |

That saves 41%. A random choice crosses two times in three, and these runs drew eight in nine, so the expected saving is nearer 36%. Reads of lanes were 36 to 74 bytes a message, of which 4.5, 0 and 0.1 still crossed.
What remains is replication, and the polls of a lightly loaded cluster. Traffic to workers is not included.

A scoring holder is still the chunk's writer, which has it in memory. The client's poll of the end offsets asks all zones, because it exists to notice that its own broker is stale.

## Growth

| Finding | Change | Effect |
|---|---|---|
| Added brokers have no replicas, so balancing could copy a shard to them before the lanes existed. | Balancing waits while lanes are pending, and ignores sealed lanes. | Growing to 12 copies nothing. |
| New lanes' leaders were spread only after another 30 s. | A lane's first leader may be moved at once. | 3 to 12 brokers: 64 s before, 36 s after, of which 30 s are `rebalance_after`. |
| A drain did not start for 96 s, because real tweets kept one of seven matches on alert. With sport all day it might never start. | `replication.max_move_delay`. Adding lanes no longer waits for a burst at all. | 12 to 3 brokers: 141 s before, 82 s after (one run each, with different alerts). Without a wait, the 47 moves took 45 s, as forecast. |
| One `remove` for each broker copies a replica up to nine times. | One command marks all, and moves start 2 s after the last mark. | Each replica is copied once. |
| With several shards, the first three brokers held the most replicas, so they got no lane, and others led two. Even with enough replicas, a broker with two lanes could have only neighbours with one each. | A new lane includes a broker without a lane to lead, if it could otherwise have no leader of its own (`LeaderMatching`). Leaderships move along chains (`HandoverChain`). | In the planner's test, all seven layouts had a broker with two lanes before, and none after. The rate was not measured. |

Lane ids are not reused, because shards' references, backups and returning disks all name them. A restore keeps the used ids too. A cluster without an id for a needed lane reports `lane_limit`.

Rewriting sealed lanes into the shard was rejected: it copies the same bytes, and needs a new format. Moves still run one at a time, because three receivers that also serve cannot take many.

The remaining time comes from running the real planner on a copy of the layout until it has no move left. Counting replicas on draining brokers is simpler, but misses the zones and the hand-overs. A property test checks that the forecast equals the moves.

## Five replicas

Both voters are added in one joint configuration. Four voters in three zones would have two in one zone, whose loss leaves no majority, even to finish the change.

The rejoin guard wants a report from every other voter. With five, one dead broker would then make each reboot cost a voter for good. Three reports are not enough by themselves, because the absent voter may be a leader that still counts the
rejoining replica's forgotten acknowledgement. The replica therefore also waits for an entry that the other three have committed after its start (`CommitObserver`).

Working through that argument found three more cases, none of which exists with three voters. They come from reasoning, and the simulation has not produced them.

| Case | Rule |
|---|---|
| The replaced process still runs, and gives the absent voter a new vote, because that voter has never heard of the replacement. | A broker exchanges no Raft message with an unreachable peer that has missed a claim. The rejoining replica waits 2 s, until three peers apply this. |
| Two voters are replaced at once. A third reports to the first, and then completes a commit for the two old processes. | A report counts only if its sender has saved the claims of all voters, and a new claim voids the earlier reports. |
| A peer holds a stop proof, misses the next process, and hands the proof to the one after. | Five voters leave no proofs with peers. |

While a group shrinks to three, two of the three can commit the final configuration and later entries before any other broker has heard of it. At first, the survivors then still tolerated the loss of those two disks.
But a majority of the five holds the joint configuration before the final one is appended, so one survivor's log shows it. `LogState.voterSets` now reports both sets, and the smaller one sets the fault limit.
The price is that any two lost disks in that moment need `recover`. That command checks a majority of each set too.

The followers' fast election now needs suspicions from a majority. It waits one retry interval (50 ms) for a follower that has not answered, which may have the best log.

### Cost

Five brokers and one shard, with the load above, alternately, on one machine with a load average of 70 to 650.

| | Three replicas | Five replicas |
|---|---|---|
| The shard's files on all brokers, in bytes for each message | 125 | 206 to 208 |
| CPU seconds of all brokers, three runs | 60, 37, 48 | 93, 43, 52 |
| Longest pause in the output when two brokers with the leader are killed; frozen | Until one returns | 0.36 s; 0.29 s |

The CPU figures are mostly noise and fixed cost at this rate, and the first pair ran at the highest load. The leader sends each entry to four followers instead of two. The bytes between all brokers did not show that (223 to 344 against 280 to 440), because forwarding and remote reads
vary more with the clients' choice of brokers, and five replicas need no remote reads.

### Simulation

`CoreSimulationTest` has four more deployments: zones with a zone's outage, growth from three brokers to six and back, five voters with two outages and two lost disks, and changes between three and five. Each passed 250 seeds; the test runs 60.
Those 60 find a guard that accepts three reports without a commit, and a planner that ignores zones.
