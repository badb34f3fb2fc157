# One bad broker must not stop the others

Each of these faults stopped a cluster that kept running if the faulty broker was simply killed.

## A nearly full disk

Every broker refused batches while any one was below `min_free_disk`.

| Option | Result |
|---|---|
| Refuse only if a group needs the broker for its majority | Chosen. The broker hands over, shows in the status, and moves to a spare after `replace_after`. Equal disks fill together, so they are still protected. |
| Also stop appending on that broker, to keep its reserve | Not built. It could not apply retention either, and would need the reserve to catch up just when it is needed. |

The price: one small disk now fills completely, and then counts as a failed replica until it has space.

## A damaged snapshot that is the newest

After a crash of all brokers, one had a short segment file in the most recent snapshot. The others had cut their files back to older
snapshots, so none could supply it. It could not start, and their rejoin guards waited for its report.

| Option | Result |
|---|---|
| Open the log without a state machine | Not built. If that log is the longest, the replica must lead or be copied, and both need its snapshot. |
| Keep the previous manifest | Not built. Snapshots share their files, so it usually has the same damage. |
| Take a peer's older snapshot, or none, and replay the local log | Chosen. The log reaches four snapshots back. Ready 9 s after the start; before, never. |

The first version assumed that four snapshots always reach back to a peer's. Its test failed once under load: an election had closed the
first segment, which was then purged although no peer had any snapshot. A replica now purges only what some peer's snapshot covers.

## A stale peer

A spare that had been paused still accepted a replaced broker's old address, and told the replacement so for 3 s. The replacement stopped
its replicas, and their new guards waited for a broker that was down. Safety never rested on that report, only on incarnations, so it
now affects only a process without a claim. `CoreSimulationTest` still passes, with its duplicate ids.

## An unusable spare

A spare answered polls but could not send any, so it never learned of its incoming replica. Ratis abandons a silent incoming replica
only in an idle group, and one running move blocks all others.

- A target must report that it reaches the remaining replicas. This alone fixes the case: repair took 20 s with `replace_after` at 10 s.
- For other causes, a move is abandoned once its target has fetched, appended and applied nothing for 30 s. A fixed timeout would
  abort large copies. Polls carry the stalled ids, so every planner prefers other brokers. A sole spare is tried again.

## A failed core, and `recover`

After an exception in the core, a broker stopped its replicas and stayed up. A 503 from `/healthz` would help only under Kubernetes, so it
exits, and halts after 5 s if closing blocks. `recover` had no timeout for a replica that had accepted its step, because a long log
loads slowly. 512 MiB take about 1 s, so the timeout is 30 s, which is within the command's 60 s.
