# The cost of idle brokers

## The problem

Twelve idle brokers used 3.5 cores, because each polls every other ten times a second, with the topology as JSON in both directions. The target is 1.5, with a lane on each, and without slower failure detection.

## Options

| Option | Verdict |
|---|---|
| Poll through the controller | Not built. The rejoin guard and the evidence on old disks need first-hand answers, and the controller's failure would blind every broker. |
| A longer interval for all | Rejected. Admission follows the shard leader's statistics, and each step of a move or a rejoin waits for a poll. |
| **Every third tick between two steady brokers, in clusters of more than three** | Chosen. A peer is unreachable 1 s after its last answered poll was sent, so a failure shows after 0.7 to 1 s instead of 0.9 to 1 s. The cost is that a steady peer may be silent for only 0.7 s. |
| **Keep the encoding of the latest topology** | Chosen. Equal bytes need no parsing. |
| Plan moves once a second | Reverted. `CoreSimulationTest` then completed 193 moves where it requires over 240. |
| **Search for a better host only if the counts allow one** | Chosen. With twelve lanes, that search was 19% of the Java samples. It changes no plan. |

## Results

`bin/benchmark idle`, cores by thread group from `/proc` over 10 s, about a minute after the start. One run each, on **one machine at a load average of 66 to 164**.

| Twelve brokers | All | Compiler | Transport | Cluster and its sampler | Ratis and lanes | Others |
|---|---|---|---|---|---|---|
| Before, no lanes | 2.60 | 0.63 | 0.79 | 0.75 | 0.11 | 0.32 |
| Fewer polls and the kept encoding, no lanes | 2.09 | 0.57 | 0.50 | 0.46 | 0.12 | 0.44 |
| The same with twelve lanes | 3.29 | 0.71 | 0.57 | 1.03 | 0.50 | 0.48 |

The two changes were not measured apart, and the cheaper search came after these runs. The second row includes 0.11 cores of a new admission timer. The compiler stays busy for minutes,
because code that runs ten times a second reaches its thresholds slowly. Without it, the rows are 2.0, 1.5 and 2.6, so **the target is missed with lanes.**

What remains is wake-ups: 16,000 a second with lanes. Each group's heartbeat crosses four threads every 50 ms, and one heartbeat for all groups of a pair of brokers would remove most of that.
The clock poll, the port probe and the load report are three more calls between each pair, four times a second.
