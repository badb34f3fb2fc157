# Cost results

The current figures are in [cost.md](../docs/cost.md). All are simulated, in % of `static`.

## Final figures of 0.5

At 20812f2b, against release 0.4 (6ae842a5), on seeds that had never been run. Admission had been replaced in between. The nights ran through a small program around `Simulator.runTrials`, in which all settings of a night
shared one set of text detectors after a check that their inputs were equal. On seed 61001, `evaluate` gave the same bill for each of four settings.

### The search

`search --seeds 61001-61002`, `61003-61030` with the Leicester tweets as `--texts`, and `61031-61058` with the live chat. The first two seeds, a trial of the run time, failed none of 22 bursts in either build.
Of the other 602 bursts, **both builds fail the same five**, so the cost figures count. That is 8 of 1,000 against a target of 2; the last search of 0.4 had found 3 of 1,086.

| Seed | Warning | On time, 0.4 | 0.5 |
|---|---|---|---|
| 61006 | A pulse of one word in 30%, after a lookalike, with a producer pause | 95.3% | 93.6% |
| 61016 | A pulse of common words in 12%, at 50 texts a second | 79.5% | 79.2% |
| 61020 | An event, with a small rise and a producer pause, on three tiers | 61.3% | 60.8% |
| 61037 | A gradual swing to 27%, amid an earlier burst's reactions | 91.2% | 88.5% |
| 61058 | A gradual one in many words, to 12%, amid a small rise | 96.5% | 94.8% |

