# A night of the large target, on separate machines

## The questions

The shipped scorer needs about 500 cores at 3,000,000 messages/s, and twelve brokers and the replayer need another 80. One machine can only rehearse that at a hundredth of the load.

1. Does a night of the large target hold the contract with the real scorer, TLS, a self-scaling fleet and a fault in every burst? Is its audit clean, and does its bill match the simulator's?
2. When the zone of the shard's leader is lost at the peak, does the output resume within 2 s, and does a self-scaling fleet hold the contract again within 30 s?
3. Does 3,000,000/s hold while one broker's disk is slow, and through partitions now that starved leaders hand over?
4. The first night collapsed in TLS handshakes. With BoringSSL, do the brokers carry its largest burst through a leader's failure? Eight machines of `paced` workers suffice for that.
5. Four cores did not suffice for that burst. Does a whole night hold on brokers of the six cores that `plan` recommends?

## Method

The trace is `held-out-night --seed 7101` over real tweets, with its quiet stretches cut and its weights multiplied by 4.8, plus 40% of the lines of `large-night`'s 997 small matches. Above 90,000/s, a match's messages are random real tweets.
The 50 tenants have ceilings, but all clients used the operator's token. `max_burst_ratio` was 45, `zone_cover` `none`, and the retention 4 minutes. The opening fleet was pinned until the first second.
The followers were a Python script that reconnects without `from_ms`, so each reconnection is a backfill. I rehearsed the first 215 s at a hundredth of the load on one machine, which held and showed none of the problems below.

## The first night: 4-core brokers, stopped after 9 minutes

It ran at 20812f2b, on 624 worker cores. It has no audit.

| Time | What happened |
|---|---|
| 0 to 10 s | 476,000 messages were late on the new JVMs. |
| 161 s, 1,340,000/s | A lane's leader was killed, and 830,000 were late. |
| 270 s, 2,660,000/s | The shard's leader was killed. 16 million were late, and more were refused, for 30 s. Brokers lost at most 5% to their hosts, and the new leader was 12% idle. |
| 347 s, 330,000/s | I attached a profiler to three brokers, two of them the shard's. That became a stall of 20 s, and under a quarter of the followers stayed connected afterwards. |
| 460 s, 2,940,000/s | 26 million were late, the first ones before the leader was frozen. |

The profile showed [TLS handshakes](tls-handshakes.md). Two smaller items were also fixed, without timing either alone: a series read copied the name of each of 1,000 matches, and every pending long poll looked its leader up every few milliseconds (0.1 cores).

My guess that BoringSSL would save the large burst was wrong. On 560 `paced` workers, with no fault, 24% and 28% of an 85 s cut around it were late or refused. The leader's JVM used 2.1 to 2.4 cores, and the tunnel another one.
No stage dominated: save, queue, score and commit each grew to between 0.3 and 1.2 s. In the second run a follower lost 53% to its host, and a sending machine was nearly saturated. The leader also answers every series poll, which followers could do.
That run's audit reports 216 reordered blocks, because I wiped the cluster ten seconds before the replay's second read.

## The second night: 6-core brokers

It ran with those three changes, but without the later ones of this release. [The benchmarks](../docs/benchmarks.md#a-large-night) have each burst. **Seven of eleven bursts had no late message, and the night missed:** 36,836 of 41,000 windows held.

- **The hosts were worse.** Brokers 0 to 11 lost 8, 19, 17, 7, 6, 21, 19, 8, 14, 28, 18 and 14% of their CPU, the load machines 9% to 16%, and the 86 worker machines 0% to 18%. So the two nights do not isolate the cores or BoringSSL.
- **The fleet was too small at first.** Workers scored 4,400 to 4,900/s, against 6,400 in the first night, and the readiness said `ceiling_unreachable`. I added 144 slots at 380 s.
- **Two faults came 35 s after their peaks,** because I scheduled them late. The steepest burst missed without one, with 593 hot workers at about 4,900/s.
- **A slow disk was not the cause of its miss.** The leader gave up the shard within a second. Twelve seconds later its successor was denied half of its CPU, the hand-over failed, and the output paused for up to 6.8 s.
- **From that stall on, followers' streams kept ending,** about 500 a second, until the end of the night. I suspect that their backfills timed out and so caused new ones, but did not diagnose it. That load may have contributed to the steepest burst's miss.
- **The audit reported 6,710 errors of key state,** the first at 610 s. A key that is idle for 10 minutes expires, and the audit did not know that. The trace has 6,723 pauses of a key of over 605 s, and the three errors that the audit printed were restarts at 1. I could not check each one. The audit now accepts such a restart.

| Core-seconds | Hot | Starting | Warm | Brokers | Total |
|---|---|---|---|---|---|
| Live | 1,035,223 | 73,979 | 9,212 | 129,384 | 1,247,799 |
| Simulated, 6,000/s for each worker | 697,594 | 68,183 | 20,915 | 129,384 | 916,076 |
| Simulated, 4,700/s | 890,196 | 87,235 | 26,862 | 129,384 | 1,133,676 |

The simulator holds this night, because its brokers have no CPU limit. With 1,000 matches and a burst every three minutes, an alert was almost always open, so most of the fleet stayed hot.

## Zones and slow disks

These ran on twelve 4-core brokers with BoringSSL, three matches, and `paced` workers of 7,800/s. Each is one run, with a clean audit. The slots left almost no room for launches.

- The leader's zone was killed at the peak of `steepest-burst`. At 3,000,000/s the output paused for 549 ms, and the last refusal came after 11 s. At 600,000/s those were 206 ms and 12 s. Both targets are met.
- A constant 3,000,000/s on 450 workers missed all three minutes. The worst of it, 13 million late and 9 million refused, came before any fault, and is undiagnosed. One broker lost 23% to its host.
  Ten disk operations a second cost 1.8 million messages on the shard's leader, and 0.5 million on a lane's. Cutting off a worker machine cost 1.7 million. Partitions of brokers were not repeated.

## Answers

1. No. The audit found no loss, and the bill is within 10% only if the simulator gets the true worker rate.
2. Yes, in one run at each load.
3. Not shown: that load missed even without a fault.
4. No. They miss it even without a fault.
5. No. Bursts of up to 2,070,000/s held, except for one with a slow disk and a starved successor, and the three of over 2,600,000/s did not. Whether dedicated cores would hold them is open.
