# Client failover timing

## Problem

The deadline is 2 s, and it must hold while a broker is killed, frozen or cut off. A killed broker resets its connections. A frozen one accepts them and says nothing. A batch spans all shards, so during an election the healthy brokers are silent too. A client with a fixed timeout and a fixed rotation can leave a healthy broker for the frozen one and pay the timeout twice.

## The HTTP library

Chosen by reasoning, not by measurement.

| Option | Outcome |
|---|---|
| `java.net.http` | In Java 17 its timeout ends at the headers, and all I/O passes through one selector thread. |
| `HttpURLConnection` | No timeout for a write that blocks because a frozen broker's buffer is full. |
| Apache HttpClient, blocking | Chosen. Another thread can cancel a request by closing its socket. One timer does so for connects, writes and reads alike. |

## Options for detecting a failed broker

1. **A fixed 600 ms**, three keep-alive intervals. Built and measured.
2. **Probing `/healthz` continuously.** Not built: a broker that is cut off from its peers still answers.
3. **Sending a second copy after a short delay.** Not built: with two attempts in flight, a 429 no longer means that nothing was saved.
4. **Using the client's other batches as evidence.** Chosen. If other brokers acknowledge and this one does not, the election is over and the fault is this broker's, so the timeout is halved. If this broker acknowledges other batches it is only busy, so the timeout is tripled.

In both built variants a failure marks the broker for the whole client, and a background `/readyz` probe returns it to use, so no batch is spent on testing a frozen broker.

## Measurements

One shared 32-core machine at a load average of 75 to 110, three brokers, `paced` workers with no wait, 20,000 messages/s. The leader of shard 0 was frozen for 2.5 s. The variants ran alternately. To reproduce the fixed variant, remove the two factors in `Attempt.checkTimeout` and the smoothed term in `HttpTransport.getBatchTimeout`.

| Variant | p99 of the worst second, ms | Failed attempts | Late messages |
|---|---|---|---|
| Fixed | 675, 683, 687, 683 | 23, 24, 22, 23 | 0 |
| Evidence | 639, 393, 423, 389 | 14, 14, 16, 13 | 0 |

The evidence rule gains about 270 ms in three runs of four. Both variants hold the deadline at this load; the gain is headroom for catching up at the peak.

Earlier, at 800 messages/s and a load average of 38 to 51, each broker in turn was frozen for 8 s, and then each was killed. No message was late and every audit was clean.

| Fault | Longest stall of any shard, ms |
|---|---|
| SIGSTOP | 336, 259, 407 |
| SIGKILL | 203, 672 (that broker led all three shards), 282 |

These runs include no partition and no peak load.

## A wrong first version

Every batch began at 600 ms, and the timeout doubled only after two rounds over all brokers. A lone producer whose acknowledgements take 1 s would have sent every batch seven times, adding load exactly when the cluster was slow. This was found by reading the code after a run on an overloaded machine. The timeout is now at least twice the smoothed acknowledgement time. Its gain was not measured by itself.

## The client's own pauses

At first a pause of the client counted as the brokers' silence. After a 1 s stall every request was cancelled and
resent, and every broker became a suspect. The timer now discounts any gap above 100 ms between its own runs. A unit
test covers this; the effect on latency was not measured.

## A slow broker

On a cluster of real machines one broker lost CPU. A followed stream of 130,000 records/s fell 34 s behind, while the stream was never silent and `/readyz` answered 200. That broker could deliver 140,000 records/s; the other two could deliver 438,000 and 709,000. The assumption that a bad broker is a silent or unready one was wrong.

| Option | Outcome |
|---|---|
| Timestamps or lag markers in the stream | Not built: it changes the public format, and a stale replica does not know its own lag. |
| The record's `time_ms` | Not built: it is optional and comes from the producer's clock. |
| End offset minus the consumer's position | Not built: with a match filter the position stops while the match is idle, and a count is not a time. |
| A second stream, to compare rates | Not built: it doubles the output load when the cluster is short of CPU. |
| The age of each arriving record, from polled end offsets | Chosen. It uses one clock, ignores filters, and costs at most 10 empty responses per second per client. |

The polls rotate over the brokers and have their own thread, so that a slow broker can neither hide the lag nor delay the readiness probes. A move changes one consumer's affinity and marks nothing: a broker that is slow for one large stream can still acknowledge batches in time. A stream counts as catching up if its lag falls by 10% of the elapsed time; the broker above reached about 8%.

