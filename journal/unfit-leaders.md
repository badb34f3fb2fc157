# Leaders that run but cannot do their work

## Problem

Raft keeps any leader that reaches a majority. A shard leader without a route to the workers scored nothing, and a controller without one to the agents stayed. A vanished
disk reported 0 free bytes, which every broker took for a full disk, so all refused new batches.

## Options

| Option | Verdict |
|---|---|
| Resign at zero workers | Not built. With no workers anywhere, the leadership would circulate. |
| Forward tasks through another broker | Not built. A second data path, and no help for agents or disks. |
| **Each broker reports its fitness per role; a leader hands over to a strictly fitter follower** | Chosen. "Fitter" is a strict partial order, so hand-overs end. |

"Fitter" means more than twice the reachable workers or agents, or no disqualification. Rebalancing uses the same order, or it would hand the shard back.
The factor and the 0.5 s delay are reasoned, not tuned: the counts are up to 0.45 s old, and a new worker reaches the brokers at different times.

Two cases needed more:

- Workers that answer heartbeats and no task look dead only to a leader, so every follower looks fitter. A broker that has handed over is therefore no target for 30 s.
- A slow disk is not a disqualification. It lasts 5 minutes, and two slow moments in a burst would put every shard on one broker.

A disk counts as failed when a synced one-byte write fails or blocks for 20 s. Its replicas move after `replace_after`, as for an unreachable broker, because write errors can pass.

## Measured

A shared machine at load average 20 to 54, three brokers in network namespaces, three workers, about 480 messages/s, a 500 ms election timeout. The packets from
a leader to the workers' machine are dropped, three times per row. "Late" is the share over 2 s of the messages sent in the 10 s around the cut. Both audits were clean.

| A worker drops out after | Shard handed over in | Slowest message | Late |
|---|---|---|---|
| 1.3 s without an answer | 2.2 to 2.3 s | 2.48 s | 2.0% to 3.2% |
| **0.8 s** | 1.7 to 1.8 s | 1.87 s | 0% |

The 1.3 s had been chosen so that a worker reports a stalled scorer, after 1 s, before it drops out. The hand-over's own delay already covers that. The controller
was handed over once, in 4.0 s.
