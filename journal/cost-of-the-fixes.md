# What the correctness fixes cost

`bin/benchmark burst` on an otherwise idle machine with 32 cores, three runs of each commit in turn. Every run held the contract, with nothing late, refused or lost.

| Commit | Burst p99, ms | Brokers' mean cores | Their busiest 5 s |
|---|---|---|---|
| c00031d3 (0.3) | 199, 200, 195 | 3.32, 3.10, 3.03 | 6.31, 6.47, 6.09 |
| 7c1c0f51 | 202, 205, 193 | 3.48, 3.18, 3.19 | 6.07, 5.65, 6.14 |

The mean is higher in each pair, by 3% to 5%. The fixes were not measured one by one. Those on the message path are a search for each line's end, a parser
table for each request, budgets that are charged as bytes arrive, another allocator for HTTP, and one more checksum at each snapshot.

After the fixes of reports, admission and signals, with `--seed 1` and in the same way, the brokers use 8% to 10% more CPU than in 0.3. The latency is within the runs' spread.

| Commit | Burst p99, ms | Brokers' mean cores | Their busiest 5 s |
|---|---|---|---|
| c00031d3 (0.3) | 198, 196, 214 | 3.32, 3.28, 3.32 | 6.27, 6.40, 6.20 |
| 08014d17 | 198, 202, 233 | 3.59, 3.55, 3.64 | 6.89, 7.13, 6.92 |

After the fixes of positions and pacing, measured in the same way, the difference is within the runs' spread.

| Commit | Burst p99, ms | Brokers' mean cores | Their busiest 5 s |
|---|---|---|---|
| c00031d3 (0.3) | 208, 213, 196 | 3.65, 3.53, 3.48 | 7.12, 6.27, 6.36 |
| 46c2c8e0 | 199, 225, 196 | 3.77, 3.48, 3.58 | 7.11, 6.68, 6.66 |

After the last changes to pacing, the brokers use about 8% more CPU than in 0.3. The run with 337 ms, like that with 252 ms, waited longer for the host's cores.

| Commit | Burst p99, ms | Brokers' mean cores | Their busiest 5 s |
|---|---|---|---|
| c00031d3 (0.3) | 252, 221, 215 | 3.99, 3.78, 3.70 | 7.28, 7.21, 7.17 |
| 371f2f87 | 215, 206, 337 | 4.03, 4.08, 4.32 | 8.03, 8.02, 7.78 |

## With the hot leader frozen

`bin/benchmark burst --scenario steepest-burst --fault pause --seed 1`, in the same way. Every run held, with nothing late, refused or lost.

| Commit | Burst p99, ms | Brokers' mean cores |
|---|---|---|
| c00031d3 (0.3) | 1,159, 1,135, 1,183 | 3.42, 3.05, 3.18 |
| 22fbb19f | 1,231, 1,087, 1,167 | 3.28, 3.29, 3.37 |

Two earlier runs of b84accff with random seeds, on the development machine, held with 56,000 and 28,000 refused, where one of 0.3 refused none. That was not explained.
