# Capacity in work

## Problem

Release 0.1 measured a worker in messages per second. The default scorer's time grows with a text's length, so five minutes
of one-word chat made every worker look several times as fast, and the controller terminated most of the reserve. The next
burst of ordinary texts then needed cold starts.

The simulator could not show this until it had `simulation.text_cost_share`. The scorer's measured rates of about 1,200/s at 8
tokens and 700/s at 16 give a share of about 0.85. With it, a second fault appeared on the ordinary reference night. Burst texts
are half as long, and the reserve scores only in bursts, so its rate was overestimated all night.

## Options

| Option | Verdict |
|---|---|
| Convert messages to work with a fixed cost per byte | Rejected by calculation. A remote, paced or rate-capped scorer has a fixed cost per message, and the halved texts of a burst would nearly double its apparent capacity. |
| Fit `a + b * bytes` | Not built. Traffic of one length does not determine both terms, and a cluster that starts during chat has only that. |
| Never plan above `autoscaler.worker_rate` | Not built. It fails whenever the configured rate is too high, and never learns that workers are faster. |
| Treat each measurement as an interval (chosen) | A rate `r` on texts of relative length `w` puts the rate on reference texts between `r` and `r * w`, for any scorer between the two extremes. The estimate moves only as far as the interval requires. |

The interval needs a value to start from. The previous estimate would only ever fall while texts are short, so noise would
accumulate. The configured rate would discard what was measured. It therefore starts from the rate on ordinary texts, which are
the longest that the stream has sustained, up to 75 bytes.

Long texts are handled by one factor for the whole fleet, because a warm worker cannot be measured. Admission uses the same
factor in both directions, since its queue holds the current texts.

## Results

Simulated with a share of 0.85. "Without lengths" is the same code, with every text reported as 75 bytes.

| Trace | Without lengths | With lengths |
|---|---|---|
| Seven minutes of 3-byte texts, then a warned burst of 75-byte texts | 135 of 630 workers left; 13.3 million late | 630 workers; none late |
| A step from 75 to 110 bytes, then a warned burst | 666 workers 5 s after the step; 168,000 late | 877 workers; 34,000 refused |
| Reference night, seeds 11 to 13 | 0 of 3 held, at 31.5% of `static` | 3 of 3 held, at 36.7% |

With a fixed cost per message those nights cost 36.3%. So the controller takes no discount for short burst texts: it cannot know
that the next burst's texts will be short. A sudden step in length is a rise without a warning, and can be refused until the resume
ends.

The default share stays 0. The reference worker is defined as 1,000 messages/s, and a share above 0 would make its bursts easier.

## A bias with unequal workers

An interval can lower a slow worker's estimate but not raise a fast one's. With rates spread over 2x, the first version therefore
underestimated the fleet, and launched workers that release 0.1 had not needed (`repeated-bursts`, seeds 1 and 2):

| Version | Launches | Of `static` |
|---|---|---|
| Intervals only | 50, 54 | 39.3%, 40.7% |
| A worker that has scored only short texts is rated against measured workers on the same texts | 37, 40 | 38.2%, 39.5% |
| And texts within 15% of the reference length count as exact | 0, 0 | 36.7%, 37.8% |

The first change was expected to remove the whole bias. Most of it came from ordinary texts that were slightly short.
