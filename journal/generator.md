# The trace generator

## Problem

Every cost figure comes from generated nights, and the detectors are tuned on them. Any regularity that the
generator has and real traffic lacks is something a controller can exploit without becoming better. A night is
also 520 million messages, too many for a line each.

## Lines carry weights

Each match has about 107 lines per second at random intervals of 5 to 14 ms, and the weight carries the rate.
The alternative, a fixed weight with the line rate following the load, would spend about 40% of the 2.5 million
lines on bursts, where the text no longer matters, and would add sampling noise to the quiet rate. The price
is that a detector sees 107 distinct texts per second and match, where a real stream of 13,000/s would give it
as many as it cares to sample. A replay also repeats each text a hundred times or more.

## Regularities that were left out on purpose

| Easy version | What a controller would learn | What the generator does |
|---|---|---|
| A warning lasts until its burst | End the alert when the text calms down | Half of the text warnings fade after 8 to 20 s, whatever the lead |
| A warning raises the rate | Ignore the text | Half add nothing, and the rest at most 10% of one match |
| Decoys are weaker than warnings | A threshold | A third of the decoys come from the code that draws real warnings |
| Every false goal is disallowed | Wait for the reversal | Half are, after 30 to 70 s |
| Linear ramps | Extrapolate the first second | Four shapes; the convex one is at 4% of its height after a fifth of the ramp |
| A constant baseline | Commit on any rise | 2% noise per second on a 5% drift |
| One vocabulary | A word list | Five, one of which invents a new word for each incident |

A decoy is kept 130 s from its own match's burst peaks, but not from those of other matches. So a decoy can
cover another match's burst by luck, as it would on a real night.

The held-out vocabulary has other names and other phrases for warnings, decoys and bursts. It shares the
ordinary chatter and all shapes with the tuning vocabulary, so it tests words, not the generator's assumptions.

## Matching real text

The reference is 33,648 tweets about Manchester City against Newcastle in 2015 (Clouded Minds team). Ratios are
zlib's default level on texts joined by newlines.

| Version | Mean bytes | 90th percentile | Words | Ratio, 100 texts | 1,000 | 10,000 |
|---|---|---|---|---|---|---|
| Real | 77.3 | 129 | 11.9 | 2.49 | 3.14 | 3.31 |
| First grammar | 65.9 | 104 | 11.0 | 2.34 | 3.47 | 3.86 |
| Plus asides from 150 more words, and longer templates | 72.4 | 124 | 12.0 | 2.28 | 3.34 | 3.68 |
| One short template lengthened (shipped) | 73.5 | 125 | 12.2 | 2.29 | 3.35 | 3.69 |

The errors have opposite signs. Small real blocks compress better, probably from reposts (17% of the real
texts are duplicates, against 3%), and large ones worse, because a grammar's vocabulary runs out. The curves
cross between 100 and 1,000 texts, which is the size of a batch. Burst texts have a median of 31 bytes against
a real 34.

## Real traces

The public traces have only a few messages per second, so a per-second count has about 30% sampling noise.
`generate recorded` applies a triangular filter 10 s wide at half height and changes only weights. Drawing
extra texts from the surrounding seconds would look more like a dense stream, but it would show a detector
"goal" before anyone wrote it. The centred filter does move the start of a rise up to 9 s earlier. That helps
rate-based policies, and shortens an event's lead.

## Mistakes

- Clipping overlapping bursts at the ceiling left some seconds a few messages above it. The report treated them
  as overload, which excuses refusals, and demanded 95% of the ceiling from an unwarned spike. It showed on 1 of
  3 `bot-spike` seeds. An overload now needs a total excess of 2% of one second's ceiling.
- The demo's decoy came 45 s before its goal, so one alert covered both and the plot showed no reaction to the
  goal. The signal table also counted that decoy as a hit with an 84 s lead. They are now 89 s apart, and a hit
  must follow the injected warning.
