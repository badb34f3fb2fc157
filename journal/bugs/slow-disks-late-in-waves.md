# Messages were late in waves while disks stayed slow

Found by an independent tester (a model).

**How it showed.** With fsync limited to about 100 kB/s and 3,000 messages/s offered, 34% of the messages scored 15 to 75 s into the slowdown were late.

**Cause.** The pacer's minimum limit is 100 ms of the fleet's work, which took these disks 2 s. One interval within the deadline restored it.

**Fix.** While saves are slow, the minimum grows from 0 over the 50 s after a late interval. In one run 5% were late, and about 15% fewer messages were admitted.

**Limits.** The minimum still reaches what the disks cannot save in time, so a short late wave recurs, in that run after 50 s.

**Test.** `SlowdownPacerTest.staysOnTimeWhileSavesAreFarSlowerThanTheFleet`. `isAlwaysOnTimeWhileSavesAreFarSlowerThanTheFleet` is expected to fail.

**Later.** [The admission window](../admission-window.md) replaced this mechanism. The scenario is now in `SlowdownTest` or `FairRefusalTest`, and passes.
