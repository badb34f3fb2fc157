# One planner for the hedge, the tiers and a capped pool

All figures are simulated, in % of `static`. Seeds 1001 to 1040 were used for tuning; docs/cost.md has the figures on
new seeds. Some runs replayed recorded detector readings, which is five times faster.

## Problem

Release 0.1 took the largest of five rules: a staged alert hedge, a standing hedge, a hedge for slow resumes, a hedge
after bursts, and a hold for a capped pool. They disagreed. `min_ramp=20s` also doubled the assumed slowest ramp, so
telling the truth raised the cost from 43% to 52%. A pool capped at 200 launched on each warning, 30 s too late, and held
16 of 20 nights. None of the rules had room for a second tier.

## Design

A plan is a list of levels: the hot capacity, then that plus each warm tier. Cold starts are the last source. A FIFO
queue model tests levels against a list of bursts, and bisection minimizes each level in turn, dearest first.

| Option | Result |
|---|---|
| The least capacity now, with any capacity allowed later | Not built. It postpones until only the whole fleet suffices. |
| Solve against the resumes actually in flight | Not built. For a burst that begins now, a new order acts for 0.6 s only, so a small shortfall demands a huge one. |
| Solve against the nominal plan, in two stages (kept) | Quiet levels bridge the reaction to a warning, and alert levels the reaction to an onset. The plan is a pure function of rounded inputs, and is cached. |
| A linear program over all tiers | Not built. The greedy order errs where a tier is barely faster and much dearer (9 s at 80% against 10 s at 10%), so such tiers are excluded once, by cost. |

A level is raised per alert only if that is cheaper than keeping it raised, at one alert per 150 s. So a 1 s tier is
filled for each alert, and a 36 s tier holds only the reserve's headroom.

## Results

| Case | Seeds | 0.1 | Now | Worst seed | Held |
|---|---|---|---|---|---|
| Reference night | 40 | 43.2 | 35.9 | 40.2 (1025) | 40 |
| Three tiers | 40 | | 28.95 | 30.9 (1025) | 40 |
| Pool capped at 200 | 20 | 70.1, 16 held | 73.8 | 74.0 (1013) | 20 |
| Resume 2 s | 20 | 24.9 | 24.1 | 25.0 (1013) | 20 |
| Resume 20 s | 20 | 71.7 | 68.8 | 71.1 (1006) | 20 |
| Resume 36 s | 20 | 89.4 | 89.5 | 90.2 (1006) | 20 |
| Resume 20 s, suspend 30 s, minimum billing 60 s | 20 | | 78.3 | 81.9 (1006) | 20 |
| 20 s ramps, defaults | 12 | | 35.9 | 39.0 (1006) | 12 |
| The same with `min_ramp=20s` | 12 | 52.2 | 32.3 | 34.8 (1006) | 12 |
| The same with `min_ramp=30s`, which bounds a linear 20 s ramp | 12 | | 29.9 | 31.9 (1006) | 12 |
| `standing_hedge=1` | 20 | | 69.6 | 69.9 (1006) | 20 |
| `StyledTrace` 1 to 60 | 60 | 49.7, 56 held | 43.2 | 52.6 (25) | 57 |

The targets are 36 and 29. The margins are smaller than the seed noise of a 40-night mean, about 0.3 points.

## Each change

Most of the gain is the removal of the hedge after a burst (5.8 points, [detectors.md](detectors.md)). With 0.1's
detectors and a 1.75 s wait, the first planner cost 37.0 on 12 seeds; with the new detectors, 35.9 on 40. The measured
wait then added 0.2, and more sensitive detectors 0.1. The rows below ran on 6 to 13 seeds, unless they say otherwise.

