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

## Limits

Agents, workers, controller updates and shard statistics carry no cluster id. Crossing those can disturb scaling, raise a broker's epoch
fence, and pass on a full disk's refusals. Shard operations and snapshot fetches carry none either, but go only to a broker that
answered a poll with the same cluster id in the last 2 s.
Two clusters that share credentials and addresses are therefore still not supported.
