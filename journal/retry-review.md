# Review of retries, admission, Kafka, series and reports

A model that had written none of it read these changes since 0.2, assuming that any request arrives twice, late and at any broker.

## Found and fixed

Each has a test that failed first, except the last.

| Fault | Fix |
|---|---|
| The Kafka sink took any 2xx for an acknowledgement, so it committed what a shadow cluster or another server had dropped. | It requires `accepted`, or `headstart.shadow`. |
| A report held if an outage crossed an end of its range, because a gap needs messages on both sides. | It reads 15 minutes more on each side. |
| A report held after a producer was blocked for 8 s by a 429 or a slow save: only its one batch, 0.2% of the minute, counted. | A gap around such a batch is an outage. |
| A `reported` batch had no arrival time, so its wait was 0. A repeated batch counted its wait again. A shadow cluster sampled a `reported` batch twice. | Every attempt is recorded, and only the first save counts. |
| Followers beyond the limit retried on kept-alive connections, which took the producers' quarter. With 1,024 descriptors, 384 series and 256 consumers exceeded the 512 connections. | No keep-alive for readers above three quarters; `max_consumers` is lowered too. |
| Sixteen stalled uploads of 8 MiB took all of `max_in_flight_size` for 30 s. | Bodies above 256 KiB leave an eighth free. |
| A shadow cluster's answer to a cancellation counted as a failure, so one invalid message stopped a mirroring `Producer`. | It counts as success. |
| `report --match` refused to replace its own output. | The header pattern includes it. |
| `headstart worker` could block on its log. | It logs like the other nodes. |

## Found and left

- **A retry across the upgrade from 0.1 duplicates keys that are not in NFC.** On a real 0.1 directory, a repeated batch of 300 added 100 records: one key
  now hashes to a shard that had not seen the batch. A partly saved batch could lose messages likewise. A producer's row does not say which release split its batch, and
  marking rows while decoding the old format would make replicas diverge if only some had a 0.2 snapshot. It is an upgrade step.
- **Rewinding the Kafka sink into its last batch repeats that batch's rest**, because a sequence gives only a batch's start. Rebuilding the last batch at every
  start would prevent it, but would fail each restart after a changed transformation or Kafka's retention.
- About 64 more stalled uploads of 256 KiB still fill the budget, and a client that changes its producer id still fills the storage limits. Both need a quota per token.

## Examined and dismissed

- A late delivery after a cancellation, or after the next batch: registration and each shard's row reject it. A repeated cancellation has the same hash.
- Zombie sink tasks: a sequence is sent only after the previous batch is complete, one body wins it, and dead letters precede the next batch.
- A series token reaches one route, whose check and query normalize the same parameter. A metrics token reaches only `/metrics`.
- Every path that drops a stream (closed connection, HEAD, HTTP/1.0, revocation) calls `onClose` once, which releases its permit.
- Followers get three quarters of the lowered `max_connections`, not of the configured one.
- A shadow cluster's 200 for an event is true, because events are replicated there too. `/v1/demand` never claims to save. Clients of 0.1 and 0.2 require `accepted`.
- Matches named `..`, `a/b` or `a?b#c` have readable series, so they do not fail the Kafka source.
- On the real 0.1 directory, both spellings of a decomposed match and player return all records.
