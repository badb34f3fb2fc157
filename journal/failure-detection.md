# Detecting a failed leader

## Problem

At 600,000 messages/s a failover stalled output for 0.5 to 1.1 s, and 5% of spare workers need twenty times as long to repay that.
Ratis's follower sleeps for a random 150 to 300 ms, and only then checks whether it has heard nothing for as long. So detection took
150 to 600 ms, also when the leader's connections had closed at once. The randomness exists only to avoid a split vote.

## Options

| Option | Outcome |
|---|---|
| A lower `election_timeout` | Not built. With one heartbeat connection, one lost packet already means 200 ms of silence. |
| Ratis's pre-vote, started early by reflection | Not built. The other follower refuses it for 150 ms, and if both start early, both pass and split the vote. |
| Followers ping a silent leader | Not built. It protects the followers' timers from packet loss, but not the leader's own check for a majority. |
| **The followers exchange their last entries, and the better one forces an election** | `LeaderFailureDetector`. One round trip, no random delay, and only Ratis's public transfer request. |
| **Heartbeats rotate over four connections, with three in flight** | A lost packet blocks one connection only. |

The election is an ordinary one in the next term, through the rejoin guard, so the detector cannot affect safety. Ratis's timers
remain for changes of voters and failed rounds. They are now 300 to 450 ms, so that they do not compete with the detector.

A disconnect counts only when the last of a broker's connections to the Raft port has closed. A stream's end follows its data, so both
followers then compare complete logs.

## Measurements

Three 4-core virtual machines. Time from the fault to the start of the election:

| Fault | 150,000/s | 600,000/s and above |
|---|---|---|
| SIGKILL | 100 to 110 ms | 20 to 390 ms, median 180 |
| Freeze or partition | 220 to 240 ms | 150 to 440 ms, median 250 |

**A closed connection is not immediate.** We expected a few milliseconds. Linux frees a killed process's memory before it closes its
sockets, which is the likely reason that a broker with a resident heap of 2.5 GiB takes 100 to 200 ms. On a busy machine the silence timeout is then nearly as fast.

With 5% of the packets that each broker sends lost, for 180 s at 2,000 messages/s and then 194 s idle, four groups had these elections:

| | Under load | Idle |
|---|---|---|
| e04face | 1 | 5 |
| Now | 0 | 0 |

## The clients were the next limit

After the faster election, a kill at 750,000/s still raised the median latency by 2 s. One survivor's HTTP threads used four times the
CPU of the other's. The client halves its timeout when other brokers acknowledge and one does not. But the new leader always acknowledges
first, so the client suspected the healthy follower, probed it no sooner than 500 ms later, and sent everything to the busiest broker.

| Change | Effect |
|---|---|
| Cancel every request to a suspected broker at once | Built first, and removed: it multiplies a wrong suspicion. |
| Other brokers must have acknowledged for 100 ms; the first probe follows after 50 ms, on its own thread | At a plateau of 600,000/s with four faults, 18.4 million late messages became 76,000, and 287 failed attempts 101. A kill at 750,000/s went from a p99 of 4.4 s to 1.9 s. One run each; the plateau's fleet was 800 and 700. |
| A silent stream ends after 300 ms if another broker answers the consumer's polls | For clients without a producer. Unit-tested only: `replay` shares one client. |
| Admission counts each shard's backlog once | From reading: the dead leader's last report stayed valid for 750 ms, so a fast election doubled the backlog. Unit-tested only. |
| A catch-up gets one append at a time while live entries queue | `CatchUpThrottle`. Its gain was not isolated. Snapshot transfers are not throttled. |
