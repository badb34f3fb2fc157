# How many scores an entry holds

## The problem

On twelve brokers, the commit of scores took 0.8 s at 6,000,000 messages/s, and 1.9 s at 3,000,000/s with Zipf keys. I first blamed the apply thread, which is slower with many keys.
That was wrong: all of the leader's Ratis threads together used 0.39 cores in that run. The limit was arithmetic. A leader has four entries in flight, and each held at most 65,536 scores, so
3,000,000/s needed every commit within 87 ms, and 6,000,000/s within 43 ms.

## Options

| Option | Verdict |
|---|---|
| More entries in flight | Rejected. Small entries would multiply on slow disks, where the bound makes them grow instead. |
| A larger constant | Rejected. With a million keys a score takes 1 µs to apply, and the leader would resign as too slow in every backlog. |
| **What applies in 60 ms, from 65,536 to 240,000 scores** | Chosen. Each replica times its own entries, so a new leader already knows. The upper bound keeps the arrays under G1's size for humongous objects. |

## Result

Twelve 4-core brokers on separate machines, mean milliseconds in the commit stage. The hosts differed between the two series, so the change is not isolated.

| | Before | After |
|---|---|---|
| 6,000,000/s, 80% on one key | 820 | 113, 9, 76 |
| 3,000,000/s, 1,000 Zipf matches | 1,945 | 14 |

## `limit` measured its workers

Both releases stopped near 2,000,000/s in `bin/benchmark limit`, whose scoring was said to be free. At 2,400,000/s no broker thread used over 0.17 cores, while messages waited 1.2 s for a worker:
`paced` runs the lexicon, which takes 3 µs a tweet, on twelve workers. The benchmark now has a scorer that reads only a text's length.

Three alternating runs against 0.4 with that scorer are void, because the host withheld a third to a half of the CPU time, and the replayer's producers fell up to 10 s behind. 0.4 sustained 1,600,000/s in one,
0.5 sustained 2,000,000/s in one, and each failed its first step in the other two.

Ratis's CRC in pure Java is now the largest single item of a broker's profile: 60 of about 300 Java samples at 2,400,000/s. Its stream creates the checksum in a private field, so only shadowing a class could replace it. That was not done.
