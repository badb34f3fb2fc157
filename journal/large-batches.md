# Large batches

## Problem

A batch of 60,000 messages fits in 8 MiB, and is 15 s of work for four workers. The gate admitted it on a short queue, and then refused
every other match until it was scored. Output is in log order, so no dispatch policy can help once the batch is in the log.

## Options

Only the last was built.

| Option | Weakness |
|---|---|
| 413 above a message count | The limit depends on the fleet, and sending a file with curl would stop working. |
| 429 until the fleet has grown | A small cluster never grows enough. |
| Parts under derived producer ids | No format change, but a batch that was saved whole and is retried in parts appears twice. |
| The shard trims an overlapping part | Replicas would recompress, and their files must be equal. |
| **A conditional append: a part applies only if the shard has exactly the messages before it** | One more command, and a table of incomplete blocks in the checkpoint. |

A batch enters the producer table only with its last message. The reverse, a row at the first part and a separate mark for "incomplete",
would acknowledge a partly saved batch if the mark expired first.

**A wrong guess.** Parts were at first also paced by the ceiling's token bucket. A test with a very low ceiling then held one request open
for over nine minutes. Now only the queue paces parts. Their messages are a debt that is paid from tokens above a reserve of a quarter
of the bucket, and that refuses only further large batches. The long-run ceiling still holds.

## Result

One run on a shared machine, four `paced` workers. The producer of the 60,000 messages timed out every 3 s and moved to the next broker,
so up to seven attempts overlapped. It got 200 after 20.7 s, and its last message was read 0.12 s later; all appeared once and in order.
Another match sent 150 batches meanwhile. None was refused, and its longest latency was 1.08 s.
