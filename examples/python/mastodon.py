#!/usr/bin/env python3
"""Sends the public Mastodon posts with either team's hashtag, each with the tag "team"."""

from __future__ import annotations

import argparse
import html
import json
import re
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from typing import Any

from brokers import NETWORK_ERRORS, Brokers, RejectedError, RequestError, add_broker_arguments

# Two requests in this time stay below Mastodon's default limit of 300 in five minutes.
POLL_INTERVAL_S = 3
FEED_TIMEOUT_S = 10


def fetch_posts(server_url: str, hashtag: str, rival_hashtag: str, after_id: str) -> list[dict[str, Any]]:
    """Returns the posts after after_id, or else the latest, oldest first. A post with both hashtags is in neither feed."""
    parameters = {"limit": "40", "none[]": rival_hashtag} | ({"min_id": after_id} if after_id else {})
    url = f"{server_url}/api/v1/timelines/tag/{urllib.parse.quote(hashtag)}?{urllib.parse.urlencode(parameters)}"
    try:
        with urllib.request.urlopen(url, timeout=FEED_TIMEOUT_S) as response:
            return json.load(response)[::-1]
    except urllib.error.HTTPError as error:
        if error.code == 404:  # Nobody has used the hashtag yet.
            return []
        raise


def convert_post(post: dict[str, Any], match: str, team: str) -> dict[str, Any]:
    """Returns the message of a post, whose content is HTML."""
    text = re.sub(r"<[^>]*>", "", re.sub(r"</p>|<br */?>", " ", post["content"]))
    return {
        "match": match,
        "id": post["id"],
        "text": html.unescape(text).strip(),
        "lang": post.get("language"),
        "tags": {"team": team},
    }


def send_messages(brokers: Brokers, messages: list[dict[str, Any]]) -> int:
    """Returns the number of saved messages. Every attempt has the same key, so a retry adds nothing."""
    body = json.dumps(messages).encode()
    headers = {"Content-Type": "application/json", "Idempotency-Key": str(uuid.uuid4())}
    while True:
        try:
            answer = brokers.request_json("POST", "/v1/messages?invalid=skip", {"accepted"}, body, headers=headers)
        except RejectedError as error:
            if error.status != 429:
                raise
            time.sleep(error.problem["retry_after_ms"] / 1000)
            continue
        for rejection in answer.get("rejected", []):
            print(f"warning: skipped a post: {rejection['detail']}", file=sys.stderr)
        return answer["accepted"]


def forward_posts(brokers: Brokers, server_url: str, match: str, home_hashtag: str, away_hashtag: str) -> None:
    feeds = [("home", home_hashtag, away_hashtag), ("away", away_hashtag, home_hashtag)]
    last_ids = {"home": "", "away": ""}
    while True:
        for team, hashtag, rival_hashtag in feeds:
            try:
                posts = fetch_posts(server_url, hashtag, rival_hashtag, last_ids[team])
            except (*NETWORK_ERRORS, ValueError) as error:
                print(f"warning: cannot read #{hashtag}: {error}", file=sys.stderr)
                continue
            if posts:
                saved_count = send_messages(brokers, [convert_post(post, match, team) for post in posts])
                last_ids[team] = posts[-1]["id"]
                print(f"Saved {saved_count} posts of the {team} team.", flush=True)
        time.sleep(POLL_INTERVAL_S)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_broker_arguments(parser)
    parser.add_argument("--server", required=True, help="the URL of a Mastodon server with public timelines")
    parser.add_argument("--match", required=True)
    parser.add_argument("--home", required=True, help="the home team's hashtag")
    parser.add_argument("--away", required=True, help="the away team's hashtag")
    arguments = parser.parse_args()
    if not arguments.server.startswith(("http://", "https://")):
        parser.error("--server must start with https:// or http://")
    try:
        brokers = Brokers(arguments.url, arguments.credentials, "produce", arguments.discovery)
        forward_posts(
            brokers, arguments.server.rstrip("/"), arguments.match, arguments.home.lstrip("#"), arguments.away.lstrip("#")
        )
    except (RequestError, OSError) as error:
        sys.exit(str(error))
    except KeyboardInterrupt:
        pass


if __name__ == "__main__":
    main()
