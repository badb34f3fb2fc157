# Consumers that fall behind, and brokers that lack CPU

## Problem

Three [fault runs](fault-testing.md) each had windows in which a consumer fell 6 to 85 s behind, while acknowledgements and the
backlog were normal. Three fixes were built on guesses: a thread per stream, read-ahead, and leaving a slow broker. None removed
the symptom, and the last run could not tell a regression from a noisy host.

Unless stated, figures are from clusters of 12 virtual machines with 4-core brokers and a tunnelled network, at 150,000
messages/s with the `paced` scorer.

## The cause

This time each machine logged, every 2 s, its busiest threads and the kernel's statistics for each large stream (`ss -ti`).

With quiet hosts, the unchanged code (8eb754d) held through a 50 s freeze at 150,000/s and at 250,000/s, so there was no
regression. It missed at 350,000/s. Five clusters at once then reproduced the symptom in one of three 90 s freezes: 19.8% on time,
7.9 s at worst.

| Suspect | During the episode |
|---|---|
| The broker's encoder | 7% to 16% of a core |
| The read path | The socket's send queue was always full, at 2.6 to 4 MB |
| The recorder | 18% to 55% of a core, with an empty receive queue and an open window |
| **The link** | 14 to 41 MB/s for a stream that needs 30, with round trips of up to 61 ms instead of 4 |

The link was slow while the hypervisor took 10% to 25% of the sender's CPU time. With two brokers left, both were affected, so
changing brokers gained nothing. An uncompressed record is 236 bytes, and nothing in the broker can send those faster than the
link carries them. One look at the send queue would have saved all three earlier guesses.

## A slow link

| Option | Result |
|---|---|
| Shorter records | Not built: the fields are the public format. |
| Zstandard always | 63 bytes per record: 463,000 against 126,000 records/s over a link capped at 240 Mbit/s. But it costs the broker 2.5 times the [encoding CPU](output-encoding.md) on links that do not need it. |
| **Zstandard after a consumer's second slow stream** | The first move deals with a slow broker, and the second with a slow link. |
| Tell the operator | Also done: `plan` sized workers and disks, and now the network too. |

One machine, with all HTTP responses capped at 160 Mbit/s by `tc`, and `replay` with default options at 120,000 real tweets/s for
30 s, alternately:

| Client | Late, of 3,296,950 | p99, ms |
|---|---|---|
| Changes brokers only | 2,325,595; 2,332,210; 2,338,036 | 11,263; 11,455; 11,583 |
| Also requests Zstandard (af99d8c) | 0 in four runs | 995; 995; 971; 971 |

The checker's consumers still read without compression. Changing them would have changed the test's workload.

## What starving the brokers showed

Six busy loops on each broker left it about one core. The cluster held that, and collapsed when a broker was then frozen. Two
feedback loops appeared.

- **Retries.** Once acknowledgements took 600 ms, producers retried, and every retry was replicated and logged again. A leader now
  joins a retry to the attempt in flight, or answers it from the applied state. It does so only while the producer's row is recent,
  because a logged retry is what postpones the row's expiry. Answering from the ingress broker's own replica would also save the
  forwarding, but a stalled follower's clock stops, and it could keep a row from ever being refreshed.
- **The controller.** Waiting producers offer less, so it suspended up to 64 of 89 workers at the peak. It now holds the fleet for
  6 s after any delayed acknowledgement. The simulator has no such delays, so its figures are unchanged.

Each version ran once on each of three clusters, in rotation:

| Starved brokers, one frozen for 50 s | Fewest hot workers | Refused for `capacity` | Requests that timed out | On time in the freeze |
|---|---|---|---|---|
| 8eb754d | 28; 58; 86 | 2,714,850; 777,600; 0 | 2,991; 1,117; 157 | 0.4%; 48%; 15% |
| Both loops broken, with the read and dispatch changes below | 85; 88; 87 | 85,950; 81,750; 185,100 | 1,263; 384; 680 | 10%; 12%; 12% |
| Also fewer Raft messages | 87; 88; 88 | 22,500; 0; 32,400 | 800; 74; 1,089 | 13%; 87%; 30% |

The fleet now stays. The gain from coalescing retries is within the noise, since each retry is still received and parsed. No version
holds the contract: two such brokers cannot carry this load.

## Attempts to save broker CPU

The profile is flat, and the kernel and the tunnel use 40% of the CPU. Mean of three clusters, without faults:

| Variant | Cores, all three machines | Context switches/s |
|---|---|---|
| None | 5.72 | 118,000 |
| At most ten commit announcements a second | 5.58 | 110,000 |
| Also an entry interval that follows the commit latency, up to 30 ms | 5.41 | 118,000 |
| Both, and 2 ms between dispatcher cycles | 5.48 | 104,000 |
| Both, and one thread per transport | 5.66 | 99,000 |
| Both, and transparent huge pages | 5.46 | 116,000 |

Every difference is within the spread between clusters. Only the adaptive interval stays: it changes nothing while commits are
fast, and [a longer interval](entry-batching.md) is known to save CPU. The announcement limit (dac3818) also saved only 0.04 and 0.23
of 5.1 cores in two pairs of runs on one shared machine. In a third pair its run had a p99 of 10.6 s, which was not explained. It was removed.

## Reads through another broker

A broker without a current replica reads from the leader, 128 KiB per round trip. With 20 ms added to that, three `curl` runs got 98,000
to 104,000 records/s, less than the hot shard's 130,000. With 1 MiB reads for a stream that waits for them, they got 136,000 to 169,000,
on a cluster whose replicas gave 164,000 to 263,000. This was not the cause of the reproduced episode. It may have been that of an earlier one on
four brokers. Pipelining small reads would need the next offset before the previous read has returned.

## Stalls while the fleet grows

These were blamed on the hosts, but the longest in each of five clusters began as a group of workers resumed. Logging slow tasks showed three causes.

1. A resumed worker's first task is slow, and its reissue went to another resumed worker, because new workers come first.
2. The reissue timeout alone exceeded the 250 ms target.
3. Tasks had up to 527 messages instead of 19 or 94. The rate estimate gave every task at least 2% weight, so one that took almost no
   time multiplied it. Calibration took the fastest round, with the same effect.

| **Simulated**: 30 workers join 50, and do not answer at first | Highest latency |
|---|---|
| Before | 500 ms |
| Reissues prefer established workers | 255 ms |
| Also early reissues while workers are idle | 110 ms |

The first early timeout was 1.25 times the mean turnaround. It caused 267 needless reissues with a 100 ms round trip, so it now uses the
deviation. Before, one of ten runs stalled for 208 ms, and the others for 303 to 550 ms. Fixing causes 1 and 2 alone changed nothing on machines: 224 to 571 ms
in 21 runs. With cause 3 fixed and the task classes loaded at launch, seven runs gave 120, 149, 158, 179, 201, 228 and 357 ms.

Early reissues were first allowed for 3% of the tasks, which looked cheap. But a reissue announces each of its 50 messages. With 630
workers on one contended machine, 1% of the tasks were reissued, which is a quarter more dispatch messages just when CPU was short.
Sending the copy as a plain batch avoids that, but `PoisonMessageTest` showed that a message that hangs the scorer then ends more workers.
So the share is 0.2%, and at most 128 reissues can be saved up.
