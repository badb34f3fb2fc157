# A starting broker with a wrong clock gives incomplete series and history

Found by an independent tester (a model). Still open, without a test.

Just after a start with a clock that was an hour off, a series with `follow=false` ended as complete without its rows, and `/v1/history` had no samples.
`MatchRoutes.getSeries` and `HistoryRoutes.getRecentSamples` take the time before `ClusterClock` has confirmed it. They should answer 503 until then.
