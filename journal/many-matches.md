# Alerts, texts and hedges for 1,000 matches

## Problem

Brokers counted 64 matches apart, and the controller tracked 128. A goal elsewhere alerted every match that the feed had not named. Texts below 1% of the largest match were never read.
Any alert hedged the whole ceiling, and with 200 matches one is almost always open: such a night cost 85% of `static`.

## Texts

| Option | Verdict |
|---|---|
| The full detectors for every match | Not run. Each takes about 1 MB, 64 of them took 7% to 14% of a core, and their false alerts add up. |
| A cheap test that promotes a match, and replays its stored texts into new full detectors | Not built. It needs a stored baseline for every match, and adds the replay to the delay. |
| **A screen that alerts by itself** | Chosen. One CUSUM test for each of 2,048 hashed features takes 32 KB, and constant time for each token. |

A CUSUM test's false alarm rate falls as `exp(-threshold)`, so the threshold is 16 plus the logarithm of the number of screens. Its constants come from that argument, and were not fitted.
Only the eight largest matches alert on the full detectors' unconfirmed firings. The full detectors' own thresholds are unchanged.

- In `ThousandMatchesTest`, 999 matches of 100 messages/s with steady texts raise no alert in 70 s, and a topic of one or six words in 25% of one match's texts alerts within 10 s. A digest stays below 400 KB.
- On **one machine** (load average about 55), three brokers took 5,000 matches of 1/s, twenty of 100/s and one of 2,000/s for 80 s, with shuffled real tweets. One text in 25% of one match of 100/s alerted after 5.5 s.
  A goal of a combined match alerted only that match. There was no other alert.
- `search --seeds 43101-43114` fails the same 1 of 160 bursts before and after.

Neither run is long enough to measure a false alert rate, and drifting chat was not tried. Each broker has its own budget of texts, so the controller's work grows with the number of brokers.

## Hedge

The ratio multiplies a match's audience, and the difficulty is when to measure that. The first version measured it at every new warning. That was fine on nights with only events.
With texts, the reactions to a burst open new warnings, each of which took the burst's rate for the audience. The second version holds the audience through a burst's decay.

**Simulated**, 200 matches for 40 minutes, with a 10 s resume at 10% of the price, as % of `static` (1,607,400 core-seconds). Every window held in every run.

| Night | No ratio | Ratio 45, measured at every warning | Ratio 45, held |
|---|---|---|---|
| Events only, from a separate generator, seed 1 | 84.5 | 40.2 | 37.2 |
| The same, seeds 2 and 3 | | | 44.9, 34.9 |
| `many-matches --seed 501`, with texts | | 74.4 | 46.6 |

Seed 501 showed the fault of the first version, so it is not an unseen seed for the second.

## The large nights

With a ceiling of 3,000,000/s, workers of 7,800/s and a ratio of 45, `cricket-night --seed 502` and `large-night --seed 601` at first missed the contract. The first guess was too small a hedge.
But messages waited 2.4 s while the hot workers could score 2,800,000/s and were offered 1,250,000/s, and 3.2 s at six times the load. `large-night` held with `simulation.failover_stall=0s`.

The simulator stops scoring once in every burst, as soon as that has a backlog. With a burst every 3 s, one stall's backlog started the next stall, up to five in a row. The planner leaves room for two.
Commit 9520b088 let at most two stalls add to one backlog, and deferred the others until it had drained. No detector or planner value changed, and `reference-night --seed 701` gave the same result.

| Night, **simulated** | Late or refused | With at most two stalls | Worst burst's p99 | Core-seconds |
|---|---|---|---|---|
| `cricket-night --seed 502` | 1,307,572 | 0 | 1,255 ms | 340,997 |
| `large-night --seed 601` | 599,038 | 0 | 1,351 ms | 183,450 |
| `cricket-night --seed 9101`, first run after the change | | 0 | 1,351 ms | 319,094 |

With that cap, `many-matches --seed 9102`, also unseen, held every window at 41.2% of `static` with a ratio of 45.

**The cap was reverted, so both large nights miss the contract.** Every burst must meet its failover when the backlog is largest. Under the cap, two small bursts could use both stalls, and a large one then met its own only with an empty queue.
The table shows only that the misses come from three or more failovers in one backlog. `OverlappingBurstsTest` reproduces the miss, and passes with the cap.

No plan within the default `max_workers` can pass that test. Its onsets come every 0.7 s at the ceiling, and each starts a stall of 0.6 s while a backlog of 0.2 s remains. To end the series, the fleet would have to drain the first stall's backlog
within about 0.1 s, which takes about five times the ceiling's capacity. That is a calculation, and no run. The real fix is a failover that does not stop scoring.

## One match's report

The report read a row for every match and second, and charged each match for the default three hours, which exceeded its budget. The shards now sum the other matches by tenant, and the default range starts with the history.
The shards still decode every row, so the time grows with the range times the number of matches. A report that ends now also waits 2 to 3 s for its last seconds to become final:
in the run above it took 2.2 to 3.0 s, and with an earlier `to_ms` 0.6 to 0.8 s. The report of all 5,000 matches took 10 s and 20 MB.
So a report of one match now ends 3 s ago unless `to_ms` says otherwise. Among 5,000 matches with 75 s of history, it then took 0.4 and 0.6 s.

## The status among many alerts

The status had the 16 matches with an alert or the highest rate. On a cluster of 1,000 matches, 31 goals in small ones removed the largest match from the dashboard and the history, and the rows changed every second.
The eight busiest now always stay, and the dashboard can page through all alerts. The history still copies only those 16, so a report lacks the other matches' alerts.
