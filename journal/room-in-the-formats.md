# Room in the stored formats for tenants, key ids, tags and lanes

## Problem

Several changes need new fields in the same two formats: offset gaps, permanent producer rows, corrections, latency stages, backups, and later
tenants, numeric key ids, tags, combined blocks and lanes. In 0.4 one class of 497 lines held all of a shard's state, the checkpoint was one
positional record, and an entry's version was inferred from sentinel values. Two changes could not be made side by side, and each new field
added a branch to every reader.

## Options for the checkpoint

| Option | Verdict |
|---|---|
| More positional fields | Rejected. Version 5 already nested a second positional record, `expiry`, inside the first. |
| Protocol Buffers | Not built. It would add a code generator and a library for about fifteen small records, and the large ones (keys, producers) are encoded off the apply thread from immutable rows, which generated builders would copy. |
| **A map from a section id to bytes** | Chosen. Each part of the state owns its sections, an absent section means the initial state, and one class converts versions 2 to 5. It costs 5 bytes a section. |

`ShardState` now only fixes the order in which its parts see an entry. An entry carries its version, and is applied by that version's rules, so
replicas that upgrade from different snapshots still write equal files. Converting old logs once at start-up would delete those rules, but a
replica cannot know which of its entries will commit, so the rules would only move.

## Layouts for what is not built yet

These are sketches. None of them changes a released layout: each is a new command type, section id or marker.

| Need | Layout | Why it fits |
|---|---|---|
| Producer ids of a tenant | The stored id is the tenant's name, a 0 byte and the id. The tenant `default` has no prefix. | Released rows belong to `default` unchanged. Ingress must then refuse a 0 byte in a new id. Rows are found by the hash of the whole string, so the archive is unaffected. |
| A combined block | A command with one list of chunks, and a list of (batch, first attempt's time, message count). | The counts give each batch a range of the block's messages. Each batch is registered by itself. |
| One retry inside a combined block | The message record stores the chunk as it came, and the ranges to skip in a skippable Zstandard frame, beside the keys. Its offset count excludes them. | Replicas need not compress again, which would make their files depend on the library's version. Readers already walk a chunk message by message. This is segment record 4. |
| Numeric key ids | The apply thread assigns an id when it first sees a key, and keeps names and state in primitive arrays. A new `KEYS` section stores the arrays. Chunks keep their list of up to 256 names and one index byte a message. | Ids never leave the replica, so no broker has to agree on them before it writes. A name is hashed once per chunk, and not once per run of scores. |
| Ids in references | If names outweigh a reference with 27,000 keys, the shard's answer to a reservation returns (id, generation), and a chunk may list that in place of a name. A stale generation fails the append, as a reference below the floor does. | Only this case needs ids that are replicated, and they already are a function of the log. |
| Tags and languages | A message with tags starts with a 0 byte and an absent language, which no released message does, followed by its language and its pairs. A second metadata frame lists the chunk's distinct combinations of the series' tags and language, and one index byte a message. | Messages without tags keep their bytes, and their chunks have no such frame. Series need only the frame, so they never read a lane. It is [built](series-by-tag.md), with all tags inside the frame of the keys. |
| A reference to a lane | A chunk without a data frame: a skippable frame with the lane, position, writing broker, length and CRC-32C, and then the frames of keys and tags. | `ShardBlock.Chunk` stays a count and bytes, so deduplication and segments do not change. |
| Lane marks and floors | A new command and a new section. | |
| A cluster version | The leader writes the entry version that the topology allows. | An entry already names its version, so each group switches at one entry. |