| Change | Points saved | Kept |
|---|---|---|
| No headroom for load that is about to decay | 0.15, measured on a cruder form | Yes |
| A ramp's capacity is due 3 s after its onset, not 2 s | 0.13 | Yes; the same styled traces hold |
| Commit only on a rise of 3% of the ceiling, not 1.5% | 0.36 on 60 styled traces, whose warnings raise the rate | Yes |
| That change, and alerts of 82 s instead of 83 s | 0.11 together | Yes |
| Tiers: leave the fast tier at once after an alert | 0.11 | Yes |
| Tiers: headroom in the slow tier, and suspension during a warned rise | About 0.3 together | Yes |
| Assume that events are seen 2 s sooner than text | 0.09 | No: the hedge no longer began with the goal |
| Assume onset detection in 0.4 s, not 0.6 s | 0.2 | No: with tiers, 39 of 40 held |
| `alert_hedge=0.97` | 0.33 | No: it spends the late budget |
| `headroom=0.05` | 0.2 | No: live workers need the slack |
| End an alert 2 s after the peak; dismiss a firing before 6 s | 0.02 each | No |

Reviews (`var_review`) cost about 1.7 points and weak text about 1.4, estimated from the decoys that overlap nothing.
Both stay hedged, because other generators use them as a burst's only warning.

## Failures

- Capacity may lag the rate by the allowed wait. Applied to the fast tier, that saved 0.14 points and held 36 of 40: the
  queue was already full when the hedge needed it. Only the slowest tier may use the wait.
- Spending part of the 1% late budget looked gradual, and is not: seed 1019 went from no late message to 1.7% with
  0.2 s less margin. The likely cause is that admission shortens its queue once it refuses.
- Spare workers were added only on machines smaller than the largest. With four equal machines none was added, and the
  loss of one made 14,564 messages late. Workers on equally large machines are now added in pairs.
- The first planner enlarged the reserve by the share of failed resumes, but not the hedge. With 5% failing, 20 of 20
  nights still held, with a worst window of 99.2%. Enlarging it costs 0.65 points there, and no message is late.

## Lost machines

Refusals used to resume the whole reserve, because they hide the demand. After a machine's loss the demand is known: it is
the load before the refusals. Retries then inflate the offered rate, so the cause is decided once, when refusals begin,
and holds for two resume delays plus 5 s. An unwarned burst in that interval gets only twice the load until it ends.
Losing the busiest of 21 machines now takes 3 hot workers and resumes 3, with no late message.

## An unscheduled kickoff

40,000 messages/s begin abruptly after 25 idle minutes.

| Idle fleet | Idle cores | Refused |
|---|---|---|
| Two workers (0.1) | 2 | 2,220,000 |
| A warm standby of 15% of the ceiling (kept) | 11 | 338,000, during one resume |
| The whole reserve warm | 65 | Not run; it also needs one resume |
| The baseline hot | 44 | Not run; available as `min_workers` |

That first minute still misses the contract. With a future fixture loaded, the standby is released too.

## Each signal's own lead

`signal_leads` defers the hedge of a signal that warns earlier than `min_lead`. It cannot lower the quiet level, which the
shortest lead of all decides. Two other changes do, on `real-shapes` with EC2's limits (six nights, one failover per burst):

| Change | % of `static` |
|---|---|
| Release 0.2's calibration: events only, but an earliest onset of 10 s and a 3 s delay for text detection | 81.8 (its three training nights) |
| With text signals off, a warning is known after 0.6 s | 75.0 (the same) |
| The earliest onset is calibrated through `max_ramp`: 14.5 s; 16 s, which has no margin | 64.1; 58.4 |
| 15.2 s, with a suspension spare of a quarter of the reserve instead of half (kept) | 59.0 |

Each second of lead is worth 3.8 points there, which is why `plan` and `calibrate` price a longer one. Hill's estimator gave
an earliest onset of 12.3 s from 18 values between 16 and 25 s. That counts the margin twice, since `min_lead` has its own.

## Headroom in a slow tier

With three tiers, seed 7130 missed with 91.5% on time. A 10 s concave ramp reached the ceiling, and a second match's burst kept the load
there for 20 s. Each burst has its failover, so two stalls came 5 s apart. The reserve's headroom was in the 36 s tier, so 602 workers
never drained the first backlog, and none would have replaced a lost machine.

The headroom is now in a tier that resumes within the burst, for 0.23 points on five nights. Seed 7130 still misses, with 97.6%: the plan
has room for one failover. With one tier it holds by 50 ms, because an idle hedge makes admission measure 100 ms more overhead, which adds
11 workers. Planning with that overhead always would cost an estimated 0.3 points with tiers and 0.5 without, and was not done.
