"""Watches through a mock proxy."""

import asyncio
import json
import threading
import unittest
from contextlib import aclosing, closing, suppress
from unittest import mock

import freshpath
from freshpath._watch import Watch, iterate_on_loop

STREAM_HEAD = b"HTTP/1.1 200 OK\r\nFreshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: 0\r\nTransfer-Encoding: chunked\r\n\r\n"
EVENTS = (
    b'event: row\ndata: {"key":"price:1","found":true,"value":"5","version":1}\n\n'
    b'event: watermark\ndata: {"status":"fresh","as_of":1,"age_ms":0,"ttl_ms":60000,"held_ms":0,"max_stale_ms":0}\n\n'
)


def encode_json_error(body: bytes, has_length: bool = True) -> bytes:
    length = b"Content-Length: %d\r\n" % len(body) if has_length else b""
    return b"HTTP/1.1 502 Bad Gateway\r\nContent-Type: application/json\r\n" + length + b"\r\n" + body


class ProxyTest(unittest.IsolatedAsyncioTestCase):
    async def read_first_state(self, error_replies: list[bytes]) -> freshpath.State:
        """The proxy requires HTTP/1.1. It sends each of error_replies once, and then a chunk for each byte."""

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer), suppress(OSError, EOFError):
                if b" HTTP/1.1\r\n" not in await reader.readuntil(b"\r\n\r\n"):
                    writer.write(b"HTTP/1.1 426 Upgrade Required\r\n\r\n")
                elif error_replies:
                    writer.write(error_replies.pop())
                else:
                    writer.write(STREAM_HEAD + b"".join(b"1\r\n%c\r\n" % byte for byte in EVENTS))
                    await reader.read()

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server, asyncio.timeout(20):
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            async with aclosing(iterate_on_loop(Watch(options, "", [], 0, 0.004, lambda _: None))) as items:
                return await anext(item async for item in items if isinstance(item, freshpath.State))

    async def test_chunked_stream_gives_a_state(self) -> None:
        self.assertEqual((await self.read_first_state([])).rows, {"price:1": ("price:1", b"5", 1)})

    async def test_error_pages_are_retried(self) -> None:
        bodies = [b'{"message":"Bad Gateway"}', b'{"code":502}', b"[]", b"null", b"<html>"]
        replies = [*map(encode_json_error, bodies), encode_json_error(b"{}", has_length=False), b"no HTTP\r\n"]
        replies += [STREAM_HEAD + b"ff\r\nevent", b""]
        await self.read_first_state(replies)
        self.assertEqual(replies, [])

    async def test_cache_error_without_a_length_ends_the_watch(self) -> None:
        body = json.dumps({"code": "NOAUTH", "error": "the token is unknown"}).encode()
        with self.assertRaises(freshpath.UnauthorizedError):
            await self.read_first_state([encode_json_error(body, has_length=False)])

    async def test_closed_watch_leaves_no_thread(self) -> None:
        with mock.patch("freshpath._event_stream.REPLY_TIMEOUT_SECONDS", 60):
            await self.read_first_state([])
        for thread in threading.enumerate():
            if thread.name == "freshpath-http":
                # The event loop is blocked, so the proxy cannot close the connection.
                thread.join(10)
                self.assertFalse(thread.is_alive())
