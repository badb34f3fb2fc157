# A repeated sample of a lagging Kafka partition opens a false alert

## How it showed

On a busy machine, `ConnectPluginTest.detectorsSeeDemandAndWarningsThatWaitInKafka` once saw a keyword signal before its warning.

## Cause

While a partition's fetch was late, the sink sent its previous 50 texts again every 100 ms, and the detectors counted each copy as new evidence.
On a real cluster, steady random texts gave a keyword level of 0.14 with fresh samples, 0.31 with each sent three times, and 1.5 with each sent ten times. A level of 1 opens an alert.
The failed test run did not record its fetches, so this is its likely cause, and not a proven one.

The test failed again after that was fixed, and there was a second source of copies. Each sample was the partition's last 50 records, however few were new.
So a lagging partition below 500 messages/s, or one whose producer had stalled or stopped, repeated its texts every 100 ms.
These figures come from the real sampler and detectors, fed with the test's texts on four partitions for 12 s:

| New records in each partition | Runs with a false signal | Runs in which it fires at 12 s, when the test looks |
|---|---|---|
| 100 a second | 50 of 100 | 17 of 100 |
| 2,500 a second, with a stall of 1.5 s | 94 of 100 | 24 of 100 |
| 2,500 a second, so without copies | 23 of 1,000 | 4 of 1,000 |

The test's pool of 5,000 texts is no cause: a pool of 500,000 gave no fewer signals.

## Fix

`LagSampler` returns each sample once, with the demand that has accumulated since the last. It also counts the leading records that the detectors already know,
and `POST /v1/demand?repeated=` uses those only to divide the demand among the matches. Sending only the new records would not do,
because a partition without any still has a backlog, whose demand needs a match.

## What remains

The last row is the detector's own rate of false signals for a match that is seconds old and has 2,000 equally frequent words.
With Zipf's distribution of words it is 3 of 1,000, and 0 at 12 s. A test with such texts would also miss most copies (5 of 100 runs in the first row), so the test keeps its equally frequent words.
The margin in `TopicModel` counts only the words that the baseline has once. Adding the Good-Turing variance of those that it has twice gave 12 and 1 of 1,000.
That change is not made, because its cost in sensitivity has not been measured, and because it would only make the test's failure rarer.

The test's texts now have two words instead of six. In a second model of the test, with the real sampler and detectors, those never fired by chance in 15,000 runs of 12 s.
They still show the copies of a stall of 1.5 s: in 60 of 100 runs, against 46 with six words. They miss those of a slow partition (0 against 6), which `LagSamplerTest` covers.
`NewMatchSignalTest` keeps the texts of six words, with fixed seeds: the warning fires, and the signals by chance are an expected failure.

## Test

`LagSamplerTest.lateFetchRepeatsNoSampleAndLosesNoDemand`, `LagSamplerTest.marksRecordsThatTheDetectorsAlreadyKnow` and
`IngressRoutesTest.demandCountsRepeatedLinesWithoutSamplingTheirTexts`.
