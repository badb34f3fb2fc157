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

## Outages (supersedes the exit on a timeout, the exit on calibration texts, the small-fleet rule and the 6 hours)

A 3 s outage of a model server broke the rules above. If every call threw, every worker exited. If half of the calls threw, a good text
failed on three workers with probability 1/8, and "GOAL!" was quarantined for six hours without a log line. Three workers are no
evidence when they share a dependency.

| Option | Verdict |
|---|---|
| Only an exception type for temporary failures | Built, but existing scorers do not throw it, and a hang throws nothing. |
| The broker waits some seconds before a verdict | Not built: output is ordered, so each bad text would make its shard late. |
| One control call after each failure | Not built: with half of the calls failing, a quarter of the good texts look guilty. |
| Alternate the text and a control | Not built: a balancer over one live and one dead server always blames the text. |
| Calibration texts as controls, unchanged | Not built: a cache in front of the server answers them during an outage. They now get a random word. |
| **Six calls with the text and six controls, in random order, three times** | A false trial has probability at most 1/924 for any pattern that does not depend on the text, and a false verdict 1.3e-9 (calculated). |

A verdict costs about 50 calls instead of 6. A scorer that returns NaN for a fifth of all texts would lose most of its rate, so trials
shrink to one round while many in a row are consistent. Such a scorer is less protected in the first trial of an outage.

For hangs, interrupting the thread would close an old scorer's channels, and a second instance would double the worker's memory. So the
worker waits, and repeats its hello with the scorer's state. A timeout counts against a text only after six controls have returned in time,
except the first of its three. `DRAIN` was no use for this state: the controller replaces a hot worker that no dispatcher lists.

The exit had one use: it reopened a connection that a scorer opens only in `create`. The worker now recreates the scorer instead.

Live, six workers, one run each of a 3 s outage (half of the calls throw; all throw; all hang): 0 errors in 3,370, 3,500 and 3,350 messages.

The price: a text that hangs at least half of the fleet looks like an outage, and holds those workers for 30 s instead of up to 5 s.
An outage of a dependency that only some texts need still gives those texts errors, unless the scorer reports it as temporary.

## Calls that hang or crash at random

A model server that stalled on a quarter of its calls, whatever the text, got "GOAL!" quarantined. The six control calls before a probe
were meant to prevent that, but they only select the probes: once they have passed, the text hangs with the same probability p as
before. So three hangs in a row had probability 1.6%, and each hang in a reissued task began another series.

| Option | Verdict |
|---|---|
| More control calls | Makes a verdict slower, and leaves its error at p^3. |
| Count only calls that never return | A verdict takes 30 s, which makes the shard late, and random crashes remain. |
| Always require 15 failures | Every fatal text would cost 16 workers on a healthy fleet. |
| **Require as many failures as the observed rate cannot explain** | Built: the smallest k with p^k below 1e-9, from 3 to 30. A healthy fleet pays nothing. |

The rate is a moving average over about 100 task results. Its failures are those that cannot be a text's fault: deferred results,
probes that fail before they announce their message, and the failures of suspects that were then scored. It also decays over a
minute, so a real fatal text gets its verdict when nothing else runs. The first suspect after a healthy period still needs only three
failures if its twelve control calls all pass: at most 6e-4, at p = 0.2 (calculated).
