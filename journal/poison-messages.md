# Messages that cannot be scored

## Problem

Reissue spreads a message that hangs or ends the scorer to one worker after another. The broker must find that message
within the deadline, lose few workers, and never blame a message for a worker that was killed or frozen.

## Options

| Option | Workers lost for one message in 50 |
|---|---|
| Bisect the task (calculated) | About 6 to find it, and 3 for the verdict. |
| One task per message (calculated) | 4, but 50 round trips and credits for every task of every killed worker. |
| **Reissue with an announcement before each message** | 4, measured for both a hang and an exit. |

An exception or an invalid score needs no reissue: the worker rescores each text alone. If the calibration texts fail
too, the worker exits instead of blaming messages. Announcements were first acknowledged; dispatch.md has why that failed.

## Rules, and the case behind each

- At most three workers run or have failed a suspected message. Otherwise a hang takes a worker at every timeout.
- Copies of a suspected text are withheld until the verdict, since a hang takes over a second to confirm.
- A dispatcher's timeout is no failure. The worker's watchdog counts its own 200 ms intervals, so SIGSTOP is no hang.
- A disconnection is retracted when that worker connects again. Otherwise a partition could fail a valid message.
- An exit counts only on the probed message. At first it counted on any copy. Killing workers while they scored
  reissued copies of one popular text then quarantined that text for 6 hours on every broker (reproduced in
  `PoisonMessageTest`). The price is up to two more workers when copies of a fatal text are already in flight.
- A fleet of one or two workers gives the error without quarantine, because its evidence is weaker.
- Only texts that ended a process go to other brokers. A scorer that returns NaN for 1% of texts would otherwise open
  thousands of connections a second.

## The hang timeout

| `scorer_timeout` | Longest latency | Within 2 s | Run (shared machine, `paced`, one each) |
|---|---|---|---|
| 1 s | 2,257 ms | 98.0% of 10 s | 50 workers, 40,000/s |
| **500 ms** | 1,899 ms | 100% of 15 s | 30 workers, 22,000/s |

A false hang costs one worker, and a wrong result needs three on the same text.

## Not solved

Copies that are dispatched before the first is identified each end a worker, and many different fatal texts cost four
workers each. Restarting a worker in place, without a cold start, would bound that damage. It was not built.
