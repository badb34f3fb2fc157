# One condition for each worker

## Problem

The controller kept a list for each way in which a worker can be missing, and `ProposalBuilder` had a method for each list. A design review proposed one condition for each worker and one rule: launch the shortfall, then remove the surplus.
It also proposed one settings record in place of the files and copies.

## The rule

`FleetTracker` now derives one `WorkerCondition`, and `ReleasePlanner` decides by it. A worker that has certainly failed is released at once, and one that may be healthy only when the fleet is complete without it.

The rule alone is not enough. A silent worker occupies a slot, so on full agents the shortfall can never be launched, and there is never a surplus. Without the exception that releases as many as the replacements need,
7 of the 9 cases of the tests for silent workers failed, among them all of `SilentWorkerReleaseTest`. So every exception stayed, and the change removed no code.

## The settings

The ceiling, schedule, pin, calibration and tenants already are one record in the control log, `RuntimeSettings`. The remaining copies were kept after reading the code; no alternative was built.

| Copy | Why it stays |
|---|---|
| The files `ceiling` and `tenants` | They are caches. A restarted broker admits traffic before it hears from a controller, and would otherwise use the configuration file's values until then. |
| The retention in each shard | [Deletion must be a function of the shard's log](retried-commands.md), and that copy restores the control log's after `recover`. |
| The calibration as YAML | A typed field is a new stored format, which needs a cluster version, while both released forms of the text must still be read. It would add a third form and remove none. |
