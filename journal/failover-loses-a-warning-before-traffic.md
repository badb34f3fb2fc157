# A failover lost a goal that preceded its match's traffic

Found by an independent tester (a model).

## How it showed

Another match was live, and the goal's match had no `kickoff`. Its first messages opened no alert if the controller had changed in between.

## Cause

Such a warning is muted until its match has traffic, and only active warnings are saved.

## Fix

A new controller replays the recent events of each match that has no saved warning, muted until that match has traffic. No format changes.

## Test

`AlertTest.successorKeepsAGoalThatPrecedesTheTrafficOfItsMatch`.
