# One readiness verdict

## The problem

The documented check before a kickoff was "no warning, and `reserve_complete`". It passed with one worker, because a released
reserve had reached its planned size. It also passed while every launch failed, while a replica never caught up, and while every
batch got 429 for disk space. Each warning had been added for one fault; nothing asked what the cluster could do.

## Options

These were compared by reasoning.

| Option | Verdict |
|---|---|
| Add three more warning sentences | Alerts cannot match sentences, and a failed launch would look as bad as a full disk. |
| Fail `/readyz` | Clients and load balancers leave a broker that is not ready. A cluster-wide condition would remove every broker. |
| One boolean | An idle cluster is not ready for a kickoff, so its alert would fire all day. |
| Reasons with a fixed code, each with one of four verdicts | Chosen. The codes are a bounded metric label. |

- `reserve_incomplete` needs both an unfinished plan and less capacity than the ceiling. The first alone fires whenever one worker of
  630 is replaced, and the second alone fires for ever on a pool that the operator has capped.
- A shard counts as available by the age of its last commit, not by having a leader. An idle shard commits once a second.
- A missed deadline comes from the oldest unscored message. The p99 has no value while nothing is scored.
- The `not_ready` alert waits 90 s, because building the reserve takes one cold start. The older, specific alerts fire sooner.
