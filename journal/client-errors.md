# Filtered positions, rejected messages and key spelling

These options were compared by reasoning; only the chosen ones were built.

## A filtered consumer's position

Offsets advanced only on delivered records. A consumer of one match kept an old offset for each shard without that match, and got 410 on its
first reconnection after a retention period, although it had missed nothing.

| Option | Verdict |
|---|---|
| Move an expired offset forward for filtered requests | The broker cannot know that the removed records lacked the match, so it could skip some silently. |
| Put offsets in every keep-alive line | Breaks consumers that parse each non-empty line as a record. |
| A position line on request, and an event without data for Server-Sent Events | Chosen. `EventSource` takes the id of such an event and dispatches nothing. |

## One invalid message

A 400 stopped the Java `Producer` for good, with the valid messages of that batch and of every later one.

| Option | Verdict |
|---|---|
| Validate in the client | A second copy of the rules, which cannot know a broker's configured limits. |
| The broker saves the valid lines | A 400 would no longer mean that nothing was saved. |
| Bisect the batch | About nine commits for each invalid message. |
| The error lists `lines`, and the producer resends the rest | Chosen. Each invalid message costs one request without a commit. |

`flush` does not throw for a rejected message, since a caller could not tell that from a stopped producer. So that a caller who ignores
futures still finds out, the producer logs each doubling of the count. `sendLines` still stops at an invalid line, which
`headstart produce` relies on for `--from-line`.

## Spelling of keys

"Mbappé" with a combining accent was a second key. NFC merges only canonically equal text; NFKC or case folding would also merge
identifiers that an operator may mean to differ. Rejecting other forms would refuse valid input. A scan for
UTF-8 lead bytes from 0xCC keeps Latin identifiers free of allocation; other scripts pay for one string per message.
