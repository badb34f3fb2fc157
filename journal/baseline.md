# The baseline commit

Commit `a330000`, tagged `baseline`, is the first that does the main job: it scores a match durably, exactly once and in
key order, on a fleet that scales ahead of the burst. Later versions are measured against it.

| Run at that commit, real model | Result |
|---|---|
| `demo`, idle 8-core machine, peak 1,520 messages/s | Contract held; p99 190 ms; clean audit of 56,346 messages; no cold start; 4 min 12 s |
| `demo`, idle 2-core machine, peak 380 messages/s | Contract missed: 40% of the burst on time; clean audit; 4 min 43 s |
| Ten minutes of real tweets, idle 4-core machine | Contract held; p99 74 ms; clean audit of 1,589 messages |

## What the demo got wrong first

**The opening fleet.** The demo of `ee0080c` started with the default floor of two hot workers, which scored exactly the
baseline rate. A trace opens at that rate with no warning, and a resume takes 10 s, so 1,182 messages were refused in the
first minute. The `demo` and `reference` profiles now set `min_workers` to the fleet that the baseline needs. The
alternative, unmeasured warm-up traffic before the trace, would have added 20 s to a run that must fit in five minutes.

**Sizing by cores alone.** 200 messages/s per core ignored the brokers and the replayer, which need more than a core
while their code is being compiled. The demo now sets 1.25 cores aside, and runs 8 workers instead of 16 on two cores.
That alone still missed on two cores (97.2% of the burst on time, at 124 messages/s). Per-thread CPU times showed the brokers using
1.5 to 1.7 cores at 8 messages/s, 0.8 of it in their JIT compilers. On four cores or fewer, local nodes now use only the
first-tier compiler, one log entry per 50 ms and a longer election timeout. These three were measured only together: the brokers took
0.7 cores at the peak, and on an idle 2-core machine the demo held with a p99 of 269 ms, in 4 min 23 s.

**A shared machine.** With other jobs holding the load average at 175, the demo missed its burst (50% on time) and
still had a clean audit. Latency figures are therefore taken on idle machines.
