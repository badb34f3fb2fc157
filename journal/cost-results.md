# Cost results of 0.2 and 0.3

The current figures are in [cost.md](../docs/cost.md). All are simulated, in % of `static`.

## Why 0.3 misses its cost targets

| Target | Measured | Cause |
|---|---|---|
| Reference night, 40 | 43.1 | Room for a failover costs 3.9 points. On one development night, alerts in burst tails and confirmed off-topic decoys cost an estimated 3.5. |
| Calibrated, 37 | 43.1 | The fit saved 6% on its three nights, but missed one when fitted without it, so the defaults stayed. On development seeds it was accepted: 35.5 against 38.2 on two nights. |
| Three tiers, 31 | 31.6 | Seed 7130 also missed: 600,000/s met 471,000/s of capacity. Not diagnosed. |
| Real traces, 35 | 44.8 | The three without texts cost 36, with 146 workers hot for unwarned rises. In the others, keyword alerts held the hedge for 11% to 56% of the time. |

A smaller failover budget or `unwarned_rise` would lower these, and was not tried: both give up safety.

Missed nights: `independent-night` 7138 and 7150; `held-out-night` 7103, 7111, 7122 and 7157. Each had a burst that met too few hot workers.
`held-out-night` was run once. On six development nights of `independent-night`, calibration lowered 48.9 to 36.4, and all held.

## A fast scorer with the default worker rate

With workers 7.8 times as fast as `worker_rate`, nights cost up to 921,000 core-seconds: every alert postponed trimming the
oversized reserve. That hold now applies only if the target is too small for the peak, and a reserve of over twice the target is
trimmed after a minute. The default stays at 1,000/s, because one that is too high leaves the reserve short until traffic measures it.

## Release 0.2, without failovers

Rivals had no margin here.

### The reference night

Forty nights, on which `static` costs 5,139,000 core-seconds each.

| Policy | Nights held | Mean | Worst seed | Holding all |
|---|---|---|---|---|
| `signal`, calibrated (equal information) | 40 | 34.0% | 37.9% | |
| `signal`, defaults (first night) | 40 | 36.1% | 39.8% | |
| `hedged` | 25 | 64.6% | 64.8% | 67.3% |
| `keda` | 24 | 69.2% | 70.4% | 72.1% |
| `knative` | 25 | 71.4% | 72.2% | 73.2% |
| `hpa` | 25 | 71.5% | 72.3% | 73.4% |
| `schedule` | 18 | 77.1% | 77.1% | 88.5% |

The defaults cost 54% of the cheapest rival that holds every night, and **miss the target of 36% by 0.1 point**.

In hindsight, `hedged` tuned on each of the first ten nights costs 59.1%. `signal` costs 36.8% there at its defaults, and 35.4%
calibrated on each night. All hold.

```sh
nights="--vocabulary held-out --training-seeds 2091-2093"
bin/headstart backtest reference-night $nights --seeds 2101-2140 --policies signal,hedged,keda,knative,hpa,schedule
```

This takes about one core-hour. Add `--hindsight` for the last comparison.

### With the real scorer

Four reference nights at each release's defaults, with `autoscaler.worker_rate` set to its scorer's rate. All hold; only 0.3 meets a failover in every burst.

| Release | Worker rate | Broker cores | Core-seconds | Brokers' share |
|---|---|---|---|---|
| 0.1 | 663/s | 24 | 3,284,000 | 6% |
| 0.2 | 1,600/s | 24 | 1,257,000 | 15% |
| 0.3 | [7,800/s](../docs/scorers.md) | 12 | 353,000 | 27% |

