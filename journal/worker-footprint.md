# Worker footprint

## Problem

630 `paced` worker JVMs must share 32 cores with the brokers. The first version used the brokers' Netty transport, on
the guess that a task would cost about 0.15 ms of CPU. It cost about 2 ms: 44 workers used 1.64 cores.

Per-thread figures showed why. At 20 tasks a second the network code stays interpreted for the first 10 to 30 s, and is
then compiled in every worker at once, in the burst. The I/O thread used 25 ms/s at first and 8 ms/s after 40 s. JVMs
share no compiled code, so each wake-up probably also starts with a cold cache.

## Options

All four at the same time on a heavily shared machine, one run, 21 `paced` workers, 20,000 messages/s of real tweets:

| Version | CPU to launch | Cores, first 15 s | Cores, next 15 s | PSS |
|---|---|---|---|---|
| Netty | 1.03 s | 1.02 | 0.53 | 46 MiB |
| Netty, `CompileThresholdScaling=0.1` | 1.30 s | 0.68 | 0.40 | 49 MiB |
| Blocking sockets | 0.60 s | 0.55 | 0.35 | 35 MiB |
| **Both changes** | 0.82 s | 0.53 | 0.27 | 37 MiB |

The Netty version is commit dd6ca09. The price is a second, client-only implementation of the frame format. The agent
stays on Netty, because its large reports could block on a frozen broker. Of the remaining 13 ms/s per worker, 9 are on
the scoring thread, which includes the lexicon, and 2 on the reader threads.

The serial collector, one reported processor and a 16 MiB initial heap were there from the start and were not measured
separately. Class-data sharing was not tried. `worker.max_rate` exists so that a burst with the real model fits on one
machine; it only wastes capacity elsewhere.

## C1 only for the real model

Two saturated `minilm` workers, two runs of each version side by side, seconds 15 to 30 of load:

| | Messages/s | Other threads | CPU to launch | PSS |
|---|---|---|---|---|
| **Tiered** | 939, 1,028 | 3.6%, 3.8% of a core | 3.1, 2.5 s | 219, 212 MiB |
| C1 only, lower thresholds | 948, 977 | 0.6%, 0.6% | 2.0, 1.8 s | 171, 173 MiB |

Inference was native in these runs, so throughput did not differ measurably, while C2 took 6% to 12% of a core in the
first 15 s. Tiered stays the default except for `paced`, because a scorer that computes in Java needs C2. For a native
scorer on one-core machines, set `worker.jvm_options: [-XX:TieredStopAtLevel=1]`.

## 630 workers

On a machine whose load average rose from 83 to 317, mostly from other programs, 630 workers were warm after 52 s
(0.80 CPU s and 36 MiB each), and all hot 1.8 s after one resume command. They scored only 385,000 of 600,000
messages/s, on 6.3 cores, so that run does not show the limit.
