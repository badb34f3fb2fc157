# Review of parallel encoding, pauses, hanging tiers and text tests

A model that had written none of it read these changes against the guarantees.

## Found and fixed

**The noise margin hid a complete pause of producers that flush often.** A flush every 100 ms puts two or three flushes into each interval, so every change
is large and the margin was four times the rate. In a simulated burst, a 3 s pause then left 19 of 565 workers hot. The load's hold now caps its margin, and
renews a hold that noise began, which otherwise expired during the pause.

Figures are `BurstTracker`'s load in an 8 s pause, on 81 flush patterns (periods of 0.1 to 3 s) and on 100 seeds of Gaussian noise.

| Hold | Patterns below 85% | Pauses lost at a deviation of 25%; 40% | Mean load at 40% |
|---|---|---|---|
| No margin anywhere | 2 | 1%; 7% | 1.32 |
| Uncapped margin | 25 | 23%; 86% | 1.01 |
| Margin only in the filter | 4 | 14%; 42% | 1.09 |
| Capped at 70% of the rate | 3 or more | 2%; 11% | 1.03 |
| Capped at 70%, renewed | 0 | 2%; 8% | 1.03 |
| Capped at 90%, renewed (kept) | 0 | 0%; 7% | 1.01 |

The cost is a load up to 14% too high when all producers flush together every 600 or 750 ms. A partial pause of such producers is still not held.

**A confirmed topic blocked the other signal.** The [separate text tests](separate-text-tests.md) let no further test fire from 6 s after a confirmed firing, but the test against
the context begins at 12 s, by when it has partly absorbed a warning. A swing of sentiment in 20% of the texts, 7 s or 9 s after a decoy in words, was never confirmed in 3 and 2 of
10 runs. With `keyword_velocity` off, the unreported keyword firing also blocked a simultaneous gradual swing in 3 of 10. Outside a burst, a firing now blocks only its own signal's tests: 0 of 320 runs miss.
The published cost and search figures predate this change. Reference night 2001 still costs under 40% of `static`.

## Found and left

- A test that fires within 5 s of another takes its start, so a real warning just after a decoy can expire up to 5 s early. Found by reading.
- A fixture's match has at most 256 characters, although `limits.max_identifier_size` can allow more. It is refused explicitly.

## Changed tests

- `MemoryLimitsTest` is as strict: it still needs the documented refusal, and no broker may restart. Another limit's refusal does not satisfy it.
- The recorder's conflicting bodies are marked `reported`. That flag skips only the detectors' sample, so they still pass admission and registration, and are checked as before.

## Examined and dismissed

- An encoder's exception ends its claim and wakes the waiting streams, each of which then fails by itself. An evicted or replaced range still wakes them.
- A stream that closes while suspended releases its permits once; later tasks find no writer.
- Cached lines are compared by checksum with the reader's own records, so a recovery cannot serve replaced ones.
- No pool task blocks: disk reads run on another executor, and writes to a socket are queued.
- A cloud that refuses every start does not make a tier hang. Those workers leave the controller's view after 3 s, and their timeout restarts when they return.
- A calibration widens the configured leads, and narrows them only when asked or when no resume can meet the shortest.
