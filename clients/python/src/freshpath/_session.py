import contextlib
from collections.abc import Generator, Mapping, Sequence
from decimal import Decimal
from typing import Any

import redis

from ._arguments import check_type, list_strings
from ._connection import LATE_REPLY_SECONDS, LIMITS_LEASE_SECONDS, Stopwatch
from ._errors import StaleError
from ._pages import Page, build_range_command, decode_page
from ._results import Result, build_read_command, get_only_result
from ._session_base import CookieHolder, SessionBase
from ._tracing import describe_results, start_read_span
from ._watch import State, iterate_in_thread


class Session(SessionBase):
    """One user's view: on each path its reads never go backwards, and they see its own commits.

    Get one from a Client. Threads can share it; calls that overlap in time are not ordered.
    """

    def raise_floor(self, path: str, index: int | str | Decimal) -> None:
        """Make later reads reflect a write to the tables of path at index, also in views on other paths.

        index is another writer's commit index, or the floor of a SQL commit as the driver returns it.
        """
        self._raise_path_floor(self._load_description([]), path, index)

    def get(self, key: str, *, budget_ms: int | None = None) -> Result:
        """Read key, or raise StaleError. budget_ms can only tighten the path's budget."""
        check_type("key", key, str)
        return get_only_result(self._call_read(build_read_command([key], False), [key], budget_ms))

    def get_many(
        self, keys: Sequence[str], *, budget_ms: int | None = None, snapshot: bool = False
    ) -> list[Result | StaleError]:
        """Return a Result, or the refusal, for each key in order.

        The keys of one table have one as_of. With snapshot, all keys have.
        """
        keys = list_strings("keys", keys)
        return self._call_read(build_read_command(keys, snapshot), keys, budget_ms) if keys else []

    def get_range(
        self,
        prefix: str,
        *,
        limit: int = 100,
        cursor: str | None = None,
        reverse: bool = False,
        budget_ms: int | None = None,
    ) -> Page:
        """Read a page of the rows whose keys start with prefix, in byte order, or raise StaleError.

        prefix must include a whole hash tag, or be the key of a group of a view with order_by.
        cursor is the next_cursor of the previous page.
        """
        command = build_range_command(prefix, limit, cursor, reverse)
        return decode_page(get_only_result(self._call_read(command, [prefix], budget_ms)))

    def _call_read(
        self, command: list[str | bytes | int], keys: list[str], budget_ms: int | None
    ) -> list[Result | StaleError]:
        description = self._description
        if (paths := self._connection.find_paths(description, keys)) is None:
            description = self._load_description(keys)
            paths = [description.get_table(key).path for key in keys]
        options, stopwatch = self._list_read_options(description, paths, budget_ms), Stopwatch()
        if self._connection.tracer is None:
            reply = self._send_read(command + options, stopwatch)
        else:
            # The end of the span can take time, so the ages are checked again after it.
            with start_read_span(self._connection.tracer, command[0], paths) as span:
                reply = self._send_read(command + options, stopwatch)
                if span.is_recording():
                    describe_results(span, self._finish_read(description, keys, paths, reply, stopwatch))
        return self._finish_read(description, keys, paths, reply, stopwatch)

    def _send_read(self, arguments: list[str | bytes | int], stopwatch: Stopwatch) -> Any:
        reply = self._connection.call_command(*arguments)
        if stopwatch.measure_seconds() > LATE_REPLY_SECONDS:
            # After a failure, _finish_read refuses the reply.
            with contextlib.suppress(redis.RedisError):
                self._connection.load_description(timeout_seconds=LIMITS_LEASE_SECONDS)
        return reply

    def commit(
        self,
        *,
        sets: Mapping[str, bytes | str] | None = None,
        deletes: Sequence[str] = (),
        if_versions: Mapping[str, int] | None = None,
        request_id: str | None = None,
    ) -> int:
        """Apply sets and then deletes atomically, and return the commit index once they are saved.

        Each key of if_versions must have that version, or be absent for 0. Retries share one request_id.
        Whatever it raises, the transaction cannot be ordered after a commit that starts afterwards.
        """
        return self._commit(sets, deletes, if_versions, request_id)

    def watch(
        self, *, keys: Sequence[str] = (), prefixes: Sequence[str] = (), budget_ms: int | None = None
    ) -> Generator[State | StaleError, None, None]:
        """Yield the current rows of keys and prefixes, and then their state after each change and about once a second.

        When the last State passes its budget by this process's clock, it yields a degraded one if the policy allows,
        and otherwise a StaleError, and goes on. It raises InvalidError, UnauthorizedError or ForeignSessionError.
        Closing it ends the watch.
        """
        keys, prefixes = list_strings("keys", keys), list_strings("prefixes", prefixes)
        return iterate_in_thread(self._create_watch(self._load_description(keys + prefixes), keys, prefixes, budget_ms))


class CookieSession(Session, CookieHolder):
    """A Session that the cookies of a browser carry. Get one from Client.resume_cookies."""
