# The size of the coordination code

The redesign of the brokers' coordination was meant to end below release 0.1's 21,197 main source lines in the broker and
replication modules. It did not. A review of the cluster, RPC, network, control, metrics, replica, snapshot and agent packages
then looked for dead code and duplicate mechanisms. **The target is still missed.**

| Main source lines (`wc -l`) | Before the review | After |
|---|---|---|
| `broker/control` | 4,367 | 4,284 |
| `core/net` | 1,428 | 1,352 |
| `worker/agent` | 1,192 | 1,280 |
| All of broker and replication | 25,649 | 25,571 |

The guess that the replaced mechanisms had left much behind was wrong: the review found one unused method and one unused RPC
scope. Reaching the target would mean removing features or guards.

## Changes

| Change | Effect |
|---|---|
| One reconnect loop and one table of pending requests for Netty and blocking sockets | 76 fewer lines. Workers now log a lasting outage. The logger is created on first use, so it adds nothing to a worker's start. |
| `ControllerRunner` is the control log's state machine; one status constructor; one poll of save delays | 83 fewer lines, and one copy of the control state. |
| `ReservedKeyCache` reads the clock | One thread and one architecture exemption fewer. |
| `DirectiveChannel` and `CallTracker` split from `ManagedWorker` | That file fell from 382 to 336 lines, and its package grew by 88. |

## Faults found

- The peer RPC wraps a remote failure in a `CompletionException`. `BalancedSnapshotSource` tested the wrapper's type, so a replica
  that lacked three files counted as unreachable and supplied no more chunks. The unit test's sources threw the unwrapped exception.
- After an internal error, `ClusterLoop` dropped the events of requests, so an operator's command never completed.

Each has a test that fails without its fix.

## Considered and not done

- Merging `LeaderClient` with `LeaderRetrier`, or `ClusterLoop` with `ClusterCore`: the second of each pair has no thread or clock,
  which its deterministic tests need.
- One transport: blocking sockets reduce a worker's CPU time and memory (worker-footprint.md).
- Removing the sender from `RpcHandler`: no production handler reads it, but the tests of the handshake's identity do.
