# Warming a broker up

## The problem

A new cluster can miss the deadline in its first 20 s. A fresh JVM took 407 ms to parse and compress its first 1,000 messages, and 843 ms for the next 200 batches, where a warm one takes 1 ms for each.

## Options

| Option | Verdict |
|---|---|
| Send real batches through the cluster | Rejected. They would need offsets, and every reader, series and report would have to hide them. |
| A private cluster on loopback in each process | Not built. It would also warm Netty and Ratis, but needs ports, a disk and workers. |
| Java 25 with an ahead-of-time cache | It started slower: 895 ms for the first batch. |
| **Run the per-message code on generated batches** | Chosen. `WarmUp` parses both formats, compresses, applies to a shard in memory, reads, and encodes JSON: about 150,000 messages, for at most 5 s, while the broker joins its cluster. |

It does not cover HTTP, the calls between brokers, Ratis or dispatch, which run once for each request and not for each message. The system tests set `node.warm_up: false`, because it would add seconds of CPU to each of their brokers.

## Results

**The gain is not shown.** `keys --rate 300k/s --duration 5s --mixes hot,hot,hot,hot` ran only at a load average of 100 to 160 on 32 cores, where brokers lost their leaders for lack of CPU, and the warm-up reached its time limit.
The first 5 s were late with and without it.

Four more runs alternated, with steps of 4 s, at a load of 63 to 118. The first step's p99 was 1.9 and 9.3 s without the warm-up, and 2.6 and 5.9 s with it, so the load decided more than the warm-up did.
The benchmark's own JVM is cold in that step too.
