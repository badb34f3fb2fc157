# Brokers of another cluster

## Problem

A short run on four brokers ended with a `PROGRESS` violation: one broker served nothing of one shard for 40 s. The logs were
discarded with the machines before anybody read the result, which was a mistake. The count of compared records showed that
exactly one of twelve final reads was missing.

The first suspect was the new read sizing, in which nothing could hang. But broker 2 of the previous run's cluster was still
running, and the new broker 3 had taken the address of one of its peers. If the blank broker adopted the old topology from
an incoming poll, it would also keep the old address of broker 2, and lose exactly the shard that the new broker 2 led. That run
cannot confirm this; `ForeignClusterTest` reproduced the adoption.

The test then found something worse. Group ids and broker ids are equal in all clusters, and only the polls carried a cluster
id. A replica followed a foreign leader of a higher term, and its history diverged from its own cluster's. The documentation
had claimed that brokers ignore such a peer.

## Options

| Option | Verdict |
|---|---|
| Rely on separate credentials | They do isolate clusters, but a trusted network has none, and a rebuilt cluster is likely to keep its own. |
| The cluster id in Ratis's group id | Not built. It names the log directory, which is needed before the topology is known. |
| Send only to peers whose last poll was accepted | Not built. A resumed sender races its next poll, and a slow report would stop replication. |
| **The cluster id in each Raft request** | 37 bytes per request, no extra copy, and no change on disk. |

A blank broker now learns a topology only from the answers to its own polls.

## The other messages

At first only Raft requests carried the id. We had assumed that the rest could only disturb scaling, or went only to a broker that had
answered a poll in the last 2 s. But an address can change hands within those 2 s, a fetch can try its second source much later, and
broadcasts and workers never look at the polls. Each test below fails as described when the comparison of ids is disabled:

| Path | Without the check | Test |
|---|---|---|
| Forwarded shard operations | The other cluster's leader acknowledged a batch. | `ShardRouterTest` |
| Control requests | An event got 200 from the other cluster's log. | `ControlServiceTest` |
| Controller updates | A broker's ceiling rose from 10,000/s to the other cluster's 600,000/s. | `ControlServiceTest` |
| Log and snapshot fetches, read index | A broker listed its log for the other cluster. | `ForeignClusterTest` |
| Workers | They scored all 3,000 messages of the other cluster, with their own scorer. | `WorkerFaultTest` |
| Quarantine | The other cluster reported a text as an error without trying it. | `WorkerFaultTest` |

Every message between brokers now carries the id. Shard reports and broker reports affect only the status and admission, but they use the
same code. A greeting per connection would save 37 bytes per message. It was not built, because a blank broker connects before it has an id.

Agents and workers have no configured cluster id. They learn it from the heartbeat's response, and send nothing else to a broker of another
cluster, which therefore sends them no task or command. Storing the first id for ever was rejected: after all brokers are recreated,
somebody would have to reset every agent. They follow the cluster at a majority of their brokers' addresses instead.

## Limits

A cluster that takes most of another's addresses looks like a recreated one, and gets its agents. So does one that has the only responding
address when an agent starts; that agent stays with it until its next restart. Only separate credentials prevent these two cases.

## Superseded

The cluster id is now checked once per connection: see [peer-rpc.md](peer-rpc.md).

An agent keeps its fence per cluster, so it also obeys recreated brokers ([cloud-faults.md](cloud-faults.md#recreated-brokers)).
