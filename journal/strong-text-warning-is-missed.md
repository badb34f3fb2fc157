# Two strong text warnings were missed, and false alerts have risen

Found by an independent tester (a model).

## How it showed

The tester wrote a generator of one-hour nights with warnings only in drifting text. The new detectors held 30 of its first 30 nights at 61% of
`static`, where 0.3 held 22 at 46%. Of 18 more nights with failovers they held 16: warnings in 22% and 23% of the texts raised no lasting alert, and
89% and 96% were on time. Release 0.3 holds those two, and so does `noise_margin: 0`.

Three drifting matches without a burst kept over 300 workers running for 91% to 97% of the time: 77% to 83% of `static`, against 66% to 73% in 0.3.

## Cause

The misses depend on the sampled texts, and their cause is not isolated. The false alerts are the price of firing on less evidence.

## Fix

None yet. The change stays, because it misses far fewer warnings in all.

## Test

None yet. The same tester asked why `TextSignalsTest.ignoresRepostsLinksAndMentions` now keeps five words in its ordinary texts: they went from five
to six when the reposts began, which is a real rise of every word, and now fires.
