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

## Limits

A process with one producer, or only consumers, has no other batches as evidence and uses the plain 600 ms. So do the Python examples.
