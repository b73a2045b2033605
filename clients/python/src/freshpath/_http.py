"""A GET of http.client, which blocks, for an event loop."""

import asyncio
import http.client
import io
import socket
import ssl
import threading
from collections.abc import Mapping
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from urllib.parse import urlsplit

from ._connection import Stopwatch

READ_BYTES = 64 << 10
# The thread reads at most this many chunks, of up to READ_BYTES each, that the event loop has not taken.
MAX_QUEUED_CHUNK_COUNT = 32


@dataclass(frozen=True)
class ReplyHead:
    status: int
    reason: str
    headers: http.client.HTTPMessage
    since_request: Stopwatch


class BufferedResponse(http.client.HTTPResponse):
    """Each system call releases the GIL, so the default buffer of 8 KiB is slow beside a busy thread."""

    def begin(self) -> None:
        self.fp = io.BufferedReader(self.fp.detach(), READ_BYTES)
        super().begin()


class HttpRequest:
    """Runs in its own thread until the end of the reply, an error or close.

    timeout_seconds limits each operation on the socket. close interrupts all of them but the setup of the connection.
    """

    def __init__(
        self,
        url: str,
        target: str,
        headers: Mapping[str, bytes],
        ssl_context: ssl.SSLContext | None,
        timeout_seconds: float,
    ) -> None:
        self._url, self._target, self._headers = urlsplit(url), target, headers
        self._ssl_context, self._timeout_seconds = ssl_context, timeout_seconds
        self._loop = asyncio.get_running_loop()
        # The head, each chunk of the body, and then b"". An exception replaces the rest.
        self._parts: asyncio.Queue[ReplyHead | bytes | Exception] = asyncio.Queue()
        self._last_part: bytes | Exception | None = None
        self._queue_capacity = threading.Semaphore(MAX_QUEUED_CHUNK_COUNT)
        # Keeps close from shutting down a descriptor that the thread has released.
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._is_closed = False
        threading.Thread(target=self._run_request, name="freshpath-http", daemon=True).start()

    async def read_head(self) -> ReplyHead:
        if isinstance(head := await self._parts.get(), Exception):
            raise head
        assert isinstance(head, ReplyHead)
        return head

    async def read_body(self) -> bytes:
        """Return all bytes that have arrived since the last call, or b"" at the end. It must follow read_head."""
        chunks: list[bytes] = []
        while self._last_part is None and not (chunks and self._parts.empty()):
            part = await self._parts.get()
            assert not isinstance(part, ReplyHead)
            if isinstance(part, bytes) and part:
                chunks.append(part)
                self._queue_capacity.release()
            else:
                self._last_part = part
        if not chunks and isinstance(self._last_part, Exception):
            raise self._last_part
        return b"".join(chunks)

    def close(self) -> None:
        with self._lock, suppress(OSError):
            self._is_closed = True
            if self._socket is not None:
                self._socket.shutdown(socket.SHUT_RDWR)
        self._queue_capacity.release()

    def _run_request(self) -> None:
        try:
            with ExitStack() as resources:
                self._transfer_reply(resources)
        except Exception as error:
            self._publish_part(error)

    def _create_connection(self) -> http.client.HTTPConnection:
        host, port, timeout = self._url.hostname or "", self._url.port, self._timeout_seconds
        if self._url.scheme == "https":
            context = self._ssl_context or ssl.create_default_context()
            return http.client.HTTPSConnection(host, port or http.client.HTTPS_PORT, timeout=timeout, context=context)
        return http.client.HTTPConnection(host, port or http.client.HTTP_PORT, timeout=timeout)

    def _transfer_reply(self, resources: ExitStack) -> None:
        connection = self._create_connection()
        resources.callback(connection.close)
        connection.response_class = BufferedResponse
        connection.connect()
        # http.client closes its descriptor at the end of the body, without the lock. So close uses a duplicate.
        with self._lock:
            if self._is_closed:
                return
            self._socket = socket.fromfd(connection.sock.fileno(), connection.sock.family, connection.sock.type)
        resources.callback(self._release_socket)
        since_request = Stopwatch()
        connection.request("GET", self._url.path.rstrip("/") + self._target, headers=self._headers)
        response = resources.enter_context(connection.getresponse())
        self._publish_part(ReplyHead(response.status, response.reason, response.headers, since_request))
        while self._queue_capacity.acquire() and not self._is_closed:
            self._publish_part(chunk := response.read1(READ_BYTES))
            if not chunk:
                return

    def _release_socket(self) -> None:
        with self._lock:
            assert self._socket is not None
            self._socket.close()
            self._socket = None

    def _publish_part(self, part: ReplyHead | bytes | Exception) -> None:
        try:
            self._loop.call_soon_threadsafe(self._parts.put_nowait, part)
        except RuntimeError:
            # The event loop is closed.
            self.close()
