# Security

## Problem

A cluster has a few brokers, which hold the data, and up to 1,000 worker machines. Worker machines start from a shared
image and run an operator's scorer on text from strangers, so their credentials are the likeliest to leak. That leak must
not let anyone vote in Raft or rewrite a log. Setup must still be one command.

## Node identities

| Option | Verdict |
|---|---|
| One certificate for all nodes | A worker machine could join Raft. Rejected without a trial. |
| One certificate per machine | Needs an online authority, because machines are launched during a match. Rejected without a trial. |
| The authority signs brokers only, and the agent certificate is self-signed | Chosen. Clients and agents trust only the authority, so the agent's key cannot pose as a broker to them either. |

A broker's listener trusts both the authority and the agent certificate, and then decides which of the two a peer has.

**The first version was wrong.** It gave a broker's rights to any verified certificate with the subject
`CN=headstart-broker`. The agent certificate is a trust anchor, so its key could have signed a certificate with that
subject, and the handshake would have accepted it. `InternalTls.isBrokerPeer` now requires a chain of exactly one
certificate whose issuer is the authority. `CredentialsGeneratorTest` has that case.

The price of shared keys is that a leak needs new credentials and a restart of the whole cluster.

## `security.trusted_network`

It skips TLS and tokens, which saves their CPU time and the distribution of credentials. It is off because any peer could
then read all messages and remove brokers. Turn it on only for disposable machines on an isolated network.

## ONNX Runtime stays at 1.20

Workers handle fans' texts and should contact nothing but brokers. `strings` on `libonnxruntime.so` for Linux x64:

| Version | Telemetry endpoint |
|---|---|
| 1.20.0, 1.22.0 | none |
| 1.32.0 | `mobile.events.data.microsoft.com/OneCollector/1.0` |

A string does not prove that anything is sent, and no traffic was captured. Keeping 1.20 avoids the question. The scorer
also calls `setTelemetry(false)`. Repeat the check before an upgrade.

## The dashboard's token

A cookie would be sent to every port of the host and would need protection against forged requests. A token in the URL
would reach histories and proxy logs. The page keeps it in session storage and sends the same header as any client. A
script in the page could read it, so the policy enforces Trusted Types with no policy: an accidental `innerHTML` throws.
uPlot 1.6.30 runs under that policy unchanged.

## Diagnosing wrong credentials

Found by installing a cluster in five network namespaces and starting agents with wrong settings for 28 s each:

| Mistake | Before | Now |
|---|---|---|
| No credentials, or a wrong broker address | The agent logged that it had started, and nothing else. | One warning per broker after 10 s, then one a minute. |
| Another cluster's credentials | 77 exception lines in the agent's log. | Two lines per broker and minute, which name the remedy. |
| A peer without TLS, in the broker's log | A hex dump of the peer's bytes at each attempt. | One line a minute, without the bytes. |

## File permissions

Data directories and recordings followed the umask, so every user of the machine could read the texts. A umask in the launcher would
miss existing files and other launchers. `chmod 700` on whatever `--data-dir` names could lock everyone out of `/tmp`, and fails on a
volume that belongs to root. So each start restricts the entries that Headstart creates, and the directory itself only if it has no
others. New directories are created with mode 700, which also covers the files that Ratis creates in them. Traces and the local
cluster's logs, which can quote a quarantined text, get mode 600.

## DNS rebinding

A page can point its own domain at 127.0.0.1. Its requests are then same-origin, so the check of `Sec-Fetch-Site` passes, and only `Host`
tells them apart. Accepting only `localhost` and addresses would have broken nginx, whose default `Host` is the name of its upstream
block. So a loopback broker without tokens also accepts names without a dot, which nobody can register, and those that are configured.
A hostile name server on the local network can still answer for such a name; use credentials there.
