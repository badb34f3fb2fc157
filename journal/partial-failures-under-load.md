# Partial failures under load

The first run of the single-threaded cluster core on separate machines ([fault-testing.md](fault-testing.md)) lost nothing, but showed five
delays and one wrong figure that runs at a few hundred messages a second had hidden. The changes were measured together, in the next round.

| Observation at 150,000/s | Cause | Change |
|---|---|---|
| A leader cut off from the workers stalled for 1,851 ms, and 86,000 messages were refused. | It waited 800 ms for an answer, up to 200 ms for the next assessment, and 500 ms before handing over. | 350 ms plus the worker's own queue time, 100 ms and 400 ms. |
| That broker kept answering 429 after it had handed over. | Its gate counted only its own workers. | Each gate uses the highest count that any broker reports. A cut-off leader still shows as backlog. |
| A leader with a slow disk gave the shard to the broker without workers. | Resignation chose the longest log. | It prefers a follower that the move planner would also choose. |
| A move to a new broker stalled for 616 ms. | Inferred: leadership followed 1 s after the membership change, while the target was still applying its log. | The second counts from when the target is caught up. |
| After a 0.3 s write error, a follower lagged for 20.6 s (one machine). | Ratis never answers the appends of a stopped server, and the leader waited for its 20 s timeout. | Closing a node's executor fails every pending request. |
| After a power loss on all brokers, the cluster counted no late message. | The log clock omits downtime. | Unscored messages that a leader finds after a restart of its whole group count as late. |

Rejected: no delay at all when a leader reaches zero workers. Reports differ in age by up to 300 ms, so a cluster's first worker, or a resume of
hundreds, would move leaders for no reason. A fixed 350 ms was rejected too, because a slow model would make every busy leader look unfit.
The remaining cost is one needless hand-over when the scorer hangs on every worker at once.

Not changed: a rebalancing move can choose a broker in the 100 ms before its shutdown is reported (734 ms stall).
