#!/usr/bin/env python3
"""Prints scored messages as JSON Lines, each exactly once, through broker failures.

It leaves a broker that is silent or slow.
"""

from __future__ import annotations

import argparse
import json
import re
import sys
import time
import urllib.parse
from collections.abc import Iterator
from typing import Any

from brokers import NETWORK_ERRORS, Brokers, RequestError, add_broker_arguments
from lag import LagDetector, start_polling


def read_scores(brokers: Brokers, position: str, to_ms: int | None = None) -> Iterator[dict[str, Any]]:
    """Yields records from position on: "earliest", "latest", a time or a list such as "0:18,1:43".

    With to_ms, ends after the records that were received before that Unix time.
    Raises RequestError if a recovery of the cluster has removed records that were yielded.
    """
    detector = LagDetector()
    stop_event = start_polling(brokers, detector)
    try:
        yield from _follow_streams(brokers, position, "" if to_ms is None else f"&to_ms={to_ms}", detector)
    finally:
        stop_event.set()


def _follow_streams(
    brokers: Brokers, position: str, end_query: str, detector: LagDetector
) -> Iterator[dict[str, Any]]:
    reported_missing = ""
    from_ms = 0
    while True:
        response = brokers.open_response("GET", f"/v1/scores?from={urllib.parse.quote(position)}{end_query}")
        # The header also covers the shards that send no record before the broker fails.
        header = response.getheader("Headstart-Resume-From", "")
        entries = {
            int(shard): (int(offset), int(time_ms))
            for shard, offset, time_ms in re.findall(r"(\d+):(\d+)@(\d+)", header)
        }
        if not entries:
            brokers.record_foreign_answer(response.status)
            continue
        # Offsets do not include a requested time, so a resumed stream can have earlier records.
        from_ms = int(response.getheader("Headstart-From-Ms", from_ms))
        missing = response.getheader("Headstart-Missing", "")
        if missing and missing != reported_missing:
            print(f"warning: records of these Unix times are missing: {missing}", file=sys.stderr)
            reported_missing = missing
        # A proxy can make a broken stream look complete, so only the next response proves the end.
        ends = re.findall(r"(\d+):(\d+)", response.getheader("Headstart-End-Offsets", "")) if end_query else []
        if len(ends) == len(entries) and all(entries[int(shard)][0] >= int(end) for shard, end in ends):
            response.read()
            return
        cause = "the stream ended"
        is_slow = False
        detector.reset_windows()
        try:
            while not is_slow:
                read_start_s = time.monotonic()
                line = response.readline()
                arrival_s = time.monotonic()
                detector.add_read_time(arrival_s - read_start_s)
                # A line without its line feed was cut off, and the next broker sends it again.
                if not line.endswith(b"\n"):
                    break
                brokers.record_success()
                if line.strip():
                    record = json.loads(line)
                    time_ms = max(entries[record["shard"]][1], record.get("received_ms", 0))
                    entries[record["shard"]] = (record["offset"] + 1, time_ms)
                    is_slow = detector.check_arrival(record["shard"], record["offset"], arrival_s)
                    if record.get("received_ms", from_ms) >= from_ms:
                        yield record
        except NETWORK_ERRORS as error:
            cause = error
        if is_slow:
            brokers.select_next_broker()
        else:
            brokers.record_failure(cause)
        position = ",".join(f"{shard}:{offset}@{time_ms}" for shard, (offset, time_ms) in entries.items())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_broker_arguments(parser)
    parser.add_argument("--from", dest="position", default="earliest", help="where to start")
    parser.add_argument("--to-ms", type=int, help="end after the records received before this Unix time")
    arguments = parser.parse_args()
    try:
        brokers = Brokers(arguments.url, arguments.credentials, "consume", arguments.discovery)
        for record in read_scores(brokers, arguments.position, arguments.to_ms):
            print(json.dumps(record), flush=True)
    except (RequestError, OSError) as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
