# Ingest without producer ids

## Problem

syslog-ng stored 100 of 1,000 lines and then got only 409, because it sends every batch to one URL and cannot number them. Webhooks and stateless gateways have the same limit.
A new producer id for each request works, but producer rows never expire, so 3,000,000 requests would fill a shard's table.

## Identities

A request without a key still needs an identity, because its broker repeats commands through elections. These options were compared by their failure cases, and only the last was built.

| Option | Verdict |
|---|---|
| A random id for each request | One row for each request, on every shard that it touches. A delayed command that outlasts its row is saved again, unless the id also carries a time. |
| Slots named by the broker's id | After a restart the sequence is unknown. Continuing after a conflict saves a request twice if a superseded process uses the same slot. |
| New commands and a table of their own | Combining, lanes, paced large batches and refusals would each need a second version. |
| **Reserved ids in the existing commands, and a second set of tables** | A key's id is 120 bits of its SHA-256 and the tenant. Any other request borrows a slot, named by a random number of the process, so there are as many rows as concurrent requests. |

A slot is chosen so that its home shard has messages of the request, which saves a request for one key its second commit. Producers and requests never share a combined command, because one receipt describes one table's evictions.

## Expiry across shards

A key counts as new after the window, also with the same body, but each shard has its own clock. If the home shard has expired a key and another shard has not, that shard takes the new request for a retry, and its messages are lost.
So only the home shard decides. The time of each registration numbers the key's uses, and the other shards store it as the sequence. Their rows last an eighth longer, and an append that is older than their last eviction fails.

One case needs the opposite: a recovery makes the home shard forget a key, and the retry gets a new time. The other shards continue the earlier use if its body is equal and the receipt shows that the home shard never expired it.
The first version also let a stale attempt continue a later use. The totals stayed right, but the simulation found a use with three of its two messages at seed 2, and such an attempt now gets 503.

`RequestSimulationTest` passed 60 seeds. Five planted bugs were each found by it or by `RequestTableTest`: no record of a replaced key, no expiry, rows kept for half the window, no continuation after a loss, and evictions missing from the checkpoint.

## A fair limit

Producer ids give the default tenant a shard's whole limit until another tenant has used that shard. With keys, one tenant could then lock all others out for an hour. The limit is therefore per tenant, and all tenants share twice the limit by `FairShare`.
A tenant at its limit would make every combined command that it joins fail, so a broker registers that tenant's keys alone for 10 s after a refusal.

## Counting retries without a key

A broker could recognize the retry of a refused request by its body's hash, and count it once. That was rejected: a load generator that sends one body a thousand times would be counted as one refusal.

## Every invalid line

The full parser stopped at the first error. Restarting it on the rest of the body is quadratic, and a new parser for each unusual line is costly for shippers whose every line has a nested object. It now gets ranges that double up to 256 KiB,
and shrink to one line after an error. A line such as `{...} garbage` used to yield its message before its error, which `invalid=skip` would have saved. `lines` omits the lines with another status, because the Kafka sink of 0.4
must exclude the same lines after a restart, and a 413 depends on a setting.

## Speed

**One machine,** which other jobs overloaded (load average 96 to 138). Three brokers with `ActiveProcessorCount=4`, one shard, 2,000 connections from a load generator in C, real tweets, 80% on one key. The routes alternated on one cluster,
and in each run the scored count equalled the acknowledged one. Cores exclude the JIT compiler, and include about 0.6 cores that do not depend on the rate, so a run with a lower rate looks worse.

| Route | Requests of 1 to 20 messages: per second and core | Their messages/s | Requests of 1,000 at 500,000/s: µs a message |
|---|---|---|---|
| Numbered | 5,460, 5,620, 5,300 | 170,000 to 187,000 | 4.98 |
| Without a key | 6,030, 5,450, 6,390 | 163,000 to 219,000 | 5.04 |
| With a key | 4,030, 4,870, 5,210 | 128,000 to 171,000 | 4.83 |

Two further rounds with large requests ran at load averages up to 278, missed the offered rate, and took 5.7 to 9.8 µs on all routes.
A key costs a small request about 15%: each of three replicas archives two rows, and the collector copies the resident ones.

**The target of 12,000 is missed.** The best runs of any route gave 6,900. A profile of one broker (`perf`, with frame pointers) is flat:

| Part | Share of the broker's samples |
|---|---|
| HTTP threads | 41%: system calls 13, parsing 4, saving 4, HTTP decoding and encoding 3, sampling and admission 2, routing 2 |
| Ratis and the apply thread | 14% |
| The collector | 11% |
| The transport, the combiner and the JIT compiler | 7%, 6% and 7% |

| Tried | Gain by itself |
|---|---|
| An event loop with 32 open requests polls every 2 ms, instead of waking for each request | None: 6,730, 5,290, 6,310 and 6,220 against 6,600, 5,520, 6,360 and 6,100, side by side. I had expected wake-ups to dominate, but `epoll_wait` has 1.5% of the samples. Not kept. |
| No leak detection in Netty | 0.8% of the samples; below the noise of a run |
| A broker remembers a key's arrival only after a failed attempt | Not timed separately. The collector's threads took 0.25 to 0.28 cores after it, and 0.32 to 0.39 before, at higher rates. |
