"""Watches of a mock cache."""

import asyncio
import unittest
from contextlib import closing

import freshpath
from freshpath._watch import Watch


class WatchTest(unittest.IsolatedAsyncioTestCase):
    async def test_slow_reply_causes_a_clock_probe_at_once(self) -> None:
        was_probed = asyncio.Event()

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer):
                if b"/v1/watch/clock" in await reader.read(4096):
                    was_probed.set()
                    return
                await asyncio.sleep(0.15)
                writer.write(b"HTTP/1.0 200 OK\r\nFreshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: 0\r\n\r\n")
                # Each stream ends before its regular first probe.
                await asyncio.sleep(0.5)

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            watch = Watch(options, [], 0, 0.004, lambda _: None)
            waiter = asyncio.create_task(watch.wait_for_item())
            try:
                await asyncio.wait_for(was_probed.wait(), 20)
            finally:
                waiter.cancel()
                await watch.close()