From 0.2, the scorer saves 984,000 core-seconds and smaller brokers 94,000, while the policy adds 174,000
([steps](../journal/scorer-distillation.md#the-nights-bill)).

### Other traffic

Cells give the mean cost and, in parentheses, the nights held. The rival is `hedged`, which is cheaper than `hpa` and `keda` in
every row.

| Traffic | Defaults | Calibrated | Its worst night | Rival | Holding all |
|---|---|---|---|---|---|
| `reference-night-20s`, 20 nights | 36.8% (20) | 29.7% (20) | 32.0% | 37.4% (8) | 40.6% |
| `real-shapes`, 20 nights | 54.4% (20) | 38.4% (20) | 44.9% | 54.0% (12) | 64.1% |
| `independent-night`, 20 nights | 45.0% (**15**) | 55.1% (**18**) | 62.4% | 52.9% (15) | 57.4% |
| Eight real traces | 33.2% (8) | 28.0% (**7**) | 32.1% | 24.9% (6) | **25.5%** |

Nothing was tuned on `independent-night`. Each miss at the defaults is a burst whose only warning was a gradual change of text
that the detectors did not confirm. If your bursts can lack a match event, calibrate, or set `standing_hedge`.

Each real trace trains on the other seven. `hedged` at its defaults holds all eight at 34.0%, but tuned to hold them all it is
cheaper than `signal`. The defaults of `signal` were chosen on these traces, so that cell is not held out. The traces are tweets
and live chat from NicholasMamo/phd-data, NicholasMamo/EvenTDT, somyamohanty/Clouded_Minds, dg-no-9/soccer-tweet-data,
HHansi/Twitter-Event-Data-2019 and irisxzhou/twitch-chat-analysis, with events from rayb47/INF6027-Euros2020. They are not in this
repository. Each went through `generate recorded` at its defaults, and then `backtest TRACE...`.

### Sensitivity

Twenty reference nights with `--set`. The rival is whichever of `hedged` and `keda` holds all nights for less; with slow resumes or
small pools, `schedule` competes too. **Bold** rows are those that `signal` loses: a 2 s resume needs no warning, and capacity that
takes longer than the 30 s lead cannot use one.

| Setting | `--set` | Calibrated | Worst seed | Rival | Holding all |
|---|---|---|---|---|---|
| Three tiers | See below | 28.4% (20) | 30.8% | 37.5% (9) | 36.7% |
| EC2's limits | See below | 77.1% (20) | 80.9% | 79.7% (7) | 82.2% |
| **Resume 2 s** | `autoscaler.resume=2s` | 24.2% (20) | 25.4% | 22.1% (15) | 22.6% |
| Resume 5 s | `autoscaler.resume=5s` | 27.9% (20) | 29.9% | 35.0% (13) | 37.2% |
| Resume 20 s | `autoscaler.resume=20s` | 67.8% (20) | 70.4% | 79.9% (12) | 81.8% |
| **Resume 36 s** | `autoscaler.resume=36s` | 89.6% (20) | 90.3% | 80.7% (9) | 85.8% |
| 5% of resumes fail | `simulation.resume_failure_share=5%` | 36.2% (20) | 40.4% | 69.4% (19) | 71.6% |
| Warm price 1% | `prices.warm=1%` | 27.5% (20) | 31.7% | 61.5% (13) | 63.7% |
| Warm price 35% | `prices.warm=35%` | 52.4% (20) | 55.1% | 73.1% (13) | 74.7% |
| **Pool capped at 200** | `autoscaler.max_warm_workers=200` | 73.8% (20) | 74.1% | 65.9% (15) | 67.3% |
| **No warm pool** | `autoscaler.max_warm_workers=0` | 90.0% (20) | 90.2% | 77.0% (9) | 85.4% |
| Rates spread over 1.7x | `simulation.rate_spread=1.7` | 32.0% (20) | 35.4% | 65.1% (13) | 67.3% |
| Cost grows with text length | `simulation.text_cost_share=0.85` | 34.1% (20) | 37.8% | 40.7% (16) | 41.2% |

The three [tiers](../docs/configuration.md) resume in 1, 10 and 36 s, at 35%, 10% and 1%. At its defaults `signal` costs 29.0% with
them (31.2% on the worst seed), and holds 40 of 40 nights.

The EC2 row uses its documented minimum billing, minimum age and start rate. The delays and the price are assumptions:

```yaml
warm_pool:
  tiers: [{name: ec2, kind: hibernated, resume: 20s, price: 10%, suspend: 30s, min_billing: 60s, min_age: 2m}]
simulation: {start_rate: 2/s}
```

### The simulator against a live cluster

One shared 32-core machine, the `paced` scorer, a twentieth of the load and fleet, one run each of
`bin/benchmark simulator --scenario NAME`. Every run held the contract, live and simulated. The simulator assumes that brokers have
enough CPU.

| Scenario | Tiers' resume delays | Live core-seconds | Simulated | Error |
|---|---|---|---|---|
| `demo` | 10 s | 5,628 | 5,556 | -1.3% |
| `full-scale` | 1, 10 and 36 s | 8,011 | 8,125 | +1.4% |
| `full-scale` | The same, with suspend delays and minimum billing | 9,926 | 9,873 | -0.5% |
| `demo` | 1, 5 and 15 s, likewise | 4,619 | 4,651 | +0.7% |