Each is slightly worse in 0.5. In the one that was examined, the cause is [a failover as the workers arrive](admission-window.md#a-failover-as-workers-arrive).

Seed 61020 also showed an old bug. The pause hid the onset, so the first refusals seemed to come from lost workers. As soon as the warned rise had ended, the controller took the load for retries, and cut the hot pool from 573 workers to 98
under 300,000 messages/s. A warned rise now ends that assumption. The night's refusals fell from 4,710,000 to 132,000, and the burst still misses, with 98.7% on time.
With that fix, the same 602 bursts were searched again. The same five fail: seed 61016 rose to 90.7%, and the other three are unchanged. The cost nights were not run again, because the fix acts only after a refusal.

### The same nights in both builds

| Eight nights each | 0.4, mean core-seconds | 0.5 | Of `static` | Range |
|---|---|---|---|---|
| Reference, seeds 61001 to 61008, held-out vocabulary | 2,241,944 | 2,241,953 | 43.6 | 38.5 to 48.4 |
| Real traces | 2,023,177 | 2,023,174 | 55.9 | 35.9 to 71.9 |
| Text only | 1,753,794 | 1,753,792 | 73.3 | 53.4 to 84.0 |

No night differs by more than 52 core-seconds. Neither build has a late or refused message, and each night's worst p99 is equal. The text-only nights are search nights 62001, 62020, 62040, 62061, 62080, 62100, 62120 and 62141
at 100 texts a second, with the eight forms in turn, over the Leicester, Manchester City and Atletico tweets and the live chat in turn. Each is the first seed from a multiple of 20 that draws a recorded background.

### Other settings

| All held | Reference | Real traces | Text only |
|---|---|---|---|
| Functions per request; targets 27, 21 and 42 | 24.05 | 19.54 | 33.68 |
| The same without signals | 23.97 | 19.49 | 33.50 |
| Functions per instance | 69.64 | 49.41 | 81.77 |
| EC2, after the fix below | 84.20 | 86.72 | 97.61 |
| Kubernetes | 100 | 100 | 100 |

With the shipped scorer and 12 broker cores, functions cost 229,845 core-seconds against a target of 245,000. `many-matches` seeds 61001 and 61002 cost 84.2 and 84.5, with a ratio of 45 46.9 and 40.3 against a target of 50,
and with functions 24.3 and 20.8. The six nights of the other scenarios are seeds 61001 to 61006, and `held-out-night` ran over the Liverpool tweets. The rival missed seed 61004. It was not run again for the sensitivity table, the real traces
or the other rivals, so the claim that it can be cheaper there rests on the figures below.

**The EC2 example missed seed 61008, also in 0.4,** with 91% of a burst on time. Earlier figures had used only its hibernated tier. The example also has a stopped one, and the spare for slow suspensions went there, because it was added to
the last level. A goal came 15 s after a decoy's hedge had begun to hibernate, and the stopped workers needed 40 s. The spare is now held in the tier that it replaces, which raised the reference nights from 83.49 to 84.20.
`SlowSuspensionTest` reproduces the miss.

### The sensitivity table of 0.3

Six reference nights, seeds 7101 to 7106, with earlier detectors. The floor is a fluid model's estimate without failovers, and no proof. Parentheses give the nights held, if not all.

| Setting | Defaults | Trained `hedged` | Floor |
|---|---|---|---|
| Reference | 42.7% | Above | 29.7% |
| No failovers | 38.8% | | 29.7% |
| Three tiers | 31.3% | 39.8% | |
| EC2's limits | 83.6% | 89.8% | 65.3% |
| Resume 2 s | 25.2% | **24.0%** (5) | 22.1% |
| Resume 5 s | 33.5% | 38.8% (5) | |
| Resume 20 s | 77.7% | 89.3% | 62.6% |
| Resume 36 s | 93.3% | **90.6%** (4) | 87.4% |
| 5% of resumes fail | 45.3% | 76.2% | |
| Warm price 1% | 37.0% | 71.4% | |
| Warm price 35% | 58.6% | 81.2% | |
| Pool of 200 | 76.1% | **74.0%** | 65.4% |
| No warm pool | 100.0% | **97.1%** | 90.8% |
| Rates spread 1.7x | 40.6% | 74.0% | |

## Final figures of 0.3

At dc8af4ee, on seeds from 9301 with the held-out vocabulary, after training on 9291 to 9293. Each ran once, after the detectors were frozen.

| Target | Measured | Held | Missed seeds |
|---|---|---|---|
| Reference night, 40 | 41.63; worst 48.0 | 40 of 40 | |
| Calibrated, 37 | 41.63: the same as the defaults. Other training seeds gave 38.52, below. | 40 of 40 | |
| Three tiers, 31 | 31.35 | 40 of 40 | |
| Real traces, 35 | 43.91 | 8 of 8 | |
| `real-shapes` with EC2's limits, calibrated, 60 | 59.3; worst 61.4 | 20 of 20 | |
| `independent-night`, 95 held | 50.09 | 100 | |
| `held-out-night`, 95 held | 41.30 | 99 | 9303, at 98.9% |
| The first `held-out-night` (before dc8af4ee), by then a tuning set | 51.82 | **93** | 9316, 9318, 9352, 9368, 9372, 9392, 9396, at 89.6% to 98.8% |
| The search, 2 of 1,000 | **14**, against the pooled test's 15 on other seeds | | |

The first `held-out-night` has 100 texts a second per match, and half of its bursts are warned by text alone. The pooled test held 95 of its nights on other seeds, so the
two detectors cannot be told apart there. In the search, five failures have drifting topics, whose noise floor can raise the share that confirms a warning to 24%.
Six are in the minute of a small early rise; in each, the alert was open by the burst itself.

### Before the minimum share of a token was deleted

At 06e64630, on seeds 9101 to 9140 with the held-out vocabulary. Each night's detector readings were recorded once and replayed for each
setting; on seed 1001 a replay gave the same bill as a direct run.

| Target | Measured | Worst | Held |
|---|---|---|---|
| Reference night, 40 | 41.06 | 46.1 | 40 |
| Calibrated, 37 | 38.52, without sentiment and `var_review` | 43.4 | 40 |
| 55% of the rival (74.9 to hold all) | 54.8%; calibrated 51.4% | | |
| Three tiers, 31 | 31.13 | 33.9 | 40 |
| Real traces, 35 | 43.60 | 60.2 | 8 |

`independent-night`, `held-out-night`, `real-shapes`, the calibrated real traces, the fast scorer and the sensitivity table were not rerun, and
are those of b6114928. At 4ae8545a, `real-shapes` with EC2's limits cost 89.7 and, calibrated, 71.9 on seeds 9101 to 9120, which
[7261d91e addresses](calibration.md#leads-outside-the-recorded-range). With training seeds 7091 to 7093 the new calibration cost 59.0 on eight nights.

## The reference night's bill

Seeds 1001 to 1008 at 9f7644fb. Each second's hot workers beyond the load are charged to one cause, by the ground truth.

| Cause | Points | Seconds | Avoidable |
|---|---|---|---|
| Brokers, the reserve at the warm price, opening cold starts | 13.9 | | No |
| Scoring | 8.6 | | No |
| Decoys that are drawn like warnings | 6.3 | 849 | No |
| Real alerts, and rises | 4.4 | 651 | No |
| `var_review` | 2.7 | 373 | By calibration |
| Sentiment drifts, off-topic decoys, near misses, spam | 2.3 | 343 | Partly, by the detectors |
| Alerts in tails | 0.9 | 126 | By the detectors |
| Alerts that outlast a small burst | 0.7 | 117 | No: a larger burst may follow |
| The quiet level, headroom in tails, the rest | 1.1 | | Little |
| Total | 40.9 | | |

Alerts last about 2,600 s, so ten workers of the hedge cost 0.45 points. Room for a failover costs 3.7 of the 11.2 points above the floor
of 29.7, and the three avoidable rows 5.9. No change to the planner was found that gains over 0.5 points without spending a margin:

| Option | Result | Why not |
|---|---|---|
| Plan for one stall, not 1.5 | 39.3, all eight held | Live, a failover in the steepest burst already gives a p99 of up to 1.9 s. |
| Ignore the 100 ms of overhead that admission measures on an idle hedge | 0.3 points, estimated | Seed 7130 holds only with it. |
| Begin an event's hedge 3 s later | 0.5 points, estimated | A feed's delay uses that time. |

## The real traces' bill

Without any alert (`policy: feedback`) they cost 35.4, so the target of 35 also needs a smaller cover for unwarned rises.

| `unwarned_rise` | Cost | Held | Late messages |
|---|---|---|---|
| 0.25 (kept) | 35.4 | 8 | 0 |
| 0.22 | 33.7 | 8 | 0 |
| 0.20 | 32.5 | 8 | 31,000 |
| 0.17 | 30.8 | 7 | 180,000 |

These eight are the tuning set, and 0.2 missed one of seven unseen traces at 0.25, so the margin stays.

## Earlier figures of 0.3

At b6114928, on seeds from 7101 after training on 7091 to 7093. Parentheses give the nights held.

| Traffic | Defaults | Calibrated | Missed seeds |
|---|---|---|---|
| 40 reference nights | 43.1 (40) | [Kept the defaults](calibration.md#leads-outside-the-recorded-range) | |
| The same, three tiers | 31.6 (39) | | [7130](planner.md#headroom-in-a-slow-tier) |
| 100 of `independent-night` | 50.4 (98) | | 7138, 7150 |
| 100 of `held-out-night` | 58.6 (96) | | 7103, 7111, 7122, 7157 |
| 20 of `real-shapes`, EC2's limits | 89.5 (20) | 57.9 (20) | |
| Eight real traces | 44.8 (8) | 44.8 (8) | |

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
