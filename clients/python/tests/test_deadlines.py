"""AsyncClient on a mock Redis client whose commands fail or get no reply."""

import asyncio
import json
import socket
import threading
import time
import unittest
from typing import Any
from unittest import mock

import redis
import redis.asyncio
from redis._parsers import Encoder
from test_vectors import VECTORS

import freshpath
from freshpath._connection import Connection

CALL_COUNT = 20


class DeadlineTest(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.calls: asyncio.Queue[asyncio.Future[str]] = asyncio.Queue()
        self.client = self.create_client(redis.asyncio.Redis)
        for name in ("REFRESH_INTERVAL_SECONDS", "MIN_REFRESH_INTERVAL_SECONDS"):
            self.enterContext(mock.patch(f"freshpath._connection.{name}", 0))
        creation = asyncio.create_task(self.client.create_session())
        (await self.wait_for_call()).set_result(json.dumps(VECTORS["description"]))
        self.session = await creation

    def create_client(self, redis_class: type) -> freshpath.AsyncClient:
        async def execute_command(*_arguments: Any, **_options: Any) -> str:
            self.calls.put_nowait(reply := asyncio.get_running_loop().create_future())
            return str(await reply)

        redis_client = mock.Mock(spec=redis_class, execute_command=execute_command, get_nodes=lambda: ["a", "b"])
        redis_client.connection_pool = mock.Mock(get_connection=execute_command)
        redis_client.get_encoder.return_value = Encoder("utf-8", "strict", False)  # type: ignore[no-untyped-call]
        return freshpath.AsyncClient(redis_client)

    async def wait_for_call(self) -> asyncio.Future[str]:
        return await asyncio.wait_for(self.calls.get(), 10)

    async def assert_canceled(self, reply: asyncio.Future[str]) -> None:
        await asyncio.wait([reply], timeout=10)
        self.assertTrue(reply.cancelled())

    async def test_concurrent_reads_share_a_failure(self) -> None:
        with mock.patch("freshpath._async_connection.REFRESH_SHARING_SECONDS", 60, create=True):
            reads = asyncio.gather(*(self.session.get("price:1") for _ in range(CALL_COUNT)), return_exceptions=True)
            (await self.wait_for_call()).set_exception(error := redis.TimeoutError())
            self.assertEqual(await asyncio.wait_for(reads, 10), [error] * CALL_COUNT)

    async def test_canceled_read_leaves_no_thread_or_command(self) -> None:
        threads = set(threading.enumerate())
        read = asyncio.create_task(self.session.get("price:1"))
        reply = await self.wait_for_call()
        read.cancel()
        await self.assert_canceled(reply)
        self.assertLessEqual(set(threading.enumerate()), threads)

    async def test_refresh_outlasts_a_canceled_read(self) -> None:
        with mock.patch("freshpath._async_connection.ABANDONED_REFRESH_SECONDS", 60, create=True):
            read = asyncio.create_task(self.session.get("price:1"))
            reply = await self.wait_for_call()
            read.cancel()
            await asyncio.wait([reply], timeout=0.1)
            self.assertFalse(reply.done())

    async def test_canceled_call_does_not_cancel_another(self) -> None:
        first, second = (asyncio.create_task(self.client.create_session()) for _ in range(2))
        reply = await self.wait_for_call()
        first.cancel()
        await asyncio.wait([first])
        for call in [reply, *(self.calls.get_nowait() for _ in range(self.calls.qsize()))]:
            if not call.done():
                call.set_result(json.dumps(VECTORS["description"]))
        await asyncio.wait_for(second, 10)

    async def test_unanswered_refresh_does_not_block_later_calls(self) -> None:
        with mock.patch("freshpath._async_connection.REFRESH_SHARING_SECONDS", 0, create=True):
            blocked = asyncio.create_task(self.client.create_session())
            self.addCleanup(blocked.cancel)
            await self.wait_for_call()
            later = asyncio.create_task(self.client.create_session())
            (await self.wait_for_call()).set_result(json.dumps(VECTORS["description"]))
            await later

    async def test_reply_cancels_the_hedged_command(self) -> None:
        creation = asyncio.create_task(self.create_client(redis.asyncio.RedisCluster).create_session())
        unanswered = await self.wait_for_call()
        (await self.wait_for_call()).set_result(json.dumps(VECTORS["description"]))
        await creation
        await self.assert_canceled(unanswered)

    async def test_commit_timeout_cancels_the_command(self) -> None:
        with mock.patch("freshpath._commit.COMMIT_TIMEOUT_SECONDS", 2):
            commit = asyncio.create_task(self.session.commit(deletes=["price:1"]))
            reply = await self.wait_for_call()
            with self.assertRaises(freshpath.UnknownOutcomeError):
                await commit
        await self.assert_canceled(reply)

    async def test_commit_timeout_cancels_the_handshake(self) -> None:
        with mock.patch("freshpath._commit.COMMIT_TIMEOUT_SECONDS", 2):
            commit = asyncio.create_task(self.session.commit(deletes=["price:1"]))
            (await self.wait_for_call()).set_result(json.dumps(VECTORS["description"]))
            handshake = await self.wait_for_call()
            with self.assertRaises(freshpath.UnknownOutcomeError):
                await commit
        await self.assert_canceled(handshake)


class BlockingDeadlineTest(unittest.TestCase):
    def test_silent_cache_keeps_only_one_abandoned_describe(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=CALL_COUNT))
        connection = Connection(redis.Redis("127.0.0.1", listener.getsockname()[1], socket_timeout=None))
        self.enterContext(mock.patch("freshpath._connection.SILENT_CACHE_TIMEOUT_SECONDS", 0.1, create=True))
        earlier_threads = set(threading.enumerate())
        for _ in range(5):
            with self.assertRaises(redis.TimeoutError):
                connection.load_description(timeout_seconds=0.01)
        deadline = time.monotonic() + 20
        while len(set(threading.enumerate()) - earlier_threads) > 1:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)
