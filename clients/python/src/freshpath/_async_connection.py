"""A Connection whose sockets are those of a redis.asyncio client."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Coroutine, Iterator
from concurrent import futures
from typing import Any, TypeVar

import redis
import redis.asyncio

from ._connection import (
    CALL_ERRORS,
    REPLY_POLL_SECONDS,
    CommitSender,
    Connection,
    NotSentError,
    list_options,
    raise_translated,
    run_in_background,
)

# Replaces the socket_timeout of the client, and exceeds the timeout of any commit.
MAX_REPLY_SECONDS = 60.0

Value = TypeVar("Value")


class AsyncConnection(Connection):
    """Reads call call_async. The methods that block run in threads, and pass their commands to the event loop."""

    def __init__(self, redis_client: redis.asyncio.Redis | redis.asyncio.RedisCluster) -> None:
        super().__init__(redis_client)
        self._is_cluster = isinstance(redis_client, redis.asyncio.RedisCluster)
        self._loop: asyncio.AbstractEventLoop | None = None
        # Lets one task refresh the description for all.
        self.description_lock = asyncio.Lock()

    async def call_async(self, *arguments: str | bytes | int, node: Any = None) -> Any:
        try:
            return await self._redis.execute_command(*self._keep_text_exact(arguments), **list_options(node))
        except CALL_ERRORS as error:
            raise_translated(error)

    async def run_blocking(self, function: Callable[[], Value], is_cancelable: bool) -> Value:
        """Unless is_cancelable, a cancellation takes effect only when function has ended."""
        self._loop = asyncio.get_running_loop()
        result, cancellation = asyncio.wrap_future(run_in_background(function)), None
        # A result that nobody awaits any more is not logged as lost.
        result.add_done_callback(asyncio.Future.exception)
        while not result.done():
            try:
                await asyncio.wait([result])
            except asyncio.CancelledError as error:
                if is_cancelable:
                    raise
                cancellation = error
        if cancellation is not None:
            raise cancellation
        return result.result()

    def _submit(self, coroutine: Coroutine[Any, Any, Value]) -> futures.Future[Value]:
        assert self._loop is not None
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop)

    def list_nodes(self, failed_node: Any = None) -> list[Any]:
        if self._is_cluster and not self._redis.get_nodes():
            try:
                self._submit(self._redis.initialize()).result()
            except CALL_ERRORS as error:
                raise_translated(error)
        return super().list_nodes(failed_node)

    def call_command(self, *arguments: str | bytes | int, node: Any = None) -> Any:
        return self._submit(self.call_async(*arguments, node=node)).result()

    async def _acquire_connection(self, node: Any) -> Any:
        if node is None:
            return await self._redis.connection_pool.get_connection()
        connection = node.acquire_connection()
        try:
            await node.disconnect_if_needed(connection)
            await connection.connect()
        except redis.RedisError:
            node.release(connection)
            raise
        return connection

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
            connection = self._submit(self._acquire_connection(node)).result()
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
