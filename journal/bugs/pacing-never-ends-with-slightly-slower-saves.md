# Pacing never ended while saves stayed slightly slower

Found by an independent tester (a model). It was a regression of an unreleased change.

**How it showed.** Each fsync took 0.7 s for 8 s, and then 0.15 s. At a latency of 0.9 s, 60% of an even load of 3,000/s to a fleet of 4,000/s was refused for the 50 s observed.
With flushes at a tenth of the capacity, 75% of them and half of a quiet match were refused. Without the first 8 s, none of the even load was.

**Cause.** Any refusal extended pacing while the median save was 0.2 s above its baseline, also at a steady latency far within the deadline.

**Fix.** Such a refusal counts only at a raised latency.

**Limits.** A flush that takes the fleet over 0.5 s raises the latency itself, so pacing still lasts as long as both such flushes and the slower saves do.

**Test.** `SlowdownPacerTest.endsPacingAlthoughSavesStaySlowerThanBefore`. `endsPacingAlthoughSavesStaySlowerAndEachFlushRaisesTheLatency` is expected to fail.

**Later.** [The admission window](../admission-window.md) replaced this mechanism. The scenario is now in `SlowdownTest` or `FairRefusalTest`, and passes.
