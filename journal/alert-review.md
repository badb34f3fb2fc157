# Independent review of alerts, scaling and scorers

A model read the detectors, alerts, learned values, controller, events and calibration against the contract. Then 110 model-written
traces ran through `simulate` at the defaults, with one seed each: event orders, producer pauses and flushes, and forms of text
warning. 24 missed 99% at 86a2b13b, and 13 at 2aa3eb5e. The fixes were made with these traces in view. A missed warning leaves about
93% of its burst on time.

## Fixed

| Fault | Change |
|---|---|
| `calibrate` on 12 bursts of 180,000/s with 20 s ramps wrote `min_ramp: 109s` and `min_lead: 135s`. The same burst at 590,000/s got 95.4%. | Without `max_peak`, bursts are scaled to the ceiling first: 34 s, 54 s and 100%. The saving falls from 31% to 25%. |
| A feed whose ids match no traffic stopped warning at its fifth id, until a burst. | It also takes 20 warnings without a burst, and an idle hour resets them. A league-wide feed pays for those 20 alerts, again after each burst, unless it names the live match. |
| After a failover, a live calibration or a stale goal, an earlier goal's cancellation closed a later goal's alert. | `EventCursor` withholds a cancellation that may refer to an event that the autoscaler never saw. Saving the history would have enlarged every checkpoint. |
| `time_ms` in seconds made every event stale. A `time_ms` or `id` of another type, which 0.2 ignored, got 400. | Such values are ignored. |
| An event id that was reused on a later night was dropped. | Duplicates expire after 12 hours. |
| A calibration made without the cluster's file silently disabled the operator's own event names. | It is rejected. |
| A pause with 2 s edges suspended 300 of 567 workers. | `DipHold` |
| A text warning during a small rise ended with an older alert. Punctuation, reposts, pulses, and 30% "GOAL" in real chat were missed. | 2aa3eb5e |

## Still missed

- A text warning of 5 s; of 8% followed by silence; in a match's first 2 s; from 2 s after a peak; in a match with under 1% of the
  largest one's rate; or among otherwise empty texts (four traces).
- A second step from 350,000/s to 590,000/s in 5 s, 80 s after the goal (96.1%). The first step closes the alert.
- Two identical goal events without ids within 15 s, followed by one cancellation.
- A goal for a match without traffic, once the feed has named every live match (two traces).
- After calibration with `--limit-leads` or a slow resume, [a lead outside the recorded range](calibration.md#leads-outside-the-recorded-range).

## Scorers

The default model's scores were identical alone and in a batch for 6,000 random texts. Sentences in 16 unsupported languages scored
within 0.02 of 0, and one in Devanagari -0.14. Beyond 0.1 were 2% of random Latin texts and 20% of random Unicode ones.

A three-broker cluster went from `minilm` to `onnx` to `http` at 180 messages/s, and through three model server outages. It returned
6,320 records for 6,320 acknowledged messages, without an error, and the `onnx` and `http` scores matched a Python reference.
Truncated, empty and missing model files and a wrong label count stopped the agent with their cause. Four faults were fixed:

- A tokenizer with more tokens than its model passed the start-up check.
- A model with fixed-length inputs could not start.
- Weights in a separate file did not affect the version, so two models could share a name.
- `headstart status` did not print the models.

Throughput on one idle core, for 6,729 tweets (somyamohanty/Clouded_Minds), as median (range) of three earlier runs:

| Messages/s | 1 text per call | 5 | 50 |
|---|---|---|---|
| `minilm:3` | 7,270 (6,920 to 7,290) | 7,750 (7,410 to 8,020) | 7,870 (7,630 to 8,010) |
| Release 0.2 | 950 (900 to 1,010) | 1,170 (1,140 to 1,180) | 1,250 (1,180 to 1,290) |
