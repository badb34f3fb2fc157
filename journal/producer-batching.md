# The producer's batch size

## Problem

A producer id has one batch in flight. With 500 lines and a 23 ms acknowledgement, that is 22,000 messages/s.

## Options

`bin/benchmark client`, with the method of [shared-reads.md](shared-reads.md#method). Each run lasts 10 s on cold JVMs.

| Largest batch | Messages/s |
|---|---|
| 500 (ddbfdb6) | 20,900, 21,700, 21,900 |
| 16,000 | 175,000, 177,000, 175,000 |
| **32,000** | 137,000 (the machine's first run), 240,000, 215,000 |

The last row also includes e2023b2, which lets a batch on an idle shard skip the entry interval.

The first guess was that the acknowledgement time stays near 23 ms, so that 5,000 lines would do. It was 91 ms for 16,000, mostly
in the request, where one thread parses and compresses the body.

- **Several batches in flight** would overlap those stages, but brokers would have to hold a batch until its predecessor is saved
  on every shard. It was not built.
- **A fixed large limit** would break clusters with a lower `limits.max_body_size`, time out on slow links and small fleets, and resend
  32,000 lines for each invalid one. So the limit doubles after a full batch that is saved within 150 ms. It halves after 300 ms or a
  rejection, and returns to 500 after a 429. A 413 for the body's size also ends its growth.
- **Regrouping by match** would suit admission, but the acknowledged messages would no longer be a prefix of those sent, which
  `produce --from-line` relies on. The docs advise one producer per match.
