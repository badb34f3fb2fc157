# A leader that is denied the CPU

## The problem

At 3,000,000 messages/s on twelve brokers, a shard's leader with a quarter of its CPU time made 10 million messages late or refused, until an election happened to remove it. It neither synced nor applied slowly
compared with its followers, because everything that it did was slow alike. Three failovers also missed the contract when the new leader's host withheld CPU.

## Options

| Option | Verdict |
|---|---|
| Resign when scores are late | Rejected. Workers or a lane can be the cause, and a new leader gains nothing. |
| Measure how late a timer is | Not enough alone. A quota shows fully, but 44% to 58% of steal time showed as only 4% to 12%. |
| **The larger of the timer's lateness and the steal time, over a second** | Chosen. A leader hands over at 40%, and only to a follower with at most a quarter of its figure, so equally starved brokers keep their roles. One pause counts at most 100 ms. |
| Shorter tasks when many brokers share a worker | Reverted. In a model of 12 brokers and 400 workers at 96% load, the p99 after a stall was 786 ms with and without it, against 471 ms with three brokers. |

The controller does not move for this reason, because its failover delays scaling.

## Result

The leader ran for a quarter of the time for 12 s, on separate machines.

| | Late or refused messages, of 180 million in a minute |
|---|---|
| Before, one run | 10,066,560 |
| After, three runs | 168,000; **2,609,000**; 36,000 |

The second run still missed the contract. Its hand-over began after 1.1 s, and Ratis reported half a second later that the transfer had failed; the leadership moved all the same. Why it was slower than the other two is not known. Steal time caused two more hand-overs of the shard in those 215 s, and about 35 of lanes, with no late message.
Two frozen leaders made nothing late in that run, which is too few to show a gain.

## Holders after a stall of the leader

A stalled leader saw its calls to seven of twelve holders time out, and excluded each for 30 s. An exclusion for a failed call now starts at 1 s, and doubles while calls keep failing. One for lagging scores stays at 30 s.
