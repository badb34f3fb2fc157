# Runs of 0.3 on separate machines

Only these summaries remain: the machines were released before their reports had been copied. They were virtual machines on shared hosts.

| Run | Build | Result |
|---|---|---|
| A reference night, cut to 114 minutes with all 12 bursts | 86a2b13b | **No verdict, audit or cost.** Nothing was late at minute 75, the last reading. At least four bursts had no fault. |
| `full-scale`, real scorer, full-length tweets, a silent partition at the peak | | Held; 0 late; p99 639 ms |
| `steepest-burst` with one fault, 15 runs | | 13 held, with a p99 of 1.27 to 1.89 s. A kill (2.19 s) and a lost worker machine (2.10 s) missed, with 7% and 24% steal on a broker. All audits were clean. |
| The same with a kill | 9c45fc11 | Held at 1.17, 1.28 and 1.42 s |
| With `failover_stall: 1s` | 9c45fc11 | Held at 0.74, 0.82 and 1.57 s. A simulated night costs 20% more, so the default stays. |
| A kill at 750,000/s; at 900,000/s | | Three of three held, at 1.29 to 1.90 s; one of one, at 1.56 s |
| `cluster.shards: 1` | | Two of two missed |
| Ten JSON readers, and 100 that catch up | 9c45fc11 | The contract held, but the ten lagged 7 to 22 s at the baseline and 38 to 43 s at the end |
| 5,000 series followers | | The longest row delay was 975 ms |
| Kafka Connect | | 450,000/s at a p99 of 1.4 s; its limit was 540,000 to 596,000/s |
