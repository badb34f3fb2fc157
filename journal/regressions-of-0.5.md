# Regressions and compatibility of release 0.5

An independent tester (a model) reran the scripts that reproduce earlier bugs and the [fault scenarios](../system-tests/scenarios), and upgraded real data of every release.
The build was 1bc38e69. No run showed a lost, repeated or wrong record, except for two faults of the checker, which are described below. One slowdown against 0.4 was found, and is partly fixed.

All runs shared about 11 cores of a busy 32-core machine, at load averages of 50 to 460. Six scripts and two scenarios at once was too many: most first failures were
missed deadlines that passed with fewer runs beside them. A pass under that load is evidence, and a miss is not.

## Reproduction scripts

The scripts are not in this repository. Each starts real processes and exits with 0, with 1 for its bug, or with 2 if the run is inconclusive. Each ran in its own network and
process namespaces. Their cluster runner was given `cluster.shards: 3`, the former default.

| Result | First run | After reruns |
|---|---|---|
| Passed | 102 | 122 |
| Failed | 10 | 3 |
| Inconclusive | 12 | 1 |
| Timed out | 2 | 0 |
| Total | 126 | 126 |

These four do not pass:

| Script | Cause |
|---|---|
| `refused_batches_of_new_matches_stall_producers` | It was [slower than in 0.4](#batches-with-235000-new-matches), and still fails after a partial fix. It was inconclusive once and failed all four runs on the busy machine. It counts as failed, although it passed one run on an idle machine. |
| `new_producers_fill_match_limit` | This is the [known issue](../docs/known-issues.md) of a client that keeps changing its producer id. The first run timed out, and the second used 0.4's limits. |
| `heap_exhaustion_exits_with_3` | The script is outdated, because that exit status is documented. |
| `superseded_process_joins_recovery` | The script is outdated, and tested nothing: it patches lines of `CoreSimulation` that no longer exist. |

These five passed after a change to the script or its environment:

| Script | Earlier results | Change |
|---|---|---|
| `record_checker` | Inconclusive | It now skips the new events `missing` and `end`. |
| `restore_positions` | Timed out, then failed | It took offsets for record counts, but they now jump after a restore. It now reads from each position, and compares the ids. None of 441 positions skipped or repeated a record. |
| `crash_during_recover_stops_shard` | Inconclusive twice | It now repeats `recover` after 503, as documented. |
| `recover_discards_loading_backup` | Inconclusive twice | It now waits 300 s instead of 90 s for its throttled disk, and counts records instead of offsets. The passing run took 114 s in all. |
| `text_warning_is_dropped` | Failed | The copy of the script lacked its data files. |

The other 15 passed unchanged with fewer runs beside them:

| First result | Scripts that passed in their second run |
|---|---|
| Failed | `large_history_record_blocks_reports`, `quiet_match_refused_in_overload`, `report_moves_messages_into_pause`, `series_rows_wait_for_other_matches`, `sparse_matches_invent_bursts`, `steady_match_refused_for_burst` |
| Inconclusive | `produce_saves_lines_after_its_exit_report`, `quarantine_ignores_language`, `record_flattens_burst_behind_backlog`, `report_fails_overload_with_retries`, `report_request_exhausts_broker_heap`, `statement_holds_after_scoring_stops`, `unreachable_leader_keeps_shard` |

| Script that passed in its third run | First run | Second run | Third run, with a raised priority |
|---|---|---|---|
| `flood_over_many_matches_refuses_steady_one` | 175 of 400 steady batches refused | 2 refused | None refused |
| `simultaneous_batches_are_late` | 81.0% on time | 92.5% | 100% |

In the second run of the last script, two of ten rounds admitted four batches where three fit. `FairQueue` waits only 30 ms for the other brokers' claims, so a broker without CPU
probably announced its claim too late. Three scripts race, and can pass with their bug present: `fleet_stays_above_max_workers`, `kafka_restart_blocks_scores_forever` and
`statement_holds_after_scoring_stops`. Each passed once.

### Batches with 235,000 new matches

Three times, a client sends 14 batches of 8 MB at once, with a different `match` on every line. All are refused. The script measures the longest wait of other producers' small batches
in each round, and fails if the median exceeds 2 s. The two releases ran alternately.

| Pair | Waits on 0.5 | Waits on 0.4 |
|---|---|---|
| 1 | 3.57, 4.27 and 2.28 s | 1.96, 1.34 and 2.65 s |
| 2 | 5.12, 4.74 and 5.13 s | 5.49, 3.81 and 3.99 s |
| 3 | 2.89, 4.45 and 2.22 s | 1.65, 2.45 and 1.36 s |
| 4 | 2.47, 2.15 and 0.93 s | 1.54, 1.17 and 0.85 s |
| Alone on an idle machine | 2.60, 1.65 and 0.85 s, which passes | Not run |

| CPU time of the three brokers in pair 3 | 0.5 | 0.4 |
|---|---|---|
| HTTP threads | 23.6 s | 21.8 s |
| Controller thread | 22.7 s | Under 4.1 s |
| JIT compiler (C2) | 28.1 s | 22.5 s |
| Garbage collection | 12.5 s | 10.2 s |

Both releases parse and sample a batch on one of the broker's four HTTP threads, which takes about 0.5 s for such a batch. A small batch on the same thread waits behind it.
In a profile of 0.5, `SamplingGate.sampleBatch` was 57% of those threads' time.

The clear difference is the controller. A broker now reports up to 2,048 matches instead of 64, and the forecaster keeps updating each of the junk matches. On a busy machine that
takes CPU from the HTTP threads. A heap histogram of one broker showed 8,192 match forecasters, which is the limit. Every broker runs the forecaster, and keeps an idle match for two minutes.

The first guess was that the names of all refused matches now go through the shard's log. That is wrong: a refusal holds about 4,096.

The fix is in `TrafficSampler`. In an interval with at least 8,192 matches, a match with one message that is not already reported separately counts only as `(other matches)`.
The total demand is the same, and an interval with fewer matches is handled as before. Forgetting single-message matches in the controller was rejected without a trial, because that would also forget real sparse matches.

The builds before and after the fix ran alternately on four shared cores, at load averages of about 60 to 280. CPU times are sums over the three brokers, from their start. Release 0.4 did not run again.

| Pair | Controller CPU before | After | Forecasters before | After | Waits before | After |
|---|---|---|---|---|---|---|
| 1 | 26.1 s | 6.6 s | 8,192 | 2,049 | 6.57, 5.93 and 3.51 s | 5.56, 4.01 and 2.61 s |
| 2 | 26.2 s | 12.9 s | 8,192 | 4,094 | 7.50, 4.64 and 3.51 s | 5.28, 4.30 and 3.37 s |
| 3 | 25.3 s | 4.6 s | 8,192 | 2,049 | 7.09, 5.07 and 3.03 s | 6.17, 3.85 and 2.38 s |

The script failed all six runs. The HTTP threads still use about 26 s, so the remaining fix is to parse and sample large bodies on other threads.
The remaining forecasters probably come from intervals that hold only the first or last few thousand lines of a batch, which look like a night with many real matches.

## Scenarios

Nineteen of the 20 scenarios ran with `bin/fault-cluster`, at its default peak of 6,000 messages/s. `reference-night` takes 130 minutes, and did not run. Twelve passed their first run:
`no-fault`, `wrong-clock`, `direct-memory`, `broker-machines`, `backlog-and-agents`, `worker-machines`, `controller-and-workers`, and five of the six in `steepest-burst`.
Most scenarios after the first six had a higher priority than the scripts.

| Scenario | First run | Second run |
|---|---|---|
| `broker-processes` | `PROGRESS`, `NO_LOSS` and `DURABLE_HISTORY`; 7 of 8 windows missed | No violation. The rolling restart was 69% on time. |
| `upgrade`, from 0.4 | `FINAL_SERIES` and `PROGRESS` | Passed, with the corrected comparison of rows |
| `broker-disks` | No violation; 4 of 12 windows missed | No violation. Two windows were 97% and 92% on time. |
| `limits` | No violation; 8 of 15 windows missed | Passed |
| `steepest-burst/kill` | A clean audit; the burst was 94% on time | A clean audit, and the burst held. The first minute missed, because the load began before any worker was hot. A third run passed. |
| `partial-failures` | No violation. All was on time, but a move stalled for 297 ms (limit 250), and a leader without workers for 1,017 ms (limit 1,000, a known issue). | Not run |
| `rolling-restart`, without a previous release | No violation; 57% on time | Not run |

1. **`NO_LOSS` and `DURABLE_HISTORY` came from the recorder.** Its producers were still getting 429 when its wait for them timed out, and they kept retrying after the barrier batch.
   One batch was acknowledged 3 s before the recording ended, when 1,493 of its 4,002 records had been read. The disks were gone by then, so the rest could not be looked up. Since 71763751 the recorder cancels such producers.
2. **`FINAL_SERIES` came from the checker.** Rows of 0.5 have `error_count` and `unreadable_count`, so they differed from the same rows read from 0.4. Since 71763751 an absent count equals 0.
3. **`PROGRESS` in `upgrade`** named a shard that resumed 8 s after the others. It elected its leader last, when 47,000 messages were already waiting for workers. That probably explains it, and it did not recur.
4. **`upgrade` does not test the old copy that it means to.** The copy is not synced, so in the first run the later power loss had corrupted it, and the broker rebuilt its replicas.

No run met the deadline through a restart of all brokers in turn: a restarted JVM needed up to 45 s to become ready on this machine. `rolling-restart` and `broker-processes` need an idle one.

## Upgrades

Each release ran with its own `deploy/headstart.yaml`, TLS credentials and the real scorer, and with a few overrides for one small machine. It saved 3,120 messages from three producers,
with an event, run-time settings and a restart. The last 240 were unscored when it stopped: by SIGKILL for 0.3, and by SIGTERM for the others. Then 0.5 started on the same directories, file and credentials.

| Check | 0.1 (ddbfdb6) | 0.2 (e04face) | 0.3 (c00031d3) | 0.4 (6ae842a5) |
|---|---|---|---|---|
| Every broker has the old records byte for byte, and each message once | Yes | Yes | Yes | Yes |
| Three shards, the settings and each `key_sequence` continue | Yes | Yes | Yes | Yes |
| A retry adds nothing, and another body or a lower sequence gets 409 | Yes | Yes | Yes | Yes |
| Positions from `consume`, the Java client and the headers resume exactly, with both releases' clients | Yes | Yes | Yes, and event ids | Yes, and event ids |
| Series, samples, notes and latencies keep their values | None stored | None stored | Yes | Yes |
| A report of the old range has the same counts | No reports | No reports | 2,880 offered; 60 late instead of 80 | Yes |
| The output is the same after SIGKILL of all brokers and the loss of one disk | Yes | Yes | Yes | Yes |
| The old `produce`, `consume`, `status`, `settings`, `brokers list`, `shards move`, `record`, Java client and Python examples work | Yes | Yes | Yes | Yes |
| A Java program that was compiled for the release runs on the new library | Yes | Yes | Yes | Yes |
| The old `replay` has a clean audit | No | No | Yes | Yes |

- The `replay` of 0.1 and 0.2 reports false errors in `key_score`, whose formula changed in 0.3. Most replays missed the deadline under this load, with either release's tool.
- The Java checks of 0.1 and 0.2 were first flagged, because the test expected 1,140 records and forgot 50 that it had just sent. They read the correct 1,190.
- One `report` of 0.4 on the new cluster had an unknown window in its last 11 s. That did not recur in two runs on a quiet cluster.
- The `report` of 0.3 counted 2,910 messages in its old range after the upgrade. The extra 30 are probably backlog messages that it misdates, as the changelog of 0.4 describes.
- Every setting that a release documented with a default is still accepted, as are its example files. The exceptions are `hedge_after_burst` and `min_sentiment_swing`, which the changelog lists.
- The public classes in the top packages of the client and the scorer lost only the two methods that the changelog lists.

### Kafka connectors

Both connectors ran under load while the brokers and the plugin were upgraded, and kept their stored offsets. About 1,400 messages were not yet in the output topic at the stop.

| From | How Connect stopped | Messages | Result |
|---|---|---|---|
| 0.3 | SIGTERM | 8,967 | Each once and in key order. No series row repeated, and their counts add up. |
| 0.3 | SIGKILL; the old plugin then also ran against the new brokers | 11,676 | The same |
| 0.4 | SIGTERM | 9,030 | The same |
| 0.4 | SIGKILL; the old plugin then also ran against the new brokers | 12,054 | The same |

## A fresh start

Each clone ran under `taskset` on two cores, which other work also used. Maven's dependencies were already cached.

| Commit | Build | `bin/headstart demo` | `mvn verify` |
|---|---|---|---|
| b71c4fac | 68 s | 309 s; a clean audit, but 0 of 3 windows held | Passed in 27 min, with 29 min of CPU time |
| 47f85b7a | 47 s | 272 s; a clean audit, but the first minute was only 96.9% on time | Passed in 22 min, with 27 min of CPU time |
| 56ad3372, with a raised priority | 34 s | 262 s; passed | Not run |

The release archives of b71c4fac and 47f85b7a ran outside the checkout: `local` became ready, scored the README's message, and served its series and the dashboard. They contain no journal,
so 42 links in the documents of the first lead nowhere.
