# Hedge, then commit

All figures are simulated at the reference parameters (10 s resume, warm price 10%).

## Problem

A night has about 12 bursts and 36 decoys. The targets were the contract in every window, 35% of the cost of
`static`, and 50% of the cheapest rival. Both cost targets are missed; docs/cost.md has the final figures.

## Size

A 10 s ramp ends before a 10 s resume, so matching its rate needs the whole fleet. But messages may wait.
The hedge is the least capacity at which none waits over 1.6 s before the commit arrives. By calculation
(for a 1.75 s wait) that is about 305 workers for a linear ramp, 350 for an S-curve and 380 for one that is
steepest at its onset. The last is the design ramp, since ramps are not all linear.

## Each mechanism by itself

Reference nights 1 to 10, tuning vocabulary, at commit 46b1c7a, where `hedge_after_burst` was off.
Rows without a key were measured by
disabling the line in question.

| Variant | Held | Of `static` | Worst seed |
|---|---|---|---|
| Defaults | 10 | 37.6% | 40.2% |
| Resume everything on a warning | 10 | 46.8% | 51.2% |
| Dismiss no text signal (`min_warning_duration=0s`) | 10 | 41.3% | 43.4% |
| A burst does not end its alert | 10 | 38.8% | 41.6% |
| No discount for copies of one text | 10 | 38.7% | 40.7% |
| The full hedge at once, without stages | 10 | 38.1% | 40.7% |
| `goal_disallowed` does not end an alert | 10 | 37.8% | 40.2% |
| Commit to the extrapolated rate, not the ceiling | 9 | 37.5% | 40.0% |
| `reserve_headroom=0` | 10, with late messages | 37.0% | 39.6% |
| End an alert 10 s after its text fades (`max_silence=10s`) | 3 | 34.9% | 37.1% |
| `alert_hedge=0.75` | 3 | 34.4% | 36.2% |
| `standing_hedge=1` | 10 | 70.2% | 70.5% |

Extrapolation was the starting design. It saves 0.1 points and loses a night: an accelerating ramp to the
ceiling begins more slowly than a small linear one. `max_silence` remains as a switch for traffic whose
warnings last until the onset; half of this generator's do not.

## Where the cost is

Thousands of core-seconds per night at an intermediate version (36.0%, seeds 1 to 20, `var_review` ignored).
Rows after the first count the price above that of a warm worker.

| Part | Cost |
|---|---|
| Brokers, 630 workers at the warm price, the opening cold starts | 716 |
| Scoring | 452 |
| Decoys that are identical to warnings | 262 |
| Real alerts and commits | 212 |
| Other decoys | 142 |
| Headroom, and the rest | 65 |

A perfect classifier would leave 1,707, or 33% of `static`. The cheapest rival was about 60% on the first
seed, so half of it, 30%, cannot be reached by classification. It needs a smaller hedge, which fails the
contract.

## Cost given up for the contract

| Version, seeds 1 to 20 | Of `static` | Styled traces held, of 100 |
|---|---|---|
| The intermediate version | 36.0% | 98 |
| With `min_warning_duration=5s` | 35.4% | 98 |
| With `warning_share=0.12` | 35.1% | 97 |

The generator's weakest warning is 12% for 8 s, so those settings fit its boundary, and were not taken. A
third generator then used `var_review` as a burst's only warning, and three of its traces failed. Public
traces show no burst after 5 of 5 reviews, which is too few to rely on. Reviews are now hedged, and weak
text is hedged for as long as it fires. Together these cost about 1.6 points. The hedge after a burst
([detectors.md](detectors.md)) costs 5.8 more, for 43.7% on seeds 1 to 10 (worst 46.8%).

## Failures

- A rise of 3% a second is too slow to be an onset, yet outgrows 10% headroom within one resume. Both recorded
  Euro 2020 traces missed the contract that way. Extrapolating the least slope of three consecutive 2 s
  intervals makes both hold (late messages 40,012 to 15,733, and 137,440 to 23,599), and left the cost of
  reference nights 1 to 4 unchanged.
- The alert was closed, and the forecast switched to the slope, 9 s into a ramp. On a noisy exponential ramp
  that suspended 411 workers 10 s before the peak. Live, the plan alternated every 250 ms. Alerts now last
  until the peak, and nothing is suspended during a rise.
- The design ramp spread the distance from the load to the ceiling over 10 s. A burst on top of a decaying
  one gets there in 4 s (seed 53, 94.7% on time). The ramp now keeps its full amplitude and is clipped.
- A burst that ended abruptly left its alert open for ever, and an earlier burst could close a newer event's
  warning. The seeded cluster simulation found both.

## Superseded

The staged, standing and after-burst rules were replaced by one planner: see [planner.md](planner.md).
