# Release 0.5 beside earlier versions

The docs give only today's figures. This entry has the runs of earlier versions that the targets refer to. Unless stated, they are from an otherwise idle 32-core machine, with real tweets, and the versions alternated.

## The first working version

One `reference-night --seed 7101 --vocabulary held-out`, from a330000's generator, **simulated** by each version. All held. The static fleet costs 5,139,000 core-seconds in each.

| | a330000 | 0.4 | 0.5 |
|---|---|---|---|
| Without failovers: core-seconds; worst burst's p99 | 2,083,524 (40.5%); 1,503 ms | | 2,164,818 (42.1%); 1,655 ms |
| With a failover in every burst | Not modelled | 2,436,606 (47.4%); 1,255 ms | 2,436,632 (47.4%); 1,255 ms |

So on the brief's model, this night costs 4% more than in the first version, and the same as in 0.4. The rounds since have bought tolerance of faults and of other traffic, and the bill fell only with [functions](function-tier.md).

The live figures were not alternated with a330000. [Its recorded ones](broker-bottlenecks.md) are 13.9 cores at 1,200,000/s, and a limit of 1,600,000/s. Today three brokers use 4.4 cores at 2,000,000/s, and twelve carry 4,500,000/s.

## Release 0.4

`bin/benchmark burst`:

| | Target | Release 0.4 | Release 0.5 |
|---|---|---|---|
| Mean cores | half | 3.65, 3.42, 3.80 | **2.19, 2.09, 2.13** |
| Cores, busiest 5 s | | 7.2, 6.1, 7.9 | 3.9, 3.8, 3.9 |
| Burst p99, ms | | 196, 224, 210 | 197, 185, 196 |

With `--scenario steepest-burst --fault pause`, at 34c9a114. Nothing was late or refused in either release.

| | Release 0.4 | Release 0.5 |
|---|---|---|
| Mean cores | 3.40, 3.24, 3.09 | 2.13, 2.15, 2.10 |
| Burst p99, ms | 1,143, 1,207, 1,039 | 987, 991, 1,007 |
| Longest stall, ms | 332, 318, 378 | 323, 295, 330 |

`limit --rates 600k/s,40k/s,2000k/s`, on workers that ran the lexicon:

| Mean cores | Target | Release 0.4 | Release 0.5 |
|---|---|---|---|
| 40,000/s | half | 2.18, 2.27, 2.41 | **1.25, 1.20, 1.30** |
| 600,000/s | | 6.16, 4.99, 5.42 | 3.12, 3.24, 3.21 |
| 2,000,000/s | | 8.05, 7.19, 7.27 | 4.28, 4.36, 4.58 |
| p99 at 40,000/s, ms | | 67, 62, 84 | 100, 103, 103 |

With free scoring, three alternating runs of `limit` gave 0.4 a highest rate of 1,600,000, 1,600,000 and 2,400,000/s. 0.5 held 2,000,000/s and failed the next step, 3,200,000/s, in all three.
Its stages inside the cluster then took about 100 ms, and the replayer's own producers were behind, so that benchmark does not show the brokers' limit.

On a busy machine, one run each except for the apply thread:

| Command | Figure | Release 0.4 | Target | Measured |
|---|---|---|---|---|
| `keys` | Cores at 600,000/s with 27,000 Zipf keys, relative to three matches | up to 2 | 1.25 | **1.5** |
| `stages applyKeys` | Nanoseconds for which a shard's one thread applies a message, with 80% on one key | 122 to 130 | 167 | 109 to 127 |
| | The same with 27,000 Zipf keys | 1,579 to 1,856 | 333 | **348 to 424** |
| | The same with a million keys | 3,743 to 4,172 | 1,667 | 1,436 to 1,663 |
| `idle --set cluster.lanes=0` | Cores of twelve idle brokers in their second minute | 3.5 | 1.5 | **2.1** |
| `idle` | The same with lanes | | 1.5 | **3.3** |

0.4 with three shards took 2,990 small requests a second per core, against 7,060. 250 filtered readers added 6.4 to 7.9 cores, against 1.1 to 1.3, and ten `zstd` readers 6.7 to 7.7, against 2.6 to 2.8.

## Releases 0.2 and 0.3

These two tables were not repeated with the same options. The first is `readers --cpus 0-3 4-7 8-11 12-19`: ten JSON readers of 600,000/s, beside 100 filtered ones that catch up.

| Largest lag of the ten, s | Target | Release 0.2 | Release 0.3 |
|---|---|---|---|
| Default options | 2 | | 0.13, 0.0, 0.0 |
| Brokers with `-XX:TieredStopAtLevel=1` | 2 | 4.1 | 0.0 |
| The host withholds CPU; many runs miss the contract | 2 | 21, 22 | **20 to 45** |

The second is `stages --forks 1` of 0.3, in nanoseconds per message.

| Stage | Cost | Bound | Basis | Cores at 600,000/s |
|---|---|---|---|---|
| Parse, validate and split | 745 | 206 | Jackson skipping tokens | 0.45 |
| Compress and list keys | 528 | 443 | Zstandard level 1 | 0.32 |
| Apply and write segments | 227 | 20 | scanning | 0.41 (three replicas) |
| Read from memory; files | 41; 174 | 20 | scanning | 0.02; 0.10 |
| Encode JSON Lines | 555 | 43 | scanning and copying | 0.33 |
| The same as events; `zstd`; `gzip` | 585; 1,593; 2,817 | | | 0.35; 0.96; 1.7 |
| Replicate | | 39 per hop | loopback transfer | 0.07 |
| fsync | | 158, wall time | one per 6,000 messages | |
| Dispatch | | 297 | 50-message tasks on loopback | 0.18 |
