# Answers that a cache may store

## Problem

Every answer was `no-store`, and a broker serves under 6,000 streams, so only a studio could show a series. Viewers need answers that a CDN stores, and a shared cache must not
give one token's answer to another.

## The latest sums

| Option | Verdict |
|---|---|
| Read the match's, the players' and each tag's series, and add them up | Rejected on paper. That is up to twelve queries in pages of 128 rows, each of which scans the same records. |
| Sums that the apply thread keeps | Rejected. They would cost every message and checkpoint something, for one fixed window. |
| **One query that sums a range of final seconds on each shard** | Chosen. A broker asks the shards for their first open second, and keeps the answers that end there until that second changes. |

The answer ends at the last second that is final on all shards, and not at a time of the clock. So it is exact, needs no waiting, and has the same bytes and `ETag` on every broker.

## Ranges

I first planned to buffer a range, so that it has a length and a hash. That needs a memory budget and a second path for large ranges. Final rows change only by retention or a loss, so
the `ETag` is instead a hash of the request, the timeline and what is missing. The body stays a stream, a 304 reads no row, and a cache discards an aborted body because it
lacks the last chunk. The header `X-Accel-Buffering: no` of live streams also stops nginx from caching, so a range omits it.

## Tokens

| Headers | A cache that follows RFC 9111 | nginx | A CDN that ignores `Vary` |
|---|---|---|---|
| `public, max-age=1` with `Vary: Authorization` | Safe | Safe | Gives the answer to anyone |
| `private` | Stores nothing | Stores nothing | Stores nothing |
| `max-age=1` | Stores only requests without `Authorization` | Gives the answer to anyone | As the first column, if it follows that rule |
| **`max-age=1` with `Vary: Authorization`** | The same | One entry for each token | The same |

Only the last row's nginx column was run. A token in the URL is part of every cache's key, so it works behind any of them. `Vary` also names `Origin`, because an answer to a request without
it has no CORS headers, and a browser would reject that from the cache.

## Result

`ViewerCacheTest` runs nginx 1.22 with the shipped configuration. In 16 rounds of requests for the latest sums and for one range, the brokers' own counters gave:

| Viewers | Their requests | Requests to brokers | Seconds |
|---|---|---|---|
| 4 | 128 | 4 | 7 |
| 400 | 12,800 | 4 | 8 |

I had expected one request a second. nginx compares whole seconds, so `max-age=1` lasts up to two.
