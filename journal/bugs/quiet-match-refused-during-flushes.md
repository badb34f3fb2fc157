# A quiet match was refused while another's flush was admitted

Found by an independent tester (a model).

**How it showed.** Without any fault, a match of 60 messages/s got `capacity` up to six times in 10 s, while every flush of 4,800 messages to a fleet of 4,000/s was admitted.

**Cause.** The match with the highest recent rate is never spared. Between two flushes that is the quiet one, and the allocation changes only with the next report, up to 250 ms after the flush.

**Fix.** While the limited matches together are below a tenth of the capacity, small batches may use the end of the queue, as spared ones do.

**Cost and limits.** A burst of small batches from below that tenth gets 3% more queue until the next report. A steady match above the tenth can still be refused for 250 ms after a flush.
Sparing it too would remove the priority of quieter matches whenever the measured capacity is too high.

**Test.** `AdmissionGateTest.sparesAQuietMatchWhileAnothersFlushFillsTheQueue`. `sparesASteadyMatchAboveATenthOfTheCapacityWhileAnothersFlushFillsTheQueue` is expected to fail.

**Later.** [The admission window](../admission-window.md) replaced this mechanism. The scenario is now in `SlowdownTest` or `FairRefusalTest`, and passes.