With simulated time (`LagDetectorTest`), a consumer leaves a broker that delivers a tenth of the rate within 1 s. A slow application, a read of history and a stream that catches up cause no move. When all brokers are slow, it settles at one move per 4.8 s.

In one run on one shared machine, `headstart consume` read 1,100 records/s from three brokers through a proxy, which was then limited to 40 kB/s. The consumer moved 1.0 s later, and its highest latency was 802 ms. Four consumers on an unthrottled broker did not move. The gain at peak load on separate machines was not measured.

The consumer does not know whether the next broker is faster, and it does not return when the first one recovers. It does not leave a slow broker while it reads history.

## A slow link behind one URL

The poller skipped a client with one URL, because lag could then only cause a move. When lag also began to [turn on Zstandard](overloaded-brokers.md#a-slow-link), that shortcut stayed, so a consumer behind a proxy never compressed.

| Option | Outcome |
|---|---|
| Always compress with one URL | Not built: it costs the broker 2.5 times the encoding CPU, also behind a proxy on a fast link. |
| Only remove the shortcut | Not built: the first slow window would change nothing, and the second takes another 600 ms of the 2 s deadline. |
| Reconnect after every slow window, in case the proxy selects another broker | Not built: the client cannot tell whether it does, and each reconnection discards the bytes in flight on a link that is already the limit. |
| Reconnect once, with Zstandard, after the first slow window | Chosen. A compressed consumer has nothing left to try, so it causes no more polls. A slow application causes no reconnection, by the existing rule. |

The polls share the slow link. Their timeout of 200 ms exists so that a frozen broker does not delay the polls of the others, so with one URL it is the whole 600 ms. With the short timeout, the case of `ScoreConsumerTest` that delays each poll never compresses. Its gain on a real link was not measured.

One shared machine, three brokers, `paced` workers, 1,000 generated messages/s for 15 s. `headstart consume --no-discovery` read through a TCP proxy that limited all responses together to 150 kB/s. The variants ran alternately. Without the limit, the p99 was 190 ms and the consumer did not compress.

| Client | Late, of 15,000 | p99, ms |
|---|---|---|
| No polls with one URL | 8,187; 8,179; 8,190 | 4,211; 4,208; 4,214 |
| Compresses after the first slow window | 0 in three runs | 909; 847; 862 |

With one URL the client cannot tell a slow link from a broker that is short of CPU, where compression adds load. That case was not measured.

## Limits

A process with one producer, or only consumers, has no other batches as evidence and uses the plain 600 ms. So do the Python examples.

## The consumer's rules in full

While a following consumer receives records, its client polls the end offsets (`/v1/scores?follow=false&from=latest`) every 100 ms, from each broker in turn. All consumers of a client share the polls. A record's lag is the time since a poll first covered its offset, so stripes and filters do not affect it.

A consumer stays on its broker while any of these holds:

- The lag falls by at least 100 ms per second.
- It waits for the broker less than half of the time, so the application is the bottleneck.
- It reads records that were scored before it started, or `follow` is off.

Each move doubles the 300 ms, up to 4.8 s, which limits reconnections when every broker is slow. Five seconds without lag reset it.

A consumer whose client knows only one URL, as behind a proxy, cannot move. If its stream is compressed, it causes no polls. Otherwise it reconnects once and requests Zstandard, unless the link delays every poll by over 600 ms; then use `withCompression(true)`.

## The rules in 0.3

| Observation | Reaction |
|---|---|
| Connection refused or reset, 408, 5xx | Moves to another broker at once. |
| Silence | Moves after 600 ms (`withAttemptTimeout`). A batch waits at least twice the recent acknowledgement time. |
| Silence, while only other brokers acknowledge batches or answer a consumer's polls | Moves after half that time. |
| A slow batch, while its broker acknowledges others | Waits three times as long. |
| Every broker has failed twice | Doubles the timeout each round, up to 16 times, until the retry timeout. |
| A failed broker's `/readyz` answers 200 | Uses that broker again. |
| A broker's `/readyz` answers 503 while another's answers 200 (polled every 500 ms, with discovery on) | Moves producers and consumers to the ready brokers. |
