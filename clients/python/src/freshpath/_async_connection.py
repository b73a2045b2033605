"""A Connection whose sockets are those of a redis.asyncio client."""

import asyncio
import contextlib
import threading
import time
from collections.abc import Callable, Coroutine, Iterable, Iterator
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any, TypeVar

import redis
import redis.asyncio

from ._connection import (
    CALL_ERRORS,
    DESCRIBE_HEDGE_SECONDS,
    REPLY_POLL_SECONDS,
    CommitSender,
    Connection,
    Description,
    NotSentError,
    Stopwatch,
    create_describe_timeout_error,
    list_options,
    raise_translated,
    run_in_background,
)

# Replaces the socket_timeout of the client, and exceeds the timeout of any commit.
MAX_REPLY_SECONDS = 60.0
# A later call starts its own refresh, so that a dead connection does not block all calls that follow.
REFRESH_SHARING_SECONDS = 0.5
# A refresh outlasts its calls by this long, so that calls with a shorter timeout than a handshake get a connection.
ABANDONED_REFRESH_SECONDS = 3.0

Value = TypeVar("Value")


@dataclass
class Refresh:
    """A task that fetches the description, and the number of calls that await it."""

    task: asyncio.Task[Description]
    started_at: float = field(default_factory=time.monotonic)
    waiter_count: int = 0

    def is_shareable(self) -> bool:
        return not self.task.done() and time.monotonic() - self.started_at < REFRESH_SHARING_SECONDS

    def discard_if_abandoned(self) -> None:
        if self.waiter_count == 0:
            discard_task(self.task)


def retrieve_exception(task: asyncio.Task[Any]) -> None:
    """Keep asyncio from logging the exception of task, which has ended, as never retrieved."""
    if not task.cancelled():
        task.exception()


def discard_task(task: asyncio.Task[Any]) -> None:
    task.cancel()
    task.add_done_callback(retrieve_exception)


class AsyncConnection(Connection):
    """Reads run on the event loop. Commits run in threads, and pass their commands to it."""

    def __init__(self, redis_client: redis.asyncio.Redis | redis.asyncio.RedisCluster) -> None:
        super().__init__(redis_client)
        self._is_cluster = isinstance(redis_client, redis.asyncio.RedisCluster)
        self._loop: asyncio.AbstractEventLoop | None = None
        self._refresh: Refresh | None = None

    async def call_async(self, *arguments: str | bytes | int, node: Any = None) -> Any:
        try:
            return await self._redis.execute_command(*self._keep_text_exact(arguments), **list_options(node))
        except CALL_ERRORS as error:
            raise_translated(error)

    async def load_description_async(self, keys: Iterable[str] = ()) -> Description:
        """Concurrent calls share a refresh and its error. It is canceled some time after the last has ended."""
        if (known := self.find_description(keys)) is not None:
            return known
        if (refresh := self._refresh) is None or not refresh.is_shareable():
            refresh = self._refresh = Refresh(asyncio.create_task(self._refresh_description()))
        refresh.waiter_count += 1
        try:
            return await asyncio.shield(refresh.task)
        finally:
            refresh.waiter_count -= 1
            if refresh.waiter_count == 0 and not refresh.task.done():
                refresh.task.add_done_callback(retrieve_exception)
                asyncio.get_running_loop().call_later(ABANDONED_REFRESH_SECONDS, refresh.discard_if_abandoned)

    async def _refresh_description(self) -> Description:
        """Store the first reply. Each further cache is asked after a failure, or after DESCRIBE_HEDGE_SECONDS."""
        if self._is_cluster and not self._redis.get_nodes():
            try:
                await self._redis.initialize()
            except CALL_ERRORS as error:
                raise_translated(error)
        nodes, pending, since_request = self.list_nodes(), set[asyncio.Task[Any]](), Stopwatch()
        try:
            while True:
                if nodes:
                    pending.add(asyncio.create_task(self.call_async("FDESCRIBE", node=nodes.pop())))
                delay = DESCRIBE_HEDGE_SECONDS if nodes else None
                replies, pending = await asyncio.wait(pending, timeout=delay, return_when=asyncio.FIRST_COMPLETED)
                for reply in sorted(replies, key=lambda reply: reply.exception() is not None):
                    if reply.exception() is None or not (nodes or pending):
                        return self._store_description(reply.result(), since_request)
        finally:
            for call in pending:
                discard_task(call)

    def load_description(self, keys: Iterable[str] = (), timeout_seconds: float | None = None) -> Description:
        if (known := self.find_description(keys)) is not None:
            return known
        description = self._submit(self.load_description_async(keys))
        try:
            return description.result(timeout_seconds)
        except TimeoutError:
            description.cancel()
            raise create_describe_timeout_error(timeout_seconds) from None

    async def run_blocking(self, function: Callable[[], Value]) -> Value:
        """A cancellation takes effect only when function has ended."""
        self._loop = asyncio.get_running_loop()
        result, cancellation = asyncio.wrap_future(run_in_background(function)), None
        # A result that nobody awaits any more is not logged as lost.
        result.add_done_callback(asyncio.Future.exception)
        while not result.done():
            try:
                await asyncio.wait([result])
            except asyncio.CancelledError as error:
                cancellation = error
        if cancellation is not None:
            raise cancellation
        return result.result()

    def _submit(self, coroutine: Coroutine[Any, Any, Value]) -> futures.Future[Value]:
        assert self._loop is not None
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    async def _acquire_connection(self, node: Any) -> Any:
        if node is None:
            return await self._redis.connection_pool.get_connection()
        connection = node.acquire_connection()
        try:
            await node.disconnect_if_needed(connection)
            await connection.connect()
        except BaseException:
            node.release(connection)
            raise
        return connection

    async def _acquire_commit_connection(self, node: Any, has_ended: threading.Event) -> Any:
        """A paused cache accepts a connection and never answers its handshake."""
        acquisition = asyncio.create_task(self._acquire_connection(node))
        while not acquisition.done():
            if has_ended.is_set():
                acquisition.cancel()
            await asyncio.wait([acquisition], timeout=REPLY_POLL_SECONDS)
        if acquisition.cancelled():
            raise redis.TimeoutError("the commit has ended before its connection was established")
        return acquisition.result()

    async def _release_connection(self, node: Any, connection: Any, lacks_reply: bool) -> None:
        if lacks_reply:
            await connection.disconnect(nowait=True)
        if node is None:
            await self._redis.connection_pool.release(connection)
        else:
            node.release(connection)

    @contextlib.contextmanager
    def _open_commit_connection(self, node: Any, has_ended: threading.Event) -> Iterator[tuple[Any, CommitSender]]:
        try:
            connection = self._submit(self._acquire_commit_connection(node, has_ended)).result()
        except redis.RedisError as error:
            raise NotSentError(error) from error
        lacks_reply = False

        async def exchange(arguments: list[bytes]) -> int:
            await connection.send_command("FCOMMIT", *arguments)
            if (reply := await connection.read_response(timeout=MAX_REPLY_SECONDS)) is None:
                await connection.disconnect(nowait=True)
                raise redis.TimeoutError("the cache has not answered the commit")
            return int(reply)

        def send_commit(arguments: list[bytes]) -> int:
            nonlocal lacks_reply
            reply = self._submit(exchange(arguments))
            while not futures.wait([reply], REPLY_POLL_SECONDS).done:
                if lacks_reply := has_ended.is_set():
                    reply.cancel()
                    raise redis.TimeoutError("the commit has ended before the cache has answered")
            return reply.result()

        try:
            yield connection, send_commit
        finally:
            self._submit(self._release_connection(node, connection, lacks_reply)).result()
