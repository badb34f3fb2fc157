# The cost of a TLS handshake

## The problem

In the [first large night](night-on-separate-machines.md), a pause of two brokers became a stall of 20 s, and the cluster never recovered its followers. Each broker had about 570 workers, 830 series followers and 170 producers.
The pause made them reconnect. The JDK does a handshake's elliptic-curve arithmetic in Java, on the event loop, and it chose P-384 for the key exchange. That was 70% of the HTTP threads' samples.
Handshakes queued for longer than their timeouts of 5 s, so clients gave up and began new ones. Even the brokers' own connections to each other timed out, and the shard changed its leader about eight times.

A killed broker met the same storm when it returned, with cold code. No earlier run had both TLS and thousands of connections.

## Options

| Option | Verdict |
|---|---|
| Prefer X25519 in the JDK | Not tried. It would leave the signature in Java, and a new JVM would still interpret it. |
| Run handshakes on another thread pool | Not tried. It protects the event loops, but the queue still outlasts the timeouts. |
| **BoringSSL, through `netty-tcnative`** | Chosen. Netty uses it once it is on the class path, and the JDK on a platform without a build. |

Agents and workers stay with the JDK. Each has only one connection to a broker, and a worker's blocking socket needs a JDK context. My first build missed that, and no worker could connect.

## Result

A broker's CPU milliseconds for each handshake with an OpenSSL client, including its JIT compiler. Three alternating runs on a busy machine:

| | JDK | BoringSSL |
|---|---|---|
| A new broker's first 600 | 18.0, 17.5, 16.5 | 4.4, 4.5, 4.2 |
| The next 600 | 10.5, 10.0, 9.4 | 2.1, 2.2, 2.4 |

The gain in the cipher was not measured. The first night's double pause was not repeated, and my followers also got an exponential backoff, so the end of the collapse is not isolated.
