# One RPC layer, and failures of loop threads

## Problem

Replication, shard routing and the control plane each had a connection manager, with its own rule for a silent peer (2 s, 1 s and 3 s). Quarantine
opened a connection per message. Two loops retried at a group's leader. The cluster id had four encodings, and only Raft requests checked incarnations,
so a replaced process could still answer forwarded reads and report load. A failure was a string, and nothing on the wire had a version.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where identities travel | One handshake per connection. It saves 77 bytes per Raft request and 37 per other request, and two copies of each control message. | In each request. [foreign-clusters.md](foreign-clusters.md) had kept that because a new broker connects before it has a cluster id. |
| A change of the broker's own identity | Replace its broker connections. This happens at most twice during a start. | A second handshake on the same connection: a request in flight would have two possible senders. |
| Fencing | Each call compares the connection's two identities with one immutable membership: before sending, before the handler, before the response, and on its arrival. | Only closing the connections of a superseded process. A close is asynchronous, and that process must still poll to learn its state. |
| A silent peer | A timeout replaces a port's connections if none of them has had a response for about 2 s. | A ping per connection, which would be one more failure detector. |
| Reconnection delay | It is reset by a successful handshake. | The old rule, a connection that lasted 1 s, would back off after each change of identity. |
| Calls to the own broker | A direct call, on the caller's thread. | Loopback, which the control plane used. |

The connections are as in [catch-up.md](catch-up.md): 17 to each peer, on two ports with their own I/O threads. Shards and the control plane use one
`LeaderClient` class but two instances, so that forwarded batches cannot use up the bound on pending calls that a match event needs. Throughput was not measured apart.

## A wrong guess

We assumed that a connection to a replaced process would time out like any dead one. It never does, because a fenced call fails before it sends anything.
In `ReplacedBrokerTest`, a replacement at the same address did not catch up within 60 s: the polls had found it, but the idle log connections still named its
predecessor. A fenced call now closes such a connection, if that is at least 1 s old.

## Unchecked exceptions in loop threads

Raft heartbeats have their own threads, so a broker kept its leaderships whatever else had stopped. An exception ended a shard's batcher or feed thread,
silently cancelled the segment writer's periodic task, and was only logged in the controller and the dispatcher.

| Option | Verdict |
|---|---|
| End the process | Not built. It is the only way to discard all suspect state. But the same input reaches the next controller, so one bug in a detector would end every broker, and ingress with them. |
| Fail `/readyz` | Not built, for the same reason: a load balancer would drop every broker at once. |
| **Refuse leadership until 30 s after the last exception** | A new leader rebuilds its state from the log. If every broker has failed, the leaders stay and `GET /v1/admin/cluster` names each failed thread. |

`LoopGuard` passes each exception to the JVM's uncaught-exception handler, so a thread that ends without it is covered too. A thread that cannot continue
repeats its report until its leadership ends. `ArchitectureTest` forbids the broker to create threads or periodic tasks directly.
