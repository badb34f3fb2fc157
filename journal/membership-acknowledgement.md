# When a membership change is acknowledged

## Problem

`MembershipCommandsTest` failed once in five runs: after `brokers replace 0` had reported success and broker 0 was killed, the
others still listed it. A change was saved on the broker that received it, and spread afterwards by polling.

Reading the code showed a second way to lose one. A change takes the member's local version plus one. A broker that had missed
two changes acknowledged a drain that then lost the merge. `MemberChangeTest` reproduced both.

## Options

| Option | Verdict |
|---|---|
| A broker refuses its own removal (commit 8eb754d) | Covers one case. Any other receiving broker can die too. Removed. |
| The control group's log | Unavailable when a replacement is most needed, and [brokers need the topology to rejoin it](handoff.md). |
| A majority of the members | Orders all changes. But a cluster of six that lost three brokers, one at a time, still serves every shard and could neither remove nor add one. Not built. |
| **Every member that answers, on at least two machines** | Chosen. A removed broker's copy does not count. |

A command runs two rounds of one request, "merge, save and return your topology". The first brings the receiving broker up to
date, and stops an isolated one before it changes anything. The second carries the change, which must survive the merge of the
replies. An unresponsive member delays each round by up to 3 s.

The price: two sides of a partition, each with two machines, can both acknowledge a change of the same broker, and one of them
wins. No message is at risk, because each group's log decides who votes.

A 503 now leaves the outcome unknown, so a repeated removal had to succeed; it used to answer "no such broker".

## Superseded

The two rounds are now [ordinary polls](cluster-core.md), and an unreachable member no longer delays them.

## Drained brokers

A change now also needs a majority, so that only one side of a partition can make it. That made a trap of rented brokers: after `brokers drain` of five in eight, each "holds no replica", and once they were stopped, `brokers remove`
got 503 for good. No lane could be sealed either.

Counting only the active members was rejected: with three brokers of which one drains, the loss of another would block its replacement. Instead, all members that are active or hold a replica are a second kind of quorum,
and a majority must include one of them, so the two kinds intersect. Drained brokers that are cut off before they learn of their last move can still change a member on their own. That risks no message, as above.
