# Cold brokers miss the deadline

Found by the author, in [fault runs](../fault-results-0.2.md): a new cluster's first 20 s stalled for up to 1.9 s, with 94.4% on time. **Open.**

**Cause.** There are two.

1. `LoadRecorder` starts its clock before it has loaded its HTTP client. Its first request left 1.0 to 2.9 s after the first message was due, with all due messages at once.
   That explains most of the reported stall, which begins at time 0.
2. The cluster is slow too. A Python generator, which needs no warm-up, sent traffic to a cluster that had been idle for its first 35 s, and after a pause sent the same again.
   Most of the delay is in saving, so it is the brokers'. Class loading and compilation are the probable reason; no profile was taken.

| Messages/s | Load average | First 20 s: late; largest latency; longest save | Afterwards |
|---|---|---|---|
| 10,000 | 84 to 94 | 0.07%; 2,193 ms; 1,433 ms | None; 110 ms; 83 ms |
| 40,000 | 145 | 26% of those acknowledged; 3,841 ms; 2,814 ms | None; 412 ms; 268 ms |

The 32-core machine was overloaded, which slows a compiler most, so the figures overstate the effect. The first traffic took four to over eight seconds to become fast.

**Why it stays.** Admission cannot refuse the first batches, because nothing has been measured yet. A broker would have to run its write, dispatch and read paths
before it reports ready, without storing anything. That was not built. Sending some traffic before a match avoids the delay.

Four later starts at 50,000/s on six cores, at load averages of about 50, peaked at 1.1, 1.2, 1.4 and 3.7 s. Each delay was mostly in saving, and ended within 10 s.

**Test.** `SlowdownPacerTest.admitsOnlyWhatIsOnTimeWhileANewBrokerIsCold` is expected to fail. It models the slow saves, not the JVM.

**Later.** [The admission window](../admission-window.md) replaced this mechanism. The scenario is now in `SlowdownTest` or `FairRefusalTest`, and passes.
