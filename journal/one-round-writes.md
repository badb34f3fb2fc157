# Registering and appending in one round

## The problem

A batch waited for two commits in a row: its registration on the producer's home shard, and then its blocks. Each waits up to one entry interval (10 ms).
A prototype that skipped the registration took the p99 at 40,000/s from 100 to 88 ms and saved 0.1 cores, but was unsafe.

Three promises rest on the registration being committed before any block:

1. A 409 attempt saved nothing.
2. A batch that may be partly saved is never refused, so a 429 means that the sequence is unregistered.
3. An empty batch cancels a sequence: after its 200, no delayed attempt of that sequence can save anything.

## Options

| Option | Verdict |
|---|---|
| Send the blocks and the registration together, if the local replica knows no conflict | Breaks 1 and 3. The replica may be stale, and the other shards know only the sequences that touched them. |
| The home leader answers from memory, and commits in parallel with the blocks | Breaks 2 and 3. A leader can pause between its answer and its commit. Its successor then refuses the retry and accepts the cancellation, the producer resends the lines under a new sequence, and the paused broker saves them again. A lease does not help, because the pause can follow the check. |
| The same, and cancel on every shard | Safe, but every refusal and cancellation would need every shard, so one unavailable shard would block producers that never write to it. Not built. |
| Commit the blocks as prepared, and publish them after the registration | The acknowledgement needs one round, but scoring still waits for two. A dead broker's prepared blocks need a recovery protocol. Not built. |
| **One command on the home shard: register, and append only if that is accepted** | Built: "Register a batch and append its home block in one commit". The other shards' blocks still follow. |

## Why the last is safe

`RegisterAndAppend` applies exactly `Register` and then, if that is accepted, `Append`, with nothing between them. The old protocol could produce that
order of commands too, so no new state is reachable. If the shard does not save the whole block, as when another attempt has saved a part, the result is
`INCOMPLETE`, and the router falls back to the two separate commands, with their errors.

Two traps:

- The leader answers a retry from an uncommitted earlier attempt. A combined command must not get the result of a plain `Register`, which saves no block. It has its own table.
- A batch whose sequence is known to be used bypasses admission. Sent combined, a stream of conflicting batches would put its bytes into the log. Only admitted batches are combined, and large ones never.

`ShardRouterTest` races the command against plain, partial and abandoned attempts through restarts, and checks that it saves nothing after a cancellation.

## Gain

With one shard, every batch takes one round. With three, it saves one of four commands, and no time unless the batch touches only its home shard.
It was not timed by itself; the prototype's 12 ms and 0.1 cores bound its gain. [thread-handoffs.md](thread-handoffs.md) has one shard's figures.
