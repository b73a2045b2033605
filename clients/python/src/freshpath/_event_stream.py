"""Requests to the HTTP interface of caches, and their server-sent events."""

import asyncio
import hashlib
import json
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, closing, suppress
from dataclasses import dataclass, field
from http import HTTPStatus
from typing import Any
from urllib.parse import urlsplit

from ._arguments import list_strings
from ._errors import ForeignSessionError, FreshpathError, InvalidError, RefusalCode, StaleError, UnauthorizedError
from ._http import HttpRequest, ReplyHead
from ._watermarks import ClockReading

# A cache answers every request within 3 s.
REPLY_TIMEOUT_SECONDS = 3.5
MAX_ERROR_BYTES = 64 << 10


@dataclass(frozen=True)
class HttpOptions:
    """How watches reach the http_address of caches, or of a load balancer before them."""

    urls: Sequence[str]
    """Such as "http://127.0.0.1:7002". A watch starts at a random one."""
    token: str | None = field(default=None, repr=False)
    ssl_context: ssl.SSLContext | None = None
    """For https URLs. The default trusts the system's authorities."""

    def __post_init__(self) -> None:
        parsed = [urlsplit(url) for url in list_strings("urls", self.urls)]
        if not parsed or not all(url.scheme in ("http", "https") and url.hostname for url in parsed):
            raise InvalidError(f"urls={self.urls!r:.200}: expected at least one, each as http://HOST:PORT or https://")
        if self.token is not None and not (isinstance(self.token, str) and self.token.isprintable()):
            raise InvalidError("token is not one line of text")


def convert_failure(fields: dict[str, Any]) -> FreshpathError:
    """Return the error for the body of an error reply. Only a StaleError is worth another attempt."""
    message = f"{fields['code']} {fields['error']}"
    if fields["code"] in ("NOAUTH", "NOPERM"):
        return UnauthorizedError(message)
    if fields["code"] == "ERR":
        return InvalidError(message)
    return StaleError(message, RefusalCode(fields.get("refusal_code", "")))


def check_cluster_hash(url: str, cluster_hash: str | None, cluster_id: str) -> None:
    """cluster_hash is None in the reply of an earlier release, and of a clock probe."""
    if cluster_hash == "unknown":
        raise StaleError(f"url={url} has not joined a cluster")
    if cluster_hash not in (None, hashlib.sha256(f"watch:{cluster_id}".encode()).hexdigest()[:16]):
        raise ForeignSessionError(f"url={url} belongs to another cluster than cluster_id={cluster_id!r}")


async def read_failure(url: str, head: ReplyHead, request: HttpRequest) -> FreshpathError:
    """Return the error of a cache, or a StaleError for any other reply, such as the error page of a proxy."""
    if head.headers.get_content_type() == "application/json":
        body = b""
        while len(body) < MAX_ERROR_BYTES and (received := await request.read_body()):
            body += received
        with suppress(ValueError):
            match json.loads(body):
                case {"code": str(), "error": str()} as fields:
                    return convert_failure(fields)
    return StaleError(f"url={url} is no cache with watches: status={head.status} {head.reason}")


@asynccontextmanager
async def send_request(
    options: HttpOptions, url: str, target: str, cluster_id: str
) -> AsyncIterator[tuple[ClockReading, HttpRequest]]:
    """Yield the cache's clock and the request, whose reply is successful."""
    headers = {"Authorization": f"Bearer {options.token}".encode()} if options.token else {}
    with closing(HttpRequest(url, target, headers, options.ssl_context, REPLY_TIMEOUT_SECONDS)) as request:
        # The connection and the reply take up to REPLY_TIMEOUT_SECONDS each.
        async with asyncio.timeout(2 * REPLY_TIMEOUT_SECONDS):
            head = await request.read_head()
            if head.status >= HTTPStatus.MULTIPLE_CHOICES or "Freshpath-Clock-Id" not in head.headers:
                raise await read_failure(url, head, request)
        check_cluster_hash(url, head.headers["Freshpath-Cluster-Hash"], cluster_id)
        clock_id, clock_ms = head.headers["Freshpath-Clock-Id"], int(head.headers["Freshpath-Clock-Ms"])
        yield ClockReading(clock_id, clock_ms, head.since_request, 1000 * head.since_request.measure_seconds()), request


class EventReader:
    def __init__(self, request: HttpRequest) -> None:
        self._request, self._unparsed = request, bytearray()

    async def read_events(self, timeout_seconds: float) -> list[tuple[str, dict[str, Any]]]:
        """Return the name and the data of each event that the next bytes complete."""
        async with asyncio.timeout(timeout_seconds):
            received = await self._request.read_body()
        if not received:
            raise ConnectionError("the cache has closed the stream")
        self._unparsed += received
        if b"\n" not in received:
            return []
        *complete, self._unparsed = self._unparsed.split(b"\n\n")
        events = [dict(line.split(": ", 1) for line in event.decode().split("\n")) for event in complete]
        return [(event["event"], json.loads(event["data"])) for event in events if "event" in event]
