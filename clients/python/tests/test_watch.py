"""Watches of a mock cache."""

import asyncio
import hashlib
import json
import time
import unittest
from contextlib import aclosing, closing, suppress
from typing import Any

from test_vectors import DIRECTORY

import freshpath
from freshpath._watch import Watch, iterate_on_loop


class WatchTest(unittest.IsolatedAsyncioTestCase):
    async def test_stream_vectors(self) -> None:
        for vector in json.loads((DIRECTORY / "watch_vectors.json").read_text())["streams"]:
            with self.subTest(vector["name"]):
                await self.wait_for_streams(vector)

    async def wait_for_streams(self, vector: dict[str, Any]) -> None:
        """Each request reaches another clock, and each stream repeats the watermark."""
        streams = asyncio.Semaphore(0)

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer), suppress(ConnectionError):
                is_stream, arrived_at = b"/v1/watch?" in await reader.read(4096), time.monotonic()
                head = f"HTTP/1.0 200 OK\r\nFreshpath-Clock-Id: {arrived_at}\r\nFreshpath-Clock-Ms: 0\r\n\r\n"
                writer.write(head.encode())
                if is_stream:
                    streams.release()
                while is_stream:
                    fields = vector["watermark"] | {"held_ms": int(1000 * (time.monotonic() - arrived_at))}
                    writer.write(f"event: watermark\ndata: {json.dumps(fields)}\n\n".encode())
                    await writer.drain()
                    await asyncio.sleep(0.1)

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            urls = [f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"] * vector["url_count"]
            watch = Watch(freshpath.HttpOptions(urls), "", [], 0, vector["max_drift"], lambda _: None)
            waiter = asyncio.create_task(watch.wait_for_item())
            try:
                async with asyncio.timeout(20):
                    for _ in range(vector["expected_stream_count"]):
                        await streams.acquire()
            finally:
                waiter.cancel()
                await watch.close()

    async def test_busy_caller_with_a_running_loop_is_refused_at_once(self) -> None:
        fields = {"status": "fresh", "as_of": 1, "age_ms": 5000, "ttl_ms": 2000, "held_ms": 0}

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer):
                await reader.read(4096)
                writer.write(b"HTTP/1.0 200 OK\r\nFreshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: 0\r\n\r\n")
                writer.write(f"event: watermark\ndata: {json.dumps(fields)}\n\n".encode())

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            watch = Watch(options, "", [], 0, 0.004, lambda _: None)
            async with asyncio.timeout(20):
                while not isinstance(watch.build_item(), freshpath.State):
                    await watch.wait_for_item()
            server.close()
            await asyncio.sleep(3)
            await watch.wait_for_item()
            self.assertIsInstance(watch.build_item(), freshpath.StaleError)
            await watch.close()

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
            watch = Watch(options, "", [], 0, 0.004, lambda _: None)
            waiter = asyncio.create_task(watch.wait_for_item())
            try:
                await asyncio.wait_for(was_probed.wait(), 20)
            finally:
                waiter.cancel()
                await watch.close()

    async def test_faster_local_clock_shortens_the_probe_interval(self) -> None:
        fields = {"status": "fresh", "as_of": 1, "age_ms": 0, "ttl_ms": 600_000, "held_ms": 0}
        probes = asyncio.Semaphore(0)

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer), suppress(ConnectionError):
                is_stream = b"/v1/watch?" in await reader.read(4096)
                writer.write(b"HTTP/1.0 200 OK\r\nFreshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: 0\r\n\r\n")
                while is_stream:
                    writer.write(f"event: watermark\ndata: {json.dumps(fields)}\n\n".encode())
                    await writer.drain()
                    await asyncio.sleep(0.1)
                probes.release()

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            watch = Watch(options, "", [], 0, 0.004, lambda _: None)
            waiter = asyncio.create_task(watch.wait_for_item())
            try:
                # At the regular interval of 10 s, the fourth probe follows after 30 s.
                async with asyncio.timeout(25):
                    for _ in range(4):
                        await probes.acquire()
            finally:
                waiter.cancel()
                await watch.close()

    async def test_invalid_floor_is_reported_after_another_refusal(self) -> None:
        fields = {"status": "refused", "refusal_code": "unavailable", "reason": "no state"}

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer):
                await reader.read(4096)
                writer.write(b"HTTP/1.0 200 OK\r\nFreshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: 0\r\n\r\n")
                writer.write(f"event: watermark\ndata: {json.dumps(fields)}\n\n".encode())

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            watch = Watch(options, "", [], 0, 0.004, lambda _: None)
            try:
                async with asyncio.timeout(20):
                    while True:
                        await watch.wait_for_item()
                        if isinstance(item := watch.build_item(), freshpath.StaleError):
                            if item.code == freshpath.RefusalCode.INVALID_FLOOR:
                                break
                            fields["refusal_code"] = "invalid_floor"
            finally:
                await watch.close()

    async def test_failed_row_is_refused_and_not_degraded(self) -> None:
        watermarks = [
            {"status": "fresh", "as_of": 1, "age_ms": 0, "ttl_ms": 100, "held_ms": 0, "max_stale_ms": 3_600_000},
            {"status": "refused", "refusal_code": "row_failed", "reason": "cents is a string"},
        ]

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer):
                await reader.read(4096)
                writer.write(b"HTTP/1.0 200 OK\r\nFreshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: 0\r\n\r\n")
                for fields in watermarks:
                    writer.write(f"event: watermark\ndata: {json.dumps(fields)}\n\n".encode())
                await reader.read()

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            watch = Watch(options, "", [], 0, 0.004, lambda _: None)
            try:
                async with asyncio.timeout(20):
                    await watch.wait_for_item()
                    while not isinstance(item := watch.build_item(), freshpath.StaleError):
                        await watch.wait_for_item()
                self.assertEqual(item.code, freshpath.RefusalCode.ROW_FAILED)
            finally:
                await watch.close()

    async def test_blocked_event_loop_causes_no_refusal(self) -> None:
        fields = {"status": "fresh", "as_of": 1, "age_ms": 5000, "ttl_ms": 1000, "held_ms": 0}

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer):
                await reader.read(4096)
                clock = f"Freshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: {int(1000 * time.monotonic())}"
                writer.write(f"HTTP/1.0 200 OK\r\n{clock}\r\n\r\n".encode())
                writer.write(f"event: watermark\ndata: {json.dumps(fields)}\n\n".encode())

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            items = iterate_on_loop(Watch(options, "", [], 0, 0.004, lambda _: None))
            async with aclosing(items), asyncio.timeout(20):
                while not isinstance(await anext(items), freshpath.State):
                    pass
                time.sleep(3)
                self.assertIsInstance(await anext(items), freshpath.State)

    async def test_cache_of_another_cluster_ends_the_watch(self) -> None:
        cluster_hashes = ["unknown", hashlib.sha256(b"watch:original").hexdigest()[:16], "0123456789abcdef"]

        async def serve_request(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer):
                if b"/v1/watch?" in await reader.read(4096) and cluster_hashes:
                    writer.write(b"HTTP/1.0 200 OK\r\nFreshpath-Clock-Id: a\r\nFreshpath-Clock-Ms: 0\r\n")
                    writer.write(f"Freshpath-Cluster-Hash: {cluster_hashes.pop(0)}\r\n\r\n".encode())

        async with await asyncio.start_server(serve_request, "127.0.0.1") as server:
            options = freshpath.HttpOptions([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"])
            with self.assertRaises(freshpath.ForeignSessionError):
                async with asyncio.timeout(20):
                    async for _ in iterate_on_loop(Watch(options, "original", [], 0, 0.004, lambda _: None)):
                        pass
        self.assertEqual(cluster_hashes, [])
