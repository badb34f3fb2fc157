# Fencing

## Problem

A frozen controller wakes up believing that it leads. Commands can be lost or repeated when connections
break, and an append that times out may still commit. None of these may launch a worker twice, leak one or
undo a successor's decision.

## Commands: verbs or complete intent

The first design sent verbs (launch w1, suspend w1), with the highest log index stored per worker. It was
rejected on paper: a terminated worker needs a tombstone for ever, or a delayed launch revives it, and every
lost verb needs its own repair.

A command now lists every worker that the agent may run, as of one log position. The fence is two values.
Any later command repairs a lost one, an unlisted worker is terminated, and a worker is launched only when
its launch position is after the agent's previous position. Reconciliation after a failover is the ordinary
command. The price is size on an agent with many slots; with one slot a command is 150 bytes.

Positions are (term, index), not the index alone, because a forced recovery can shorten the log.

## Appends with an unknown outcome

Waiting for the outcome stops scaling for as long as the log stalls, and deciding again can launch twice.
So each proposal names the state version on which it was computed, and the state machine ignores it if the
version or the term differs. The controller decides again after 1 s, and at most one attempt takes effect.
Events and settings carry a request id for the same reason.

## Brokers

A broker applies a higher epoch at once and writes it to disk in the background. It only guards advice
(the ceiling, expected capacity) that the next update replaces 250 ms later, and an fsync there would let a
slow disk delay admission. Agents sync before they act.

## Evidence

`ClusterSimulationTest` checks five fencing invariants over about 13 simulated minutes and 50 faults per
seed. None was violated in 1,000 seeds. The test also requires that stale commands did occur, and it
detects a planted bug, a fence that is lost at restart. A second planted bug, an agent that never stores the
epoch, was useless as a check: the controller never counts such an agent as fenced, so nothing was launched.
