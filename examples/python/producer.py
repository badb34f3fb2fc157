#!/usr/bin/env python3
"""Sends JSON Lines from standard input, exactly once and in order, through broker failures.

A line is a message, such as {"match": "m1", "text": "what a goal", "tags": {"team": "home"}}.
"""

import argparse
import itertools
import sys
import time
import urllib.parse
import uuid

from brokers import Brokers, RejectedError, RequestError, add_broker_arguments


class Producer:
    """One producer id: one batch in flight, and a new sequence for each batch."""

    def __init__(self, brokers: Brokers) -> None:
        self._brokers = brokers
        self._producer_id = uuid.uuid4()
        self._sequence = 0
        self._timeline_id = ""

    def send_batch(self, body: bytes) -> int:
        """Returns the number of messages in body, once all of them are saved."""
        self._sequence += 1
        target = f"/v1/producers/{self._producer_id}/batches/{self._sequence}"
        if self._timeline_id:
            # After a recovery or restore, which may have lost earlier batches, this gets 409.
            target += f"?timeline={urllib.parse.quote(self._timeline_id)}"
        start_time = time.time()
        failure_count = self._brokers.total_failure_count
        while True:
            if self._brokers.total_failure_count == failure_count:
                start_time = time.time()  # Refusals saved nothing, so their age does not count.
            try:
                return self._put_body(target, body, start_time)
            except RejectedError as error:
                if error.status != 429:
                    outcome = self._cancel_batch(target, start_time)
                    raise RequestError(f"{error}; {outcome}") from error
                time.sleep(error.problem["retry_after_ms"] / 1000)

    def _put_body(self, target: str, body: bytes, start_time: float) -> int:
        answer = self._brokers.request_json("PUT", target, {"accepted", "observed"}, body, start_time)
        if "accepted" not in answer:
            raise RequestError("this is a shadow cluster, which saves no message")
        self._timeline_id = self._timeline_id or self._brokers.last_timeline_id
        return answer["accepted"]

    def _cancel_batch(self, target: str, start_time: float) -> str:
        """A proxy may have delivered the request twice.

        Only an empty batch that takes the sequence proves that no delivery was saved.
        """
        try:
            self._put_body(target, b"", start_time)
        except RequestError:
            return "it may be saved"
        return "none of it is saved"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_broker_arguments(parser)
    parser.add_argument("--batch-size", type=int, default=200, help="lines per batch")
    arguments = parser.parse_args()
    if arguments.batch_size < 1:
        parser.error("--batch-size must be at least 1")
    saved_count = 0
    first_line = 1
    try:
        brokers = Brokers(arguments.url, arguments.credentials, "produce", arguments.discovery)
        producer = Producer(brokers)
        while lines := list(itertools.islice(sys.stdin.buffer, arguments.batch_size)):
            saved_count += producer.send_batch(b"".join(lines))
            first_line += len(lines)
    except (RequestError, OSError) as error:
        sys.exit(f"The batch that starts at input line {first_line} failed: {error}")
    except KeyboardInterrupt:
        sys.exit(f"Interrupted: the batch that starts at input line {first_line} may be saved")
    finally:
        print(f"Saved {saved_count} messages.")


if __name__ == "__main__":
    main()
