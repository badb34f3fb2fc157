# Tenants on one cluster

## Problem

In 0.4 every consume token read every text, every produce token could write into any match and block any producer id, and one client could fill the limits
on matches and producers for all. One false `goal` raised the fleet towards the cluster's ceiling, and no figure said who had caused which cost.

## Ownership is a function of the match's name

A record stores no tenant. Its match is already in every record, series row, refusal and event, so a prefix attributes all of them, also those that
earlier releases stored, and the message path gains no field. The lookup is a binary search over prefixes that do not overlap. With 50 tenants it takes about
100 ns for a string and 50 ns for bytes, in CPU time on one machine with a load average of 108, and it runs for each match of a batch, not for each message. The first version
also ran it for each sampled text, under the sampler's lock, which for batches of ten would have been once a message; the sampler now looks a match up once in each interval.

The price is that a change of the prefixes reinterprets stored data. The first sketch had only the current section, with two faults: removing a tenant
gave its texts to the tokens of `default`, and every change rewrote past bills. The control log therefore records which tenant owned which prefix when.
Usage takes the owner at the time, and `default` never gets a prefix that was given up. Refusing to hand a prefix to another named tenant was considered and
rejected: that is an explicit act, and the only way to rename a tenant.

## Routes refuse tenants unless they say otherwise

| Option | Verdict |
|---|---|
| Remove other tenants' entries from each response | Rejected. A new field or route discloses until somebody remembers it. Totals disclose too: the cluster's load less one's own is the others' load. |
| **A flag on the route, and views that list what may be shown** | Chosen. `TenantIsolationTest` walks the broker's route table with each role. |
| Filtered pages of the history, with the report built by the client | Rejected. A producer's wait names its matches only by a Bloom filter, so it cannot be attributed, and a report without the waits says "held" where the truth is "unknown". The broker builds a tenant's report from all rows, and joins the others' into one. |

## Sharing a limit

| Option | With 256 consumers and 50 tenants |
|---|---|
| Equal parts | 5 each, even if 49 are idle. |
| Half in equal guarantees, half in a common pool | One tenant takes the pool and has 130. The second has 2. |
| **A tenant takes more only while it holds less than is free** | 128, then 64, then 32. |

These are calculations; only the last was built. It needs no list of tenants, which matters for producers: their limit is applied from the log, where the
only knowledge of a tenant is the prefix of the stored id. For keys and matches it is the existing rule with the tenant's own count added once more, so the last fifth
for small sources carries over. Its weakness is several greedy tenants in a row: eight leave 1/256. One cannot exhaust the others, but eight together can.

## False events

Capping only the forecast rate is not enough, because the hedge is planned for a burst to the cluster's peak whichever match has the alert. The planner now gets a peak of the load plus the
alerted tenants' unused ceilings, and its result is capped at the quiet plan plus the same amount. Reading the forecaster showed four more ways from one tenant's events to the whole fleet:
an event of a silent match alerts every live match that the feed has not named; two alerts switch the whole plan to two failovers; a kickoff holds a share of the cluster's ceiling; and events
beyond 128 matches alert the entry of all small matches. `TenantScalingTest` sends 1, 3 and 1,000 false events.

## Usage

Counters in the controller would lose a failover's seconds, and need their own retention and backup. Usage instead reads what a report reads: the shards' counts by match and second, and the
report's cost of each second. The sums are then equal by construction, at the price of a scan that grows with the range. Two places lost the tenant and were changed: refusals beyond 4,096 matches in a
second, and the estimate for a body that was refused unread, which used the latest batch of any client.

On one machine with a load average above 100, 49 tenants sent 20 messages a second each, and one offered four times its ceiling of 500 a second over 2,000 matches, for 55 s. The
controller's broker was killed and restarted. Every tenant's `accepted` and `refused` equalled what its producers had counted, and the 49 had no refusal.

The reserve is divided by the messages of the last minute. Dividing it by the second's own messages would bill `default` for every second between two sparse batches, and dividing it by the
range's totals would make two ranges differ from their union.
