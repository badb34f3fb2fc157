# Pacing never ends if each flush takes the fleet over 0.5 s

Found by an independent tester (a model).

## How it showed

After 10 s of slow fsyncs, six producers flushed 800 messages each every 5 s to a fleet of 4,000/s. Half of the flushes, and a quiet match, were still
refused 50 s later.

## Cause

By reading: the flush itself raises the scoring latency, and any refusal at a raised latency extends pacing.

## Fix

None yet. Untried: counting only the latency that the backlog does not explain, or only a raise that lasts 3 s.

## Test

`SlowdownPacerTest.endsPacingAlthoughEachFlushRaisesTheLatency` is expected to fail.
