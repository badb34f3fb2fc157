# A blocked write must not stop a control thread

## Problem

Writes that fail were handled; writes that never return were not. With a hung history file, an agent stopped its cycle and left
workers unassigned past the two-minute rule. With a full log pipe, the controller blocked in a log call and kept its role.

## Options

| Option | Verdict |
|---|---|
| Logback's `AsyncAppender` with `neverBlock` | Covers neither `System.err` nor the agent's files, and loses the last lines of a process that exits, which are the useful ones. |
| A watchdog that ends the process | Turns a stalled log shipper into a cluster-wide restart. |
| **Write on another thread, and wait for it up to a timeout** | Built as `WriterThread`. Output stays synchronous while the destination works. After one timeout callers stop waiting until the queue has emptied. |

| Destination | Timeout | While it is blocked |
|---|---|---|
| Standard error of a broker or agent | 20 ms | 4,096 writes are queued. Later ones are dropped, and their size is logged afterwards. |
| The agent's history | 1 s | 1,024 flushes are queued, and later ones dropped. |
| The agent's fence | 5 s | Commands are rejected. A write that lands late only raises the stored fence, as a crash after the write would. |

A worker's settings file was written under the monitor that `kill` needs, so a hung disk could also block the agent there. It is now
written before the monitor is taken. Messages of the JVM itself, and the log of a remote `headstart worker`, can still block.
