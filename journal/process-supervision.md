# Process supervision

## Problem

Java cannot send SIGSTOP or SIGCONT. One command may resume 560 workers. A suspended worker cannot notice that its
agent got SIGKILL.

## Options

Only the last was built.

| Option | Consequence |
|---|---|
| One `kill` process per signal | 560 process starts at the onset of a burst. |
| JNI or JNA | Native code to ship, and no help after SIGKILL. |
| `setpriv --pdeathsig` | Enforced by the kernel, but Linux only, and tied to the launching thread. |
| End of file on the worker's input | Used, but only a running worker sees it. |
| **One shell that reads signal requests, and kills all workers at end of file** | Portable, and one write for a batch. It fails if it gets SIGKILL together with the agent. |

The agent answered a command that resumed 44 workers in 27 ms, and one for 630 in 90 ms, including the fsync of the
fence (shared machine, single runs). worker-footprint.md has the time until all were hot.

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
