# Warm tiers and placement on the live cluster

## Tiers

| Question | Options | Choice |
|---|---|---|
| Where an agent learns the tiers | Its own configuration, or each command | Commands. An agent with another file would otherwise freeze a worker that is billed as stopped. |
| How a cloud script learns the tier | `stop` and `start` commands, commands per tier, or the environment | The environment. It adds no setting, and scripts for 0.1 keep working. |
| How tests emulate delays | A map per tier, a switch, or `agent.resume_delay` | Any `resume_delay` above 0 emulates each tier's `resume`, so the local profiles work with tiers. |

Two faults appeared on the way:

- A restarted process that got its directive before it had loaded its scorer never took a task. Directives are now
  dropped until its first status, which makes the agent repeat them.
- A machine whose asynchronous stop was still in progress could accept a directive, become hot, and then hibernate and be
  terminated as silent. It now gets none until it has been silent or a resume call has succeeded.

`bin/benchmark simulator` at scale 0.05 (about 32 `paced` workers), one run each on a shared machine. The tiers are frozen,
hibernated and stopped, at 35%, 10% and 1%. The contract held in every live and simulated run, with no late or refused message.

| Scenario, seed | Resume delays | Other settings | Tiers in use | Live core-seconds | Simulated | Error |
|---|---|---|---|---|---|---|
| `full_scale`, 2001 | 1, 10, 36 s | | The first two | 8,011 | 8,125 | +1.4% |
| `full_scale`, 1001 | 1, 10, 36 s | Last two: suspend 5 s, minimum billing 60 s | Hibernated, judging by the mean price | 9,926 | 9,873 | -0.5% |
| `demo`, 2002 | 1, 5, 15 s | Suspend 0, 2, 5 s; stopped: minimum billing 60 s | All; no resume from stopped | 4,619 | 4,651 | +0.7% |

## Placement

In a live night on 21 agents, about 31 of 45 hot workers were on the machine that died. Launches went to the agent with
the most free slots, which fills a large machine first. After failures everywhere, all went to the agent whose failure was
oldest. And nothing moved a fleet that was launched before the other agents had started.

Launches now go to the machine with the fewest workers, and failures are ranked in steps of 30 s. For late agents:

| Option | Verdict |
|---|---|
| Delay the first launches | Not built. Agents start seconds or minutes apart. |
| Terminate warm workers on the full machine, and let the planner refill | Not built. The reserve falls below the ceiling, or moves 5% a minute. |
| **Launch extras on the empty machines, and let the planner trim** | The reserve never shrinks. It needs room under `max_workers`, and pays for the extras for five minutes. |

The first version refilled an agent at once when it returned from a long silence. Such an agent now waits out the
five-minute failure backoff, so a flapping machine causes no cold starts.

`MachineLossTest` stops an agent and its workers at steady load. With even placement alone, 278 requests were refused
and 7 warm workers were resumed. With the planner's spare capacity, none was refused. An agent that misses one report while
the dispatchers can use none of its hot workers stops counting after 1.5 s instead of 4 s; that gain was not measured live.
