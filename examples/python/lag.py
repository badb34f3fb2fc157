"""Detects that consumer.py reads from a slow broker, by the rule of docs/http-api.md."""

from __future__ import annotations

import itertools
import re
import threading
import time
from collections import deque
from typing import NamedTuple

from brokers import Brokers

POLL_INTERVAL_S = 0.1
IDLE_TIMEOUT_S = 1
MAX_LAG_S = 0.5
MIN_WINDOW_S = 0.3
MAX_WINDOW_S = 4.8
BACKOFF_RESET_S = 5
MIN_CATCH_UP_FRACTION = 0.1
MIN_READ_FRACTION = 0.5


class _Sample(NamedTuple):
    end_offset: int
    time_s: float


class _WindowStart(NamedTuple):
    time_s: float
    lag_s: float
    total_read_s: float


class LagDetector:
    """A record's lag is the time since a poll of the end offsets first covered it.

    A broker is slow if, for a whole window, a shard's lag exceeded MAX_LAG_S and barely fell, and
    the consumer mostly waited for bytes. Each such decision doubles the window. One thread may call
    add_sample, and another the other methods.
    """

    def __init__(self) -> None:
        self.last_arrival_s = float("-inf")
        self._samples_by_shard: dict[int, deque[_Sample]] = {}
        self._first_live_offsets: dict[int, int] = {}
        self._windows_by_shard: dict[int, _WindowStart] = {}
        self._window_s = MIN_WINDOW_S
        self._last_lagging_s = float("-inf")
        self._total_read_s = 0.0

    def add_sample(self, shard: int, end_offset: int, now_s: float) -> None:
        """The records that a shard's first sample covers are history, and have no lag."""
        self._first_live_offsets.setdefault(shard, end_offset)
        samples = self._samples_by_shard.setdefault(shard, deque())
        if not samples or end_offset > samples[-1].end_offset:
            samples.append(_Sample(end_offset, now_s))

    def add_read_time(self, duration_s: float) -> None:
        self._total_read_s += duration_s

    def reset_windows(self) -> None:
        """Discards the observations of the previous connection."""
        self._windows_by_shard.clear()

    def check_arrival(self, shard: int, offset: int, now_s: float) -> bool:
        """Observes the arrival of a record, and returns whether to change brokers."""
        self.last_arrival_s = now_s
        lag_s = self._compute_lag_s(shard, offset, now_s)
        if lag_s <= MAX_LAG_S:
            self._windows_by_shard.pop(shard, None)
            return False
        if now_s - self._last_lagging_s > BACKOFF_RESET_S:
            self._window_s = MIN_WINDOW_S
        self._last_lagging_s = now_s
        start = self._windows_by_shard.setdefault(
            shard, _WindowStart(now_s, lag_s, self._total_read_s)
        )
        elapsed_s = now_s - start.time_s
        if elapsed_s < self._window_s:
            return False
        del self._windows_by_shard[shard]
        is_slow = (
            start.lag_s - lag_s < MIN_CATCH_UP_FRACTION * elapsed_s
            and self._total_read_s - start.total_read_s >= MIN_READ_FRACTION * elapsed_s
        )
        if is_slow:
            self._window_s = min(2 * self._window_s, MAX_WINDOW_S)
        return is_slow

    def _compute_lag_s(self, shard: int, offset: int, now_s: float) -> float:
        samples = self._samples_by_shard.get(shard)
        if not samples or offset < self._first_live_offsets[shard]:
            return 0
        # The last sample stays, because add_sample reads it.
        while len(samples) > 1 and samples[0].end_offset <= offset:
            samples.popleft()
        return now_s - samples[0].time_s if offset < samples[0].end_offset else 0


def start_polling(brokers: Brokers, detector: LagDetector) -> threading.Event:
    """Samples the end offsets while records arrive, until the returned event is set.

    It asks the brokers in turn, because a slow broker's offsets may be stale.
    """
    stop_event = threading.Event()

    def poll_end_offsets() -> None:
        for poll_index in itertools.count():
            if stop_event.wait(POLL_INTERVAL_S):
                return
            if time.monotonic() - detector.last_arrival_s < IDLE_TIMEOUT_S:
                urls = brokers.list_urls()
                url = urls[poll_index % len(urls)]
                header = brokers.fetch_header(
                    url, "/v1/scores?from=latest&follow=false", "Headstart-End-Offsets"
                )
                for shard, end_offset in re.findall(r"(\d+):(\d+)", header):
                    detector.add_sample(int(shard), int(end_offset), time.monotonic())

    if len(brokers.list_urls()) > 1:
        threading.Thread(target=poll_end_offsets, daemon=True).start()
    return stop_event
