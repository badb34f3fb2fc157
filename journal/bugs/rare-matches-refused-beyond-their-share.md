# Rare or new matches are refused beyond their tenth of the ceiling

Found by an independent tester (a model).

**How it showed.** While parallel backfills kept the ceiling's bucket more than one allowance in debt, matches that send rarely got `ceiling`.

**Cause.** A match that is younger than 10 s cannot be told from a backfill, so all such matches share a tenth of the ceiling.
A batch is admitted while that share has any token, so one big batch can use up a broker's part for seconds.

**Fix.** None. A larger share, or a bound on the debit, would let backfills of short matches exceed the ceiling or displace steady matches.

**Test.** `AdmissionGateTest.sparesRareMatchesBeyondATenthOfTheCeiling` and `CeilingLimiterTest.sparesASmallRareMatchAfterABigBatchOfANewMatch` are expected to fail.

**Later.** [The admission window](../admission-window.md) replaced this mechanism. The scenario is now in `SlowdownTest` or `FairRefusalTest`, and passes.
