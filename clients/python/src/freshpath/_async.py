"""The client for asyncio. Each method is as the one of Client or Session with its name."""

import asyncio
from collections.abc import AsyncGenerator, Mapping, Sequence
from contextlib import aclosing, suppress
from decimal import Decimal
from functools import partial
from typing import Any

import redis.asyncio

from ._arguments import check_type, list_strings
from ._async_connection import AsyncConnection
from ._client import check_redis_client, decode_own_token
from ._connection import LATE_REPLY_SECONDS, LIMITS_LEASE_SECONDS, Stopwatch
from ._cookies import CookieCodec
from ._errors import StaleError
from ._event_stream import HttpOptions
from ._pages import Page, build_range_command, decode_page
from ._results import Result, build_read_command, get_only_result
from ._session_base import CookieHolder, SessionBase
from ._tracing import check_tracer, describe_results, start_read_span
from ._watch import State, iterate_on_loop


class AsyncSession(SessionBase):
    """Get one from an AsyncClient. The tasks of its event loop can share it."""

    _connection: AsyncConnection

    def raise_floor(self, path: str, index: int | str | Decimal) -> None:
        self._raise_path_floor(self._connection.get_last_description(), path, index)

    async def get(self, key: str, *, budget_ms: int | None = None) -> Result:
        check_type("key", key, str)
        return get_only_result(await self._call_read(build_read_command([key], False), [key], budget_ms))

    async def get_many(
        self, keys: Sequence[str], *, budget_ms: int | None = None, snapshot: bool = False
    ) -> list[Result | StaleError]:
        keys = list_strings("keys", keys)
        return await self._call_read(build_read_command(keys, snapshot), keys, budget_ms) if keys else []

    async def get_range(
        self,
        prefix: str,
        *,
        limit: int = 100,
        cursor: str | None = None,
        reverse: bool = False,
        budget_ms: int | None = None,
    ) -> Page:
        command = build_range_command(prefix, limit, cursor, reverse)
        return decode_page(get_only_result(await self._call_read(command, [prefix], budget_ms)))

    async def _call_read(
        self, command: list[str | bytes | int], keys: list[str], budget_ms: int | None
    ) -> list[Result | StaleError]:
        description = self._description
        if (paths := self._connection.find_paths(description, keys)) is None:
            description = self._follow_description(await self._connection.load_description_async(keys))
            paths = [description.get_table(key).path for key in keys]
        options, stopwatch = self._list_read_options(description, paths, budget_ms), Stopwatch()
        if self._connection.tracer is None:
            reply = await self._send_read(command + options, stopwatch)
        else:
            # The end of the span can take time, so the ages are checked again after it.
            with start_read_span(self._connection.tracer, command[0], paths) as span:
                reply = await self._send_read(command + options, stopwatch)
                if span.is_recording():
                    describe_results(span, self._finish_read(description, keys, paths, reply, stopwatch))
        return self._finish_read(description, keys, paths, reply, stopwatch)

    async def _send_read(self, arguments: list[str | bytes | int], stopwatch: Stopwatch) -> Any:
        reply = await self._connection.call_async(*arguments)
        if stopwatch.measure_seconds() > LATE_REPLY_SECONDS:
            with suppress(redis.RedisError, TimeoutError):
                async with asyncio.timeout(LIMITS_LEASE_SECONDS):
                    await self._connection.load_description_async()
        return reply

    async def commit(
        self,
        *,
        sets: Mapping[str, bytes | str] | None = None,
        deletes: Sequence[str] = (),
        if_versions: Mapping[str, int] | None = None,
        request_id: str | None = None,
    ) -> int:
        """A cancellation waits for the outcome, so that the transaction cannot overwrite a later commit."""
        commit = partial(self._commit, sets, deletes, if_versions, request_id)
        return await self._connection.run_blocking(commit)

    async def watch(
        self, *, keys: Sequence[str] = (), prefixes: Sequence[str] = (), budget_ms: int | None = None
    ) -> AsyncGenerator[State | StaleError, None]:
        """Wrap it in contextlib.aclosing to end the watch as soon as the loop is left."""
        keys, prefixes = list_strings("keys", keys), list_strings("prefixes", prefixes)
        description = self._follow_description(await self._connection.load_description_async(keys + prefixes))
        async with aclosing(iterate_on_loop(self._create_watch(description, keys, prefixes, budget_ms))) as items:
            async for item in items:
                yield item


class AsyncCookieSession(AsyncSession, CookieHolder):
    """An AsyncSession that the cookies of a browser carry."""


class AsyncClient:
    """A cluster, reached through redis_client, which the caller closes. It belongs to one event loop."""

    def __init__(
        self,
        redis_client: redis.asyncio.Redis | redis.asyncio.RedisCluster,
        *,
        http: HttpOptions | None = None,
        tracer: Any = None,
    ) -> None:
        check_redis_client(redis_client, is_async=True)
        check_tracer(tracer)
        self._connection = AsyncConnection(redis_client)
        self._connection.http, self._connection.tracer = http, tracer

    async def create_session(self) -> AsyncSession:
        return await self.resume_session(None)

    async def resume_session(self, token: str | None) -> AsyncSession:
        description = await self._connection.load_description_async()
        return AsyncSession(self._connection, description, decode_own_token(token, description))

    async def resume_cookies(
        self, cookies: Mapping[str, str], *, secrets: Sequence[str], name: str = "freshpath_session"
    ) -> AsyncCookieSession:
        description = await self._connection.load_description_async()
        return AsyncCookieSession(self._connection, description, CookieCodec(description, cookies, secrets, name))
