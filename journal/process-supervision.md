# Process supervision

## Problem

Java cannot send SIGSTOP or SIGCONT. One command may resume 560 workers. A suspended worker cannot notice that its
agent got SIGKILL.

## Options

Only the last was built at first; `setpriv` was [added later](#two-gaps-of-the-shell).

| Option | Consequence |
|---|---|
| One `kill` process per signal | 560 process starts at the onset of a burst. |
| JNI or JNA | Native code to ship, and no help after SIGKILL. |
| `setpriv --pdeathsig` | Enforced by the kernel, but Linux only, and tied to the launching thread. |
| End of file on the worker's input | Used, but only a running worker sees it. |
| **One shell that reads signal requests, and kills all workers at end of file** | Portable, and one write for a batch. It fails if it gets SIGKILL together with the agent. |

The agent answered a command that resumed 44 workers in 27 ms, and one for 630 in 90 ms, including the fsync of the
fence (shared machine, single runs). worker-footprint.md has the time until all were hot.

## Two gaps of the shell

1. After SIGKILL of the agent and its shell, a suspended worker remained. The new case in `AgentProcessTest` timed out
   after 120 s.
2. After `headstart local &` and `exit` in an interactive bash, both warm workers exited with code 129 and were replaced by
   cold starts. With `nohup` they were continued, and ran while the agent counted them as warm. The exit orphans the job's
   process group, and the kernel sends SIGHUP and SIGCONT to an orphaned group with a stopped member. The guess that the
   brokers would die too was wrong on the test machine, where only stopped members were signalled, also with `sleep`
   processes. POSIX specifies all members, so other kernels can end the whole cluster.

| Option | Result |
|---|---|
| Kill recorded pids when the agent restarts | Not built: it does nothing for an agent that never restarts, or for gap 2. |
| Ignore SIGHUP | The `nohup` case above, and closing a terminal would no longer stop a foreground cluster. |
| The worker calls `prctl` and `setpgid` through JNA | One JNA call in an empty JVM cost 7 MiB of anonymous memory and 0.25 CPU s (two runs). A whole `paced` worker costs 37 MiB and 0.8 s. |
| `setsid` for each worker | With `sched_autogroup_enabled`, each session is a scheduling group. On one core, eight busy processes in one session got 7% of the time against eight with their own sessions, and 51% against eight with their own process groups. In local mode the brokers would be that one session. |
| **`setpriv --pdeathsig KILL perl -e 'setpgrp; exec @ARGV'`** | 9 ms for each launch and no memory, because both replace themselves with the JVM. |

- The parent-death signal follows the launching thread, so the launch pool's threads last until the agent closes.
- An agent that dies before `setpriv` has run leaves a running worker, which sees the end of its input.
- Perl is there because Debian 12 has no `setpgid` program, and a shell cannot change its own process group.
- The shell still kills the workers, for machines that lack these programs.

## Other decisions

- A warm worker keeps its connections, so a resume costs one message per broker instead of 1,680 TLS handshakes for
  560 workers. The agent's heartbeats keep the machine's network path active meanwhile.
- Directives carry a sequence number and are repeated until a status confirms them. The same state machine therefore
  works over a pipe and over a lossy relay.
- Workers on other machines reach their agent through the brokers. A listening agent would need a server certificate
  and an open port.
- The state machine polls the provisioner's futures, so it has no thread and runs unchanged in a seeded simulation.
- A cloud's list can lag behind a launch, so an instance counts as missing only after it was listed once. A termination
  during a running launch is issued at once and again when the launch ends.
