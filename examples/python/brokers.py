"""Broker discovery and failover, shared by the other examples."""

from __future__ import annotations

import argparse
import contextlib
import email.utils
import http.client
import ipaddress
import json
import random
import re
import ssl
import threading
import time
import urllib.parse
from pathlib import Path
from typing import Any, BinaryIO

# An idle stream carries a keep-alive about every 200 ms, so 600 ms of silence is a failure.
ATTEMPT_TIMEOUT_S = 0.6
MAX_ATTEMPT_TIMEOUT_S = 10
POLL_TIMEOUT_S = 0.2
DISCOVERY_TIMEOUT_S = 15
DISCOVERY_INTERVAL_S = 10
RETRY_TIMEOUT_S = 120
NETWORK_ERRORS = (OSError, http.client.HTTPException)
# What proxies answer while they have no route or upstream, besides 408, 429 and 5xx.
PROXY_OUTAGE_STATUSES = {404, 421, 425, 499}
HOST_NAME = re.compile(r"[\w-]{1,63}(\.[\w-]{1,63})*\.?", re.ASCII)
NUMERIC_HOST = re.compile(r"[0-9.]+|0x[0-9a-f]+")
LOOPBACK_HOST = re.compile(r"localhost|127\.[0-9.]+|::1")


class RequestError(Exception):
    """A request failed, and a retry cannot help."""


class RejectedError(RequestError):
    """A broker or a proxy refused a request. problem is a broker's JSON body, or else empty."""

    def __init__(self, status: int, problem: dict[str, Any]) -> None:
        detail = problem.get("detail", "the response is not from a Headstart broker")
        super().__init__(f"HTTP {status}: {detail}")
        self.status = status
        self.problem = problem


class _HeaderReader:
    """Raises at the end of the connection, which http.client takes for the end of the headers."""

    def __init__(self, stream: BinaryIO) -> None:
        self._stream = stream

    def readline(self, limit: int = -1) -> bytes:
        line = self._stream.readline(limit)
        if not line.endswith(b"\n"):
            raise http.client.HTTPException("the connection closed before the headers ended")
        return line

    def close(self) -> None:
        self._stream.close()


class _StrictResponse(http.client.HTTPResponse):
    def begin(self) -> None:
        stream = self.fp
        self.fp = _HeaderReader(stream)
        try:
            super().begin()
        finally:
            self.fp = self.fp and stream


class _TlsConnection(http.client.HTTPConnection):
    """Unlike HTTPSConnection, it omits a name's final dot, as certificates do."""

    default_port = http.client.HTTPS_PORT

    def __init__(self, authority: str, timeout_s: float, context: ssl.SSLContext | None) -> None:
        super().__init__(authority, timeout=timeout_s)
        self._tls_context = context or ssl.create_default_context()

    def connect(self) -> None:
        super().connect()
        self.sock = self._tls_context.wrap_socket(self.sock, server_hostname=self.host.rstrip("."))


def _parse_object(body: bytes) -> dict[str, Any]:
    """Returns an empty dictionary unless body is a JSON object."""
    try:
        document = json.loads(body)
    except ValueError:
        return {}
    return document if isinstance(document, dict) else {}


def _parse_retry_after_s(value: str) -> float:
    if value.isascii() and value.isdigit():
        return int(value)
    date = email.utils.parsedate_tz(value)
    return 1 if date is None else max(0, email.utils.mktime_tz(date) - time.time())


def is_usable_from(seed_url: str, listed_url: str) -> bool:
    """A listed URL must not drop TLS, and a remote cluster's loopback address is not ours."""
    seed, listed = urllib.parse.urlsplit(seed_url), urllib.parse.urlsplit(listed_url)
    return seed.scheme == listed.scheme and (
        bool(LOOPBACK_HOST.fullmatch(seed.hostname or ""))
        or not LOOPBACK_HOST.fullmatch(listed.hostname or "")
    )


def _parse_url(text: str) -> str:
    """Refuses at once what no attempt could open, and addresses that resolvers read differently."""
    try:
        url = urllib.parse.urlsplit(text)
        host = url.hostname or ""
        if ":" in host or NUMERIC_HOST.fullmatch(host):
            ipaddress.ip_address(host)
        elif not HOST_NAME.fullmatch(host):
            raise ValueError("the host is no name or address")
        if url.port == 0 or url.username or url.path.strip("/") or url.query:
            raise ValueError("it has port 0, a user, a path or a query")
    except ValueError as error:
        message = f"expected http://HOST:PORT or https://HOST:PORT, found {text}: {error}"
        raise argparse.ArgumentTypeError(message) from error
    return text


