#!/usr/bin/env python3
"""Saves the messages on standard input in one request, exactly once, without a producer id.

The input is JSON Lines, a JSON array or one JSON object. A second run with the same key and input
adds nothing, so repeat a run that has failed.
"""

import argparse
import sys
import time
from typing import Any

from brokers import Brokers, RejectedError, RequestError, add_broker_arguments


def post_messages(brokers: Brokers, body: bytes, key: str, skips_invalid: bool = False) -> dict[str, Any]:
    """Returns the answer, with "accepted" and, if skips_invalid, "rejected"."""
    target = "/v1/messages?invalid=skip" if skips_invalid else "/v1/messages"
    headers = {"Idempotency-Key": key}
    while True:
        try:
            answer = brokers.request_json("POST", target, {"accepted", "observed"}, body, time.time(), headers)
        except RejectedError as error:
            if error.status != 429:
                raise
            time.sleep(error.problem["retry_after_ms"] / 1000)
            continue
        if "accepted" not in answer:
            raise RequestError("this is a shadow cluster, which saves no message")
        return answer


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_broker_arguments(parser)
    parser.add_argument("--key", required=True, help="the Idempotency-Key, such as a delivery id")
    parser.add_argument("--skip-invalid", action="store_true", help="save the valid messages anyway")
    arguments = parser.parse_args()
    try:
        brokers = Brokers(arguments.url, arguments.credentials, "produce", arguments.discovery)
        answer = post_messages(brokers, sys.stdin.buffer.read(), arguments.key, arguments.skip_invalid)
    except (RequestError, OSError, ValueError) as error:
        sys.exit(str(error))
    for line in answer.get("rejected", []):
        print(f"Skipped line {line['line']}: {line['detail']}", file=sys.stderr)
    print(f"Saved {answer['accepted']} messages.")


if __name__ == "__main__":
    main()
