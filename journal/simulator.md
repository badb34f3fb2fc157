# The simulator's model

## Problem

A night takes 130 minutes and 630 workers, and tuning the controller needs thousands of nights. The simulator
has to run one in under 15 s and 1 GiB, and still predict the live cluster's cost and verdict.

## What is real and what is modelled

The sampler, detectors, policy, pool planner and admission gate are the production classes. Only the data plane
and the machines are modelled.

| Choice | Alternative | Reason |
|---|---|---|
| A fluid queue in steps of 50 ms | An event per message or task | A night has 500 million messages and 10 million tasks, against 156,000 steps. A step is 2.5% of the deadline. |
| One FIFO queue | A queue per shard | Every worker serves every shard. This hid a real bug; see below. |
| Three samplers | One | The sample size is bounded per broker, so one would see fewer texts of a dense trace. |
| One admission gate | Three that exchange reports | Their coordination has its own tests. |
| A constant 200 ms for the pipeline | A distribution | Live, without a queue, p50 was 75 to 115 ms and p99 105 to 200 ms. The contract is about the p99. |

The load is open loop and the sampler sits before admission, so the digests do not depend on the policy. Several
settings therefore share one pass over the trace, and policies that ignore text run on cached counts.

## Speed

A night of 2.5 million gzip lines, on a shared 32-core machine. Single runs; the first was under a profiler.

| Version | Wall | CPU | Resident memory |
|---|---|---|---|
| One thread, G1 | 28.0 s | 46 s | 1,433 MiB |
| Parser, three samplers and controller as a pipeline; parallel collector with a fixed young generation | 11.9 s | 37 s | 426 MiB |

The two changes were measured together only. The wrong guess was that JSON parsing would dominate, because the
file is read twice: once to validate it and index long gaps, so that the second pass needs only 2 s of lookahead.
Parsing had 10% of the Java samples. Tokenizing had 24%, keyword counting 23% and the lexicon 19%, all of it
production code. So the time depends on having about four free cores.

## Against the live cluster

`bin/benchmark simulator` replays a scenario at a twentieth of the load on real processes, and simulates it with
the same configuration. docs/cost.md has the current table. The attempts, all on one shared machine:

1. The simulation of `demo` cost 31.6% more than the live run. The simulator was right: the harness was shared
   with the speed benchmarks, which shuffle the texts for realistic compression. The live detectors never saw the
   decoy.
2. Four runs agreed within 0.3% on cost and meant nothing. The reference profile had begun to pin 44 hot workers,
   more than the scaled ceiling needs, so no policy scaled. At a load average above 300 they also missed the
   contract with idle workers. The simulator does not predict starved brokers.
3. With both fixed, six runs agreed within 1.0% on cost, and on every verdict. Refusals under `feedback` agreed
   within 6%: 51,570 live against 48,943 on `demo`, 49,803 against 47,769 on `hot-key`, and 102,017 against
   96,417 on `full-scale`. No constant of the model was fitted to these runs.

Part of that agreement is trivial: the opening fleet's cold starts and the brokers are 25% to 55% of these short
runs' cost, and are computed alike on both sides.

One figure disagreed. While `feedback` was refusing, the simulator had every admitted message on time (p99 1.9 s),
and the cluster did not (2.4, 2.6 and 3.2 s), so it had 1.5 to 2.1 times as many late messages. The dispatcher had
a bug: under a backlog, a hot shard waited longer than the others. The model described the intended behaviour, so
the dispatcher was changed rather than the model. After that, `hot-key` had a live p99 of 2.3 s at a load average
above 170. The simulator remains optimistic about admitted messages during refusals.

## Live runs of the earlier controller

Before `hedge_after_burst` and the extrapolation of slow rises, the comparison in [cost.md](../docs/cost.md) gave these figures. The machine was
busier, and the live `feedback` runs had 1.5 to 2.1 times the simulated late messages.

| Scenario | Policy | Live core-seconds | Simulated | Error | Contract, live and simulated |
|---|---|---|---|---|---|
| `demo` | `signal` | 5,619 | 5,626 | +0.1% | held |
| `hot-key` | `signal` | 4,108 | 4,103 | -0.1% | held |
| `full-scale` | `signal` | 9,412 | 9,419 | +0.1% | held |
| `demo` | `feedback` | 4,126 | 4,128 | +0.1% | missed |
| `hot-key` | `feedback` | 3,876 | 3,876 | 0.0% | missed |
| `full-scale` | `feedback` | 6,930 | 6,997 | +1.0% | missed |

## Tiers, machines and providers' limits

The fleet was rewritten to index workers by state and tier, and to bill at each state change. As a check, `signal`, `hpa`
(with and without the pool) and `knative` (pool of 200) gave the same core-seconds and late counts as release 0.1, to
the unit, on reference night 1.

| EC2's documented behaviour | Model |
|---|---|
| Each start is billed for at least a minute | `min_billing: 60s` |
| An instance can hibernate about two minutes after its launch | `min_age: 2m` |
| The `stopping` state is billed while an instance hibernates | `suspend`, at the starting price. No duration is documented; 30 s is an assumption. |
| `StartInstances` has a bucket of 1,000 instances that refills at 2/s | `simulation.start_rate=2/s` |

The sources are the EC2 user guide's pages on the instance life cycle and on hibernation, and its API throttling page. Two
simplifications overstate the cost: EC2 does not bill the `pending` state, nor the wait for a throttled start, and the
model bills both. Request limits are not modelled, because one request can start many instances.

A baseline may still cancel a resume, but only back into the same tier. Otherwise a stopped machine could become a frozen
process at no cost.

## Memory

`simulate` ran out of 2 GiB on 300 matches over 47 hours. The simulation itself was small; the report was not.

| Part | Before | Now |
|---|---|---|
| Counters | Three arrays of the trace's length per match: 1.2 GB by calculation | Pages of 256 s, allocated on first use |
| Timeline | Every match in every row: 51 million objects | Rows built on access, with only the matches that have messages |
| Latencies | A histogram per second | The values that occur |
| Files | The JSON and several copies of the page in memory | Streamed |

Such a trace, with 13 matches live at a time, now completes with a 512 MiB heap, report included. The changes were measured
together only. Rows of traces with up to 16 matches still list every match, so that readers of 0.1's reports keep working.
