# `/v1/history` has two samples in one second after a controller's failover

Found by an independent tester (a model). Still open, without a test.

A deposed controller records samples until it learns of its successor. Eight of ten pauses gave a second sample in one second. If both have the same
millisecond, the later one replaces a sample that was already served. `HistoryRoutes.collectSamples` should keep the first sample of each second.
