"""Watches and the client for asyncio. TestClientLibraries in test/e2e runs these against a cluster."""

import asyncio
import os
import ssl
import time
import unittest
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import aclosing, closing, suppress
from typing import Any, TypeVar
from unittest import mock
from urllib.parse import urlsplit

import redis
import redis.asyncio
from test_cluster import CA_FILE, OPTIONS, create_tracer

import freshpath

Value = TypeVar("Value")
URLS = os.environ["FRESHPATH_TEST_URLS"].split(",")
Items = AsyncIterator[freshpath.State | freshpath.StaleError]


def create_http_options(urls: list[str]) -> freshpath.HttpOptions:
    return freshpath.HttpOptions(urls, OPTIONS.get("password"), ssl.create_default_context(cafile=CA_FILE))


async def retry_while_stale(read: Callable[[], Awaitable[Value]]) -> Value:
    async with asyncio.timeout(60):
        while True:
            with suppress(freshpath.StaleError):
                return await read()


async def wait_for_item(items: Items, is_expected: Callable[[Any], object]) -> Any:
    async with asyncio.timeout(60):
        while not is_expected(item := await anext(items)):
            pass
    return item


async def wait_for_changes(items: Items) -> freshpath.State:
    state: freshpath.State = await wait_for_item(items, lambda item: getattr(item, "changes", None))
    return state


class BlockingWatchTest(unittest.TestCase):
    def test_watch_follows_the_session_and_merges_changes(self) -> None:
        with redis.Redis(**OPTIONS) as redis_client:
            client, key = freshpath.Client(redis_client, http=create_http_options(URLS)), f"price:{self.id()} &?"
            session = client.create_session()
            index = session.commit(sets={key: b"\xff"})
            with closing(session.watch(keys=[key])) as items:
                states = (item for item in items if isinstance(item, freshpath.State))
                self.assertEqual(next(states).rows, {key: (key, b"\xff", index)})
                index = client.create_session().commit(deletes=[key])
                state = next(state for state in states if state.changes)
                self.assertEqual((state.rows, state.changes), ({}, {key: None}))
                self.assertGreaterEqual(session.get_floor("prices"), index)
            with self.assertRaisesRegex(freshpath.InvalidError, "hash tag"):
                next(session.watch(prefixes=["price:"]))
            with self.assertRaisesRegex(freshpath.InvalidError, "argument http"):
                freshpath.Client(redis_client).create_session().watch(keys=[key])


class StandaloneTest(unittest.IsolatedAsyncioTestCase):
    redis_class: Any = redis.asyncio.Redis

    async def asyncSetUp(self) -> None:
        self.redis = self.redis_class(**OPTIONS)
        self.addAsyncCleanup(self.redis.aclose)
        self.client = freshpath.AsyncClient(self.redis, http=create_http_options(URLS))
        self.session, self.prefix = await self.client.create_session(), f"price:{{{self.id()}}}:"

    async def test_reads_follow_commits(self) -> None:
        keys = [f"{self.prefix}{number}" for number in range(8)]
        indexes = await asyncio.gather(*(self.session.commit(sets={key: key}) for key in keys))
        session = await self.client.resume_session(self.session.encode_token())
        page = await retry_while_stale(lambda: session.get_range(self.prefix))
        self.assertEqual(page.rows, [(key, key.encode(), index) for key, index in zip(keys, indexes, strict=True)])
        self.assertEqual((await retry_while_stale(lambda: session.get(keys[0]))).version, indexes[0])
        self.assertEqual(len(await session.get_many(keys, snapshot=True)), len(keys))
        with self.assertRaises(freshpath.ConflictError):
            await session.commit(if_versions={keys[0]: 0}, deletes=keys)
        with self.assertRaises(freshpath.InvalidError):
            await session.get_range("price:")
        browser = await self.client.resume_cookies({}, secrets=["a"])
        browser.raise_floor("prices", indexes[0])
        self.assertEqual(len(browser.list_cookie_headers()), 1)

    async def test_reads_have_spans(self) -> None:
        tracer, exporter = create_tracer()
        session = await freshpath.AsyncClient(self.redis, tracer=tracer).create_session()
        await retry_while_stale(lambda: session.get(self.prefix))
        attributes = exporter.get_finished_spans()[-1].attributes
        self.assertEqual((attributes["freshpath.paths"], attributes["freshpath.status"]), (("prices",), "fresh"))

    async def test_canceled_commit_ends_before_the_next(self) -> None:
        await self.session.commit(deletes=[self.prefix])
        send_command: Any = redis.asyncio.connection.AbstractConnection.send_command
        is_sending = asyncio.Event()

        async def delay_command(connection: Any, *arguments: Any, **options: Any) -> None:
            if arguments[0] == "FCOMMIT" and not is_sending.is_set():
                is_sending.set()
                await asyncio.sleep(0.3)
            await send_command(connection, *arguments, **options)

        with mock.patch.object(redis.asyncio.connection.AbstractConnection, "send_command", delay_command):
            first = asyncio.create_task(self.session.commit(sets={self.prefix: "first"}))
            await is_sending.wait()
            first.cancel()
            with self.assertRaises(asyncio.CancelledError):
                await first
        self.assertEqual((await retry_while_stale(lambda: self.session.get(self.prefix))).value, b"first")


class ClusterModeTest(StandaloneTest):
    redis_class = redis.asyncio.RedisCluster

    async def test_watch_notices_silence_and_resumes(self) -> None:
        is_forwarding, cache = asyncio.Event(), urlsplit(URLS[0])

        async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            with closing(writer), suppress(OSError):
                while (received := await reader.read(1 << 16)) and await is_forwarding.wait():
                    writer.write(received)

        async def forward_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            cache_reader, cache_writer = await asyncio.open_connection(cache.hostname, cache.port)
            with suppress(asyncio.CancelledError):
                await asyncio.gather(copy_bytes(reader, cache_writer), copy_bytes(cache_reader, writer))

        proxy = await asyncio.start_server(forward_connection, "127.0.0.1")
        self.addCleanup(proxy.close)
        url = f"{cache.scheme}://127.0.0.1:{proxy.sockets[0].getsockname()[1]}"
        session = await freshpath.AsyncClient(self.redis, http=create_http_options([url])).create_session()
        kept, removed, added = (self.prefix + name for name in "abc")
        await session.commit(sets={kept: "1", removed: "2"})
        is_forwarding.set()
        async with aclosing(session.watch(prefixes=[self.prefix], budget_ms=1000)) as items:
            state = await wait_for_changes(items)
            self.assertEqual(sorted(state.rows), [kept, removed])
            is_forwarding.clear()
            index = await self.session.commit(sets={added: "3"}, deletes=[removed])
            committed_at = time.monotonic()
            while isinstance(item := await anext(items), freshpath.State):
                self.assertLess(item.as_of, index)
            self.assertLess(time.monotonic() - committed_at, 5)
            # The first connection is then given up, so the rows come from a reset.
            await asyncio.sleep(1)
            is_forwarding.set()
            state = await wait_for_changes(items)
            self.assertEqual(state.changes, {removed: None, added: (added, b"3", index)})
            self.assertEqual(sorted(state.rows), [kept, added])
