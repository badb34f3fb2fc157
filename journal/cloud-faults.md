# Failed and wrong cloud calls

## Problem

Release 0.1 read every failure as a verdict on the machine. One empty `list` terminated the fleet, three failed
`resume` or `suspend` calls terminated the instance, and a controller that heard no agent for 30 s released every
worker. Yet a dead machine that was still listed kept counting as capacity.

## Decision

"Stop counting it" and "terminate it" are separate. The agent reports a worker as unavailable after 3 s of silence or of
failing calls, and the controller treats it like a silent agent's worker: a resume at once, a cold start 12 s later.
Termination needs a second observation that singles this machine out: most others respond, another has started since, or
a plausible list omits it.

Seven `paced` workers behind a mock cloud of local processes, one run each on a shared machine. Each row exercises one change.

| Fault | 0.1 | Now |
|---|---|---|
| One of three resumed machines is still stopping for 30 s | All three hot after 31.6 s | Two after 0.6 s, a substitute after 3.6 s |
| `launch` and `resume` fail for 20 s | 5 of 5 warm machines terminated, 18 launches, 39 calls | None terminated, 2 launches, 125 calls; hot 2.5 s after the end |
| A hot machine dies and stays listed | Substitute after 21.3 s, terminated after 31.1 s | 3.3 s and 10.0 s |
| One empty `list` | Fleet terminated | None terminated |
| No hibernation in the first 150 s | No warm pool | 5 warm, none terminated |

The price is more calls in an outage, and more resumes than the load needs: every 3 s substitutes are requested for the
resumes that fail. Omitted resumes also raise the learned failure share, and so the reserve, for a while.

## Batches

Only the last option was built.

| Option | Verdict |
|---|---|
| Retry throttled batches whole (0.1) | Scripts also return 75 for one instance's state, which then blocks the batch. |
| Bisect each failed batch for good | After a long outage every id is alone: 600 calls to recover. |
| Fail the resume, and let the controller return the worker to the pool | A failed call may have started the machine, and a blocking call that is about to succeed would be abandoned. |
| **One retry size per command: halve on a failure, double on consecutive successes** | Isolates one id of 100 in seven rounds, and recovers in as many. |

## Lists

Requiring several omissions in a row only delays the damage of a list with a wrong filter. A responding hot worker
disproves the whole answer instead. A suspended machine cannot respond, so it is resumed as a test, at most once if it
turns out to exist. A list that omits a machine twice while its resume fails too still ends that machine.

## A controller without agents

Workers of silent agents stay in the intent until the fleet is complete without them, and do not count against
`max_workers`. A controller that hears nobody can launch nothing, so it releases nothing. If replaced workers return,
the newest idle ones above the limit are terminated.

## Recreated brokers

The first fix detected a reused epoch in the controller and asked for a higher one. Its unit test passed, and the live
test waited 180 s in vain: the guess that brokers raise their term above the agents' epochs was wrong, as only `recover`
does. The fence now names its cluster and counts as empty for any other. Log positions then repeat, so worker ids
end in 20 bits of the decision's wall-clock time; clouds use instance ids as idempotency tokens. An agent that goes to
another cluster and back has forgotten the first one's fence. A fence from 0.1 is assigned to the first cluster that
commands the agent.

## A lost data directory

Every launch read one settings file that was written at the agent's start. Each launch now writes its own. An agent
that cannot write its fence applied no launch but still attracted them; after 4 s it now counts as silent.
