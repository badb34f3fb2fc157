# Record check of release 0.5

## The problem

The project's checker sent only numbered JSON batches, without TLS. It had seen none of binary batches, plain ingest, tags, tenants, corrections, zones or a restore.
A model that wrote none of the product listed the promises from the brief and the documents, extended the checker, and ran it. [The guarantees](../docs/guarantees.md) are that list.

## What the checker gained

| Feature | How it is checked | The planted bug that it finds |
|---|---|---|
| Binary batches | An encoder written from the documents alone. A retry cuts and groups its chunks differently. | Those of JSON batches |
| Plain ingest | Keyed requests are retried, repeated and reused with another body. Requests without a key are sent once. | A broker that ignores keys |
| Tags | Records echo them in order. Series by `team`, by `lang` and by a tag with 100 values are recomputed. | A dropped tag; 63 or 65 named values; a wrong `(other)` |
| Tenants | All tenants use the same producer ids and keys. A tenant's stream must be exactly its part of the operator's. | A foreign, skipped or repeated record; an accepted foreign write |
| Usage | Every answer during the faults must count the records of its range, and two halves must add up. Refusals must lie between those that clients saw and those that may have been unanswered. | A broker that bills the wrong tenant; wrong counts and sums |
| Corrections | About one batch in 100 has a text that fails for 3 s. Every score is recomputed. | A missing, repeated, wrong or unwarranted correction |
| Zones | The placement is sampled each second, and the reserve with each status. | A majority in one zone; an unreported short reserve |
| Backups | A backup from the middle of the faults is restored into three new brokers. The batches that were open are retried, and all rules apply again. | A lost, changed or repeated record; a missing gap |
| Upgrades | A key may get 501 only before `finalize`, and then saves nothing. | A late 501; a saved request that got 501 |

Two of these bugs are planted in real brokers, and the others in records. Three existing tests use the new workload, so CI starts only two more clusters.

## Runs

The random runs used `generate SEED --all-features`, with TLS, six agents and three zones, at 200 to 4,500 messages/s. Each has a rolling upgrade, kills, pauses, lost unsynced writes, one empty or old disk,
partitions of brokers and zones, and the loss of a zone. The previous release was the current code without cluster version 4.
Other work kept the 32-core machine at a load average of 45 to 440, so **these runs say nothing about deadlines**.

| Brokers, seed | Acknowledged messages | In the restored cluster | Result |
|---|---|---|---|
| 3, seed 1, with denser faults and the brokers' warm-up | 182,361 | The backup failed, and was not yet retried. | Wrong tenants' costs. No majority for 122 s, and the final batches timed out. |
| 6, seed 2 | 169,867 | 161,467 | No violation |
| 3, seed 3 | 201,688 | 159,640 | One false alarm about the reserve |
| 7, seed 4 | 276,347 | 212,900 | No violation |
| 6, seed 1, beside two other clusters | 36,495 | Timed out | Output stalled for 107 s, and three final steps timed out. The reserve was 1.4% short. |
| 3, seed 5, at the same time | 74,177 | Timed out | Output stalled for 108 s, and the final batches timed out. |
| 6, seed 1 again, beside one other cluster | 150,939 | 61,795 | No violation, but output stalled for 53 s during the upgrade. |
| 6, seed 1, by the commands of the guarantees, with one release, at a load average under 100 | 312,316 | 176,995 | No violation |

No run lost, repeated or reordered a message, or had a wrong score, correction, series row or count of usage. In the runs that timed out, a restart took up to 100 s instead of about 10 s, so faults that
were meant to follow each other overlapped. The recorder's own backlog then kept the brokers overloaded. That is the likely cause of the stalls, but it was not proved.

| Other check | Result |
|---|---|
| A leader that runs a quarter of the time, on each of three brokers in turn | It began to hand over its shards about 1 s later each time. One of four transfers was reported as timed out, and took effect all the same. 110,758 messages, no violation. |
| A leader on one core with four busy loops | No hand-over, because the scheduler still wakes its timer on time. Between 81% and 99.8% of messages were on time. 221,633 messages, no violation. |
| The loss of a zone's broker and agents at 90% of the peak | No refusal for capacity, and 99.97% of acknowledged messages on time. Ten of twelve workers were hot before it, so few resumes were needed. |
| Tags through Kafka, with 15 valid and 14 invalid forms, a killed broker and a killed Connect worker | All 5,344 records appeared once with their tags, all 114 invalid ones were dead letters, and all 146 rows by tag were exact. |
| `replay` in one, two and five parts on three shards, the last two with a killed broker | Each merged report had the 9,987 messages that the cluster stored. `merge-replay` refused a missing, repeated, foreign or truncated part. |
| `local --brokers 6 --zones 3` | It formed with twelve workers in each zone, but announced one agent. That text is corrected. |

## Findings

- **Tenants' costs did not add up** when a range ended inside an outage of over two minutes that had ended workers. The deduction for those workers was spread over all of the outage's seconds in the range,
  while tenants' shares differ by second. One tenant's 4,109 core-seconds were off by 4.9, and the total was right. Each second now has its own cost.
- **`zone_reserve` tolerates a shortfall of 2.5%,** which no document said. The guarantees now do, and the checker follows them.
- The checker had three false alarms. It judged the fleet's old figures while there was no controller, it compared series rows of 0.4 with those of 0.5, which have two more fields, and it let producers that had timed out
  continue behind its barrier. The last explains the first run's report of wrong counts in the history.

## Not covered

These runs had no five replicas, `recover`, expiry, wrong clocks, function tier, real model or rate above 4,500 messages/s. Corrections followed single failing texts, and no outage of the whole scorer.
