"""Requests to the HTTP interface of caches, and their server-sent events."""

import asyncio
import hashlib
import http.client
import io
import json
import ssl
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass, field
from typing import Any
from urllib.parse import urlsplit

from ._arguments import list_strings
from ._connection import Stopwatch
from ._errors import ForeignSessionError, FreshpathError, InvalidError, RefusalCode, StaleError, UnauthorizedError
from ._watermarks import ClockReading

# A cache answers every request within 3 s.
REPLY_TIMEOUT_SECONDS = 3.5
READ_BYTES = 64 << 10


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


@asynccontextmanager
async def send_request(
    options: HttpOptions, url: str, target: str, cluster_id: str
) -> AsyncIterator[tuple[ClockReading, asyncio.StreamReader]]:
    """Yield the cache's clock and the body of a successful reply. HTTP/1.0 makes that body need no decoding."""
    parsed = urlsplit(url)
    is_secure = parsed.scheme == "https"
    context = (options.ssl_context or True) if is_secure else None
    async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
        port = parsed.port or (http.client.HTTPS_PORT if is_secure else http.client.HTTP_PORT)
        reader, writer = await asyncio.open_connection(parsed.hostname, port, ssl=context)
    try:
        authorization = f"Authorization: Bearer {options.token}\r\n" if options.token else ""
        since_request = Stopwatch()
        request = f"GET {parsed.path.rstrip('/')}{target} HTTP/1.0\r\nHost: {parsed.netloc}\r\n{authorization}\r\n"
        writer.write(request.encode())
        async with asyncio.timeout(REPLY_TIMEOUT_SECONDS):
            status_line, _, lines = (await reader.readuntil(b"\r\n\r\n")).partition(b"\r\n")
            headers = http.client.parse_headers(io.BytesIO(lines))
            if headers.get_content_type() == "application/json":
                raise convert_failure(json.loads(await reader.readexactly(int(headers["Content-Length"]))))
        if "Freshpath-Clock-Id" not in headers:
            raise StaleError(f"url={url} is no cache with watches: {status_line.decode(errors='replace')}")
        check_cluster_hash(url, headers["Freshpath-Cluster-Hash"], cluster_id)
        yield ClockReading(headers["Freshpath-Clock-Id"], int(headers["Freshpath-Clock-Ms"]), since_request), reader
    finally:
        writer.transport.abort()


class EventReader:
    def __init__(self, reader: asyncio.StreamReader) -> None:
        self._reader, self._unparsed = reader, bytearray()

    async def read_events(self, timeout_seconds: float) -> list[tuple[str, dict[str, Any]]]:
        """Return the name and the data of each event that the next bytes complete."""
        async with asyncio.timeout(timeout_seconds):
            received = await self._reader.read(READ_BYTES)
        if not received:
            raise ConnectionError("the cache has closed the stream")
        self._unparsed += received
        if b"\n" not in received:
            return []
        *complete, self._unparsed = self._unparsed.split(b"\n\n")
        events = [dict(line.split(": ", 1) for line in event.decode().split("\n")) for event in complete]
        return [(event["event"], json.loads(event["data"])) for event in events if "event" in event]
