# A repeated sample of a lagging Kafka partition opens a false alert

## How it showed

On a busy machine, `ConnectPluginTest.detectorsSeeDemandAndWarningsThatWaitInKafka` once saw a keyword signal before its warning.

## Cause

While a partition's fetch was late, the sink sent its previous 50 texts again every 100 ms, and the detectors counted each copy as new evidence.
On a real cluster, steady random texts gave a keyword level of 0.14 with fresh samples, 0.31 with each sent three times, and 1.5 with each sent ten times. A level of 1 opens an alert.
The failed test run did not record its fetches, so this is its likely cause, and not a proven one.

## Fix

`LagSampler` returns each sample once, with the demand that has accumulated since the last.

## Test

`LagSamplerTest.lateFetchRepeatsNoSampleAndLosesNoDemand`.
