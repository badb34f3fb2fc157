# JSON instead of Protobuf for control messages

The design named Protobuf. It would add a code generator, and a second copy of each record with conversions,
because the same records are HTTP bodies and the autoscaler's inputs. The question was whether JSON costs
enough to matter at 1,000 agents.

Thread CPU time after warm-up, one run on a shared machine. The Protobuf sizes were computed field by field
with its size functions; its speed was not measured. The digest sampled real tweets over three matches.

| Message | JSON bytes | Protobuf bytes | Encode | Decode | Received per second by a replica, six brokers |
|---|---|---|---|---|---|
| Agent report, one worker | 226 | 63 | 0.4 µs | 0.9 µs | 1,000 |
| Agent command, one worker | 150 | 37 | 0.5 µs | 1.1 µs | |
| Traffic digest | 23,489 | 13,966 | 87 µs | 109 µs | 24 |
| Dispatcher report, 630 workers | 44,027 | 21,940 | 146 µs | 199 µs | 6 |

That adds up to 1.05 MB/s and 4.7 ms of decoding per second, 0.5% of a core. Protobuf would halve the bytes.
Encoding 600 commands takes 0.3 ms of a fan-out of at least 42 ms. JSON stays.

Brokers without a control replica get only the admission counts, and the per-worker report is sent once a
second instead of four times.