def add_broker_arguments(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--url", action="append", required=True, type=_parse_url, help="a broker; may be repeated"
    )
    parser.add_argument("--credentials", type=Path, help="a directory with ca.pem and the token")
    parser.add_argument(
        "--no-discovery",
        dest="discovery",
        action="store_false",
        help="use only the given URLs, as behind a proxy or a tunnel",
    )


class Brokers:
    """One connection at a time to one of a cluster's brokers. Not thread-safe."""

    def __init__(
        self, urls: list[str], credentials_directory: Path | None, role: str, discovery: bool = True
    ) -> None:
        """role is "produce" or "consume", and selects the token."""
        self._seed_urls = list(urls)
        self._listed_urls: list[str] = []
        self._urls = list(urls)
        self._connection = None
        self._headers = {}
        self._tls_context = None
        self._has_reached_broker = False
        self._has_seen_broker_header = False  # Brokers before 0.5 do not send Headstart-Broker.
        self._failure_count = 0
        self._first_failure_time = 0.0
        self.total_failure_count = 0
        self.last_timeline_id = ""  # The header Headstart-Timeline of the latest success.
        self._retry_timeout_s = DISCOVERY_TIMEOUT_S
        if credentials_directory:
            token = (credentials_directory / f"{role}.token").read_text().strip()
            self._headers["Authorization"] = f"Bearer {token}"
            self._tls_context = ssl.create_default_context(cafile=credentials_directory / "ca.pem")
        if discovery:
            target = "/v1/brokers" if role == "produce" else "/v1/status"
            self._store_listed_urls(self.request_json("GET", target, {"brokers"}))
            self._urls = self.list_urls()
            threading.Thread(target=self._repeat_discovery, args=(target,), daemon=True).start()
        self._retry_timeout_s = RETRY_TIMEOUT_S

    def request_json(
        self,
        method: str,
        target: str,
        expected_fields: set[str],
        body: bytes | None = None,
        start_time: float | None = None,
        headers: dict[str, str] | None = None,
    ) -> dict[str, Any]:
        """Returns the JSON object of the first success that has one of expected_fields."""
        while True:
            response = self.open_response(method, target, body, start_time, headers)
            try:
                document = _parse_object(response.read())
            except NETWORK_ERRORS as error:
                self.record_failure(error)
                continue
            if expected_fields & document.keys():
                self.record_success()
                return document
            self.record_foreign_answer(response.status)

    def open_response(
        self,
        method: str,
        target: str,
        body: bytes | None = None,
        start_time: float | None = None,
        headers: dict[str, str] | None = None,
    ) -> http.client.HTTPResponse:
        """Sends the same bytes to one broker after another, until one serves the request.

        start_time is the Unix time of a batch's first attempt. With the batch's age, a broker
        refuses a retry that it cannot deduplicate. Returns a 2xx response, and raises RejectedError
        for a broker's 429 or an answer that a retry cannot change.
        """
        untrusted_urls: set[str] = set()
        while True:
            query = ""
            if start_time is not None:
                query = ("&" if "?" in target else "?") + f"age_ms={max(0, int(1000 * (time.time() - start_time)))}"
            try:
                self._connection = self._connection or self._create_connection(
                    self._urls[0], self._get_timeout_s()
                )
                self._connection.request(method, target + query, body, {**self._headers, **(headers or {})})
                response = self._connection.getresponse()
                self._has_seen_broker_header |= "Headstart-Broker" in response.headers
                if response.status // 100 == 2:
                    self.last_timeline_id = response.getheader("Headstart-Timeline", "")
                    if self._connection.sock:
                        self._connection.sock.settimeout(ATTEMPT_TIMEOUT_S)
                    return response
                self._prepare_retry(response)
            except ssl.SSLCertVerificationError as error:
                untrusted_urls.add(self._urls[0])
                if untrusted_urls.issuperset(self._urls):
                    raise RequestError(f"{self._urls[0]}: {error}") from error
                self.record_failure(error)
            except NETWORK_ERRORS as error:
                self.record_failure(error)

    def _prepare_retry(self, response: http.client.HTTPResponse) -> None:
        status, problem = response.status, _parse_object(response.read())
        is_proxy_answer = self._has_seen_broker_header and "Headstart-Broker" not in response.headers
        if status == 408 or status >= 500:
            self.record_failure(f"HTTP {status}")
        elif status == 429 and "retry_after_ms" not in problem:
            self.record_failure("HTTP 429")
            remaining_s = self._first_failure_time + self._retry_timeout_s - time.monotonic()
            time.sleep(max(0, min(_parse_retry_after_s(response.getheader("Retry-After", "")), remaining_s)))
        elif status == 429 or (not is_proxy_answer and isinstance(problem.get("detail"), str)):
            self.record_success()
            raise RejectedError(status, problem)
        elif status < 400 or status in PROXY_OUTAGE_STATUSES:
            self.record_foreign_answer(status)
        else:
            raise RejectedError(status, {})

    def record_foreign_answer(self, status: int) -> None:
        """Until a broker has answered, another server's 404 or page means a wrong URL."""
        error = RejectedError(status, {})
        if not self._has_reached_broker:
            raise error
        self.record_failure(error)

    def record_success(self) -> None:
        self._has_reached_broker = True
        self._failure_count = 0

    def record_failure(self, cause: Exception | str) -> None:
        """Moves to the next broker, or raises RequestError once failures outlast the retry timeout."""
        if self._failure_count == 0:
            self._first_failure_time = time.monotonic()
        elif time.monotonic() - self._first_failure_time > self._retry_timeout_s:
            raise RequestError(f"no answer for {self._retry_timeout_s} s; {self._urls[0]}: {cause}")
        self._failure_count += 1
        self.total_failure_count += 1
        self.select_next_broker()
        if self._failure_count % len(self._urls) == 0:
            time.sleep(0.1)

    def select_next_broker(self) -> None:
        if self._connection:
            self._connection.close()
            self._connection = None
        known_urls = self.list_urls()
        new_urls = [url for url in known_urls if url not in self._urls]
        rotated_urls = [*self._urls[1:], *new_urls, self._urls[0]]
        self._urls = [url for url in rotated_urls if url in known_urls]

    def list_urls(self) -> list[str]:
        """Returns the given and the listed URLs. Any thread may call this."""
        return list(dict.fromkeys(self._seed_urls + self._listed_urls))

    def fetch_header(self, url: str, target: str, name: str) -> str:
        """Asks one broker once, and returns "" after any failure. Any thread may call this."""
        with contextlib.closing(self._create_connection(url, POLL_TIMEOUT_S)) as connection:
            try:
                connection.request("GET", target, headers=self._headers)
                with connection.getresponse() as response:
                    return response.getheader(name, "")
            except NETWORK_ERRORS:
                return ""

    def _store_listed_urls(self, document: dict[str, Any]) -> None:
        urls = [
            broker["url"]
            for broker in document.get("brokers", [])
            if any(is_usable_from(seed, broker["url"]) for seed in self._seed_urls)
        ]
        self._listed_urls = urls or self._listed_urls

    def _repeat_discovery(self, target: str) -> None:
        """Follows the replacement of brokers. A random one answers, because its list may be stale."""
        while True:
            time.sleep(DISCOVERY_INTERVAL_S)
            urls = self._listed_urls or self._seed_urls
            for url in random.sample(urls, len(urls)):
                with contextlib.closing(self._create_connection(url, ATTEMPT_TIMEOUT_S)) as connection:
                    try:
                        connection.request("GET", target, headers=self._headers)
                        response = connection.getresponse()
                        if response.status == 200:
                            self._store_listed_urls(_parse_object(response.read()))
                            break
                    except NETWORK_ERRORS:
                        pass

    def _get_timeout_s(self) -> float:
        round_count = self._failure_count // len(self._urls)
        return min(ATTEMPT_TIMEOUT_S * (1 + round_count), MAX_ATTEMPT_TIMEOUT_S)

    def _create_connection(self, broker_url: str, timeout_s: float) -> http.client.HTTPConnection:
        url = urllib.parse.urlsplit(broker_url)
        if url.scheme != "https" and (url.scheme != "http" or self._tls_context):
            raise RequestError(f"{url.geturl()}: expected https://, or http:// without credentials")
        if url.scheme == "http":
            connection = http.client.HTTPConnection(url.netloc, timeout=timeout_s)
        else:
            connection = _TlsConnection(url.netloc, timeout_s, self._tls_context)
        connection.response_class = _StrictResponse
        return connection
