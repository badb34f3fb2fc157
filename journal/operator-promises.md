# Checking the promises to operators

## Problem

The fault checker covers the five promises of docs/guarantees.md. The pages on workers, operations, security, deployment,
monitoring, clients and the HTTP limits make others, mostly tested without load or faults.

## Method

One shared machine, with all processes on four cores. Real brokers and agents, `paced` workers, and throwaway Python clients.
Producers sent up to 500 messages/s in the secured run, retried by the documented rules, and recorded every answer. At the
end, each broker's whole output was compared with the acknowledged messages. Prometheus 2.42 scraped the secured cluster and
evaluated the example rules. Figures are from single runs, except that the secured scenario ran before and after the fixes.

## Promises

| Promise | Check | Result |
|---|---|---|
| Ceiling, retention, schedule and pin survive | SIGKILL, SIGSTOP and SIGTERM of the controller; two brokers killed; every node killed | Held, except defect 4 |
| A pin ends on time | A 20 s pin, and the controller killed | The pool shrank after 20.4 s |
| A ceiling applies within a second | Five brokers | In every status after 0.2 s |
| Settings get 503 after 5 s without a majority | Two of three brokers killed | 5.0 s |
| A secured cluster survives faults | The faults of the first row, an agent killed, one frozen for 35 s, and both killed | 42,300 and 48,775 acknowledged; none lost, repeated or reordered; the brokers agreed |
| 401 without a token, 403 with another role's | An admin route, after each of those faults | Held |
| Nodes start in any order | Agents first | Held |
| An agent that returns after 30 s ends its released workers | The 35 s freeze | Live processes equalled the status |
| An agent that cannot write its fence rejects commands | A directory at the temporary file's path | Workers kept their states; it obeyed 3 s after the repair |
| `record` continues through failures | One recording over each secured run, with over 38 s of no majority | Exactly the acknowledged count, and 5 of 5 events |
| Metrics, alerts, warnings and logs show the fault | The secured run | The broker, controller, refusal and stall rules fired. Defects 3 and 5 |
| The command provisioner leaks no instance | The agent killed during `resume`, `terminate`, `launch` and `suspend`, each call finishing 6 s after its restart; 15 s of throttling; SIGTERM | Instances equalled the status at most 13 s after each call finished; none remained after SIGTERM |
| A machine that never boots is terminated | Default timeout, under load | After 115.0 s, and replaced |
| Remote workers exit without their agent | SIGKILL | After 116 s |
| Workers die with their agent, and only then | The agent killed with its shell child; the launching shell exits | Defects 1 and 2 |
| Default limits on bodies, lines, identifiers and field names | At the limit, and one byte above | Held. The CR of a CRLF counts towards the line size. |
| Request line, headers, connections and both timeouts | Default values; 4,200 connections | Held: 4,096 served, 408 after 30.0 s, closed after 120.1 s |
| A client that stops reading harms nobody else | See below | Defects 6 and 7 |

Not checked: the units under systemd, changing credentials, partitions and clock steps on a secured cluster, a schedule's
effect at kickoff, the dashboard, and the Java client's failover times.

## Defects

| | Observation | Fix | Test |
|---|---|---|---|
| 1 | Suspended workers outlived an agent that was killed with its shell. | A parent-death signal (process-supervision.md) | `AgentProcessTest` |
| 2 | Warm workers died, or ran, when the shell behind `&` or `nohup` exited. | A process group for each worker (the same entry) | `ExecWrapperTest` |
| 3 | 38 s after two of three brokers were killed, the last one exported 241 scored messages/s and warned that "scoring continues". The rules take `max`, so one such broker would also hide a stall elsewhere. | Gauges are NaN without a controller. A shard without a leader has a warning, a gauge and a rule. | `LostMajorityTest` |
| 4 | A restarted broker used the file's ceiling until a controller's update. With five brokers, a shard can accept messages without a controller. | Each broker stores the override. In that state it then admitted 2,400 messages in 10 s at a ceiling of 200/s, which includes the 2 s allowance. | `LostMajorityTest`, `CeilingOverrideTest` |
| 5 | A second unreachable broker was not logged, because warnings were compared without their digits. | Only the ceiling warning ignores its numbers. | `StatusWarningsTest` |
| 6 | 63 clients that did not read a 15 MB match summary (200,000 players) took all direct memory until they disconnected. Connections to other brokers failed with `OutOfMemoryError`. | Complete responses above 64 KiB share a budget and have a timeout. With 76 such clients, direct memory stayed at 217 MiB. | `UnreadResponseTest` |
| 7 | 256 gzip streams that caught up together starved the broker, until it reached no other broker and aborted 113 streams. | Time slices (output-encoding.md) | `StreamExecutorTest` |

For defect 4, the local control replica was no solution, because a broker need not have one. For defect 6, sharing the
budget of request bodies would have let stalled readers cause the refusal of batches. The price is that they can make other
large responses, such as the dashboard's first history request, get 503 for up to `limits.idle_timeout`.

## 256 stalled consumers

The guess was that these exhaust the memory. They do not; the unbounded path was the complete responses of defect 6.

The log held 30 batches of 8 MiB with 64 KiB lines: random Base64, and control characters that JSON escapes. Consumers started
at random offsets and read nothing. The broker had its default 2,560 MiB of heap and 1,024 MiB of direct memory. Figures are MiB,
the largest over the encodings, with the heap measured after a full collection.

| Brokers, shards | Encodings | Heap, idle | Heap | Direct | Peak resident |
|---|---|---|---|---|---|
| 3, 3 | none, gzip, zstd | 594 | 667 | 541 | 2,083 |
| 3, 3, TLS | the same | 573 | 604 | 455 | 1,903 |
| 3, 16, TLS, 32 reported processors | the same | 697 | 854 | 654 | 2,530 |
| 5, 8, of which 3 are read from other brokers | the same | 365 | 677 | 496 | 2,415 |
| The same, with shared 1 MiB reads and time slices | gzip, zstd | | 661 | 492 | 2,888 |

A stalled stream costs 1 to 1.8 MiB of direct memory, so about 500 could exhaust it. Raising `limits.max_consumers` or the
connection's 1 MiB buffer requires more direct memory.

## Under systemd

Checked afterwards, at eb9d363: the commands of [deployment.md](../docs/deployment.md) installed the archive on four virtual machines, with TLS and the real
model. Each ran systemd as the first process of a PID namespace. While `produce` sent 900 messages, one broker got SIGKILL, a second
`systemctl restart`, and the agent SIGKILL. systemd restarted each, and `consume` returned the 900 once and in order. `systemctl stop` left no
worker. A reboot was not tried.
