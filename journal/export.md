# Exports that DuckDB can read

DuckDB 1.5 fails at a field that first occurs after its sample of 20,480 records, such as the `error` of one late record, or a new tag.

| Option | Verdict |
|---|---|
| Every record lists every field | The records would differ from the stream's, and the names of tags are unknown in advance. |
| Move one record of each shape to the front | The types would be right, but the file would lose its order. |
| **The first record lists the late names as `null`** | Chosen. It is a gzip member of its own, so only such an export pays, with one copy of the file. |

A stream with `to_ms` cannot take its end from the first unscored record at its start, because a recovery renumbers unscored records. It asks the leader when a read is empty or has passed the time, and accepts only an end among the scored records.
An export of 3,955,000 records took 8.4 s and 30 core-seconds, at a load average of 266.
