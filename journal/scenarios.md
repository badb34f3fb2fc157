# Scenarios and rivals in detail

What each generated scenario contains, and how each rival is configured.

## Scenarios

Every scenario has a baseline of 40,000 messages/s, over three matches except in `demo`.

| Scenario | Length | Content |
|---|---|---|
| `reference-night` | 130 min | See below. |
| `reference-night-20s` | 130 min | The same night with linear 20 s ramps only, which favours reactive policies. |
| `independent-night` | 120 min | From a second generator. |
| `held-out-night` | 125 min | For final figures only: written without sight of the detectors. `--background TRACE` supplies at least 1,000 real texts. |
| `demo` | 170 s | A decoy, then a goal with a 15x burst. |
| `steady` | 2 min | The baseline alone. |
| `hot-key`, `even-keys` | 100 s | A warned burst to 600,000/s in 20 s: 80% on one key, or spread over 22. |
| `full-scale` | 6 min | Four decoys and two bursts to 600,000/s, the first with the minimum lead. |
| `backlog` | 220 s | A warning arrives while another match's unwarned burst fills the queue. |
| `decoy-storm` | 20 min | A decoy every 30 to 90 s on each match, and no burst. |
| `burst-after-decoys` | 18 min | The same decoys, then the steepest burst with the minimum lead. |
| `back-to-back` | 8 min | Four bursts to the ceiling, each in the previous one's decay. |
| `simultaneous-goals` | 270 s | Three matches burst together. |
| `long-warning` | 6 min | A 90 s lead, long enough for cold starts. |
| `faulty-events` | 12 min | Duplicated, reversed and late events. |
| `unlisted-words`, `spanish`, `chinese` | 20 min | Four bursts that only the text announces. |
| `unwarned`, `bot-spike` | 200 s, 4 min | A burst without a warning; a 15x spike of one text for 5 s. |
| `overload` | 220 s | A warned burst to twice the ceiling. |
| `repeated-bursts` | 19 min | Four equal bursts, to watch the feedback loop learn. |
| `real-shapes` | 60 min | Events 16 to 25 s before the onset, rises of 9 to 162 s to 3x to 15x, half-lives of 30 to 120 s. |

The reference night:

| Property | Range |
|---|---|
| Bursts | 10 to 14, with peaks of 150,000 to 600,000/s and 25% to 80% on one key |
| Ramps | 10 to 20 s; linear, S-shaped, convex or concave |
| Decay | a plateau of 1 to 3 s, then a half-life of 15 to 30 s |
| Warnings | 30 to 90 s before the peak; in 12% to 40% of the match's texts, as an event, or both |
| Hardest bursts | two at the ceiling with a 30 s lead, on a 20 s and on a 10 s ramp |
| Decoys | three per burst; a third are drawn exactly as warnings are, and the rest are near misses, sentiment drift, off-topic trends, spam and VAR notices |
| Noise | 2% from second to second and 5% over minutes, for each match |

`--vocabulary` selects `tuning` (the default), `held-out`, `unlisted`, `spanish` or `chinese`. The texts come from
model-written grammars; the English ones match real tweets in length and compressibility.

## Policies

The baselines are re-implementations of the published algorithms, not the products. They get the true worker
rate and undelayed metrics, rescaling is free, and they queue where Headstart would refuse for capacity.

| `--policy` | Algorithm | `--param` names, with the defaults |
|---|---|---|
| `signal`, `feedback` | The shipped controller, with and without leading signals | Keys of `autoscaler`; an unknown name lists them |
| `hedged` | Release 0.1's `feedback`: a standing hedge, and the peak fleet at each onset | `standing_hedge` 0.25, `headroom` 0.1 |
| `static` | The peak fleet all night | `peak_share` 1 |
| `schedule` | The peak fleet while a match is in play | `peak_share` 1, `break_headroom` 0.5, `hold_s` 120 |
| `hpa` | Kubernetes HPA on CPU | `target_utilization` 0.8, `period_s` 15, `stabilization_s` 300, `growth_limit` 2 |
| `keda` | The HPA on lag | As `hpa`, with `lag_threshold` 10 as the target |
| `knative` | Knative KPA on the request rate | `target_utilization` 0.7, `stable_window_s` 60, `panic_window_s` 6, `panic_threshold` 2, `period_s` 2 |
| `flink` | The Flink autoscaler | `target_utilization` 0.7, `utilization_boundary` 0.3, `window_s` 900, `period_s` 10, `stabilization_s` 300, `scale_down_delay_s` 3600, `catch_up_s` 1800, `restart_s` 300 |
| `oracle` | Knows the future load | `load_multiple` 1 |

Every baseline also has `fleet_cap`, a multiple of the peak fleet, and the reactive ones `min_workers`. `--warm-pool` gives it
the warm tiers, sized by `NAME_tier_share`. `--tune` prints the cheapest parameters that hold one trace, without a margin.

`backtest` takes a scenario with `--training-seeds` and `--seeds`, or trace files, each of which trains on all the others.
Its setups:

| Setup | `signal` | Rival |
|---|---|---|
| `defaults` | As configured | As shipped, for `feedback` and `hedged` |
| `trained` | Calibrated on the training nights | The cheapest setting that holds them, plus calibration's margins: 3% + 15%/nights on hot capacity, 30% on a fleet below the ceiling |
| `matched` | | The cheapest one setting that holds the scored nights that `signal` holds, if `trained` misses any |
| `hindsight`, with `--hindsight` | Calibrated on each scored night | Tuned on each scored night |
