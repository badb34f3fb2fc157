# A resident heap for brokers

## Problem

At 600,000 messages/s, latency rose by about a second at the end of the ramp, and by 0.7 s when a broker first led the hot shard. No collection
pause was long, so the collector had been ruled out. But the collection logs showed the heap growing in exactly those seconds: from 780 to
2,100 MB on the leader, and by 700 MB on its successor. System CPU time went from 22% to 39%.

G1 shrinks an idle broker's heap to under 100 MB. Each page that it adds later faults in the thread that first allocates there. On these virtual machines, whose
hosts back memory on demand, first use cost 3 to 5 s per GB.

## Options

The setup is that of [catch-up.md](catch-up.md), with a 10 s ramp and a leadership move 7 s after it.

| Heap | Hosts | Late, of 76.4 million | p99, ms | Highest system CPU of a leader | Longest pause |
|---|---|---|---|---|---|
| Growing | Contention | 5,267,879; 3,634,593 (bfc0b96) | 2,543; 2,383 | 33%; 22% | 106; 105 ms |
| **Resident** | Contention | 0; 12,302; 20,000 | 1,375; 1,711; 1,351 | 18% in the first run | Under 60 ms in the first run |
| Growing | Quiet | 0; 0 (bfc0b96) | 1,183; 923 | | |
| **Resident** | Quiet | 0 | 935 | | |

The comparison flatters the resident heap: its runs came later on the same machines, whose hosts had by then backed more memory, and two of them also forwarded
on four connections. On quiet hosts it gained nothing measurable.

It costs 2.5 GiB from the start, which the deployment page already required, and about 1.5 s of start-up. `-Xms2560m` would stop the JVM from starting under an
operator's smaller `-Xmx`; a percentage is capped by it. Local mode keeps a growing heap, because three resident heaps would need 7.5 GiB of a laptop.
