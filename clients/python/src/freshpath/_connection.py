import contextlib
import contextvars
import json
import math
import random
import threading
import time
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent import futures
from dataclasses import dataclass
from functools import partial
from typing import TYPE_CHECKING, Any, NoReturn, TypeVar

import redis
from redis.client import NEVER_DECODE
from redis.exceptions import RedisClusterException

from ._clock_monitor import ClockMonitor
from ._errors import InvalidError, UnauthorizedError
from ._outcome import parse_outcome

if TYPE_CHECKING:
    from ._event_stream import HttpOptions

REFRESH_INTERVAL_SECONDS = 2.0
# Limits the refreshes that keys of unknown tables cause.
MIN_REFRESH_INTERVAL_SECONDS = 0.1
DESCRIBE_HEDGE_SECONDS = 0.2
# Bounds the wait for a description that has the gap of a commit's epoch.
EPOCH_GAP_TIMEOUT_SECONDS = 3.0
# After that timeout, a floor this far below the commit counts as lost. A lagging cache causes a timeout too.
PRESUMED_EPOCH_JUMP = 10**9
# A change of the configuration waits this long for the replies in transit. A later one needs the current limits.
LIMITS_LEASE_SECONDS = 5.0
# A reply this slow can pass that lease before its last check.
LATE_REPLY_SECONDS = 4.0
# Limits each wait of an FDESCRIBE to a cache that has not answered an abandoned one.
SILENT_CACHE_TIMEOUT_SECONDS = 3.5
# A thread that waits for a commit's reply notices the end of that commit within this time.
REPLY_POLL_SECONDS = 0.05
# The drift allowance of an older sample would use too much of an attempt's lifetime.
MAX_SAMPLE_AGE_SECONDS = 30.0

# raise_translated takes these. A RedisClusterException is no RedisError.
CALL_ERRORS = (redis.RedisError, RedisClusterException, UnicodeEncodeError)

Value = TypeVar("Value")
# Sends FCOMMIT with these arguments, and returns the commit index.
CommitSender = Callable[[list[bytes]], int]


@dataclass(frozen=True)
class Table:
    name: str
    path: str
    affected_paths: list[str]
    budget_ms: int | None = None
    """None from an earlier release."""
    max_stale_ms: int = 0
    definition: str | None = None
    """Identifies a view and its configuration. None for a base table, and from an earlier release."""


@dataclass(frozen=True)
class Description:
    """The reply to FDESCRIBE."""

    cluster_id: str
    max_drift: float
    tables: dict[str, Table]
    fetched_at: float
    paths_version: int
    floor_codes: dict[str, int]
    since_request: "Stopwatch"
    accepts_with_clock: bool
    epoch_limit: int
    """At most the start of any epoch that epoch_gaps omits. 0 for PostgreSQL, and from an earlier release."""
    epoch_gaps: list[tuple[int, int]]
    """The exclusive bounds of the indexes that each epoch has skipped or lost."""

    def get_table(self, key: str) -> Table:
        name, separator, _ = key.partition(":")
        if not separator or name not in self.tables:
            raise InvalidError(f"key={key[:80]!r} has no known table, expected table:rest with {sorted(self.tables)}")
        return self.tables[name]


class Stopwatch:
    """The time since its creation. The monotonic clock stops during a suspend, and the wall clock can step back."""

    def __init__(self, wall_start: float | None = None) -> None:
        self._monotonic_start, self._wall_start = time.monotonic(), wall_start or time.time()

    def get_monotonic_start_ms(self) -> float:
        return 1000 * self._monotonic_start

    def measure_seconds(self) -> float:
        return max(time.monotonic() - self._monotonic_start, time.time() - self._wall_start)


@dataclass(frozen=True)
class ClockSample:
    """The time of the cache that gets the commits, from before received_at. node is None without RedisCluster."""

    node: Any
    clock_id: str = "0"
    milliseconds: int = 0
    received_at: float = 0

    def is_known(self) -> bool:
        """Return False if every cache refuses the result of convert_expiry, and states its time."""
        return self.clock_id != "0"

    def is_recent(self) -> bool:
        return time.monotonic() - self.received_at <= MAX_SAMPLE_AGE_SECONDS

    def convert_expiry(self, expires_at: float, max_drift: float) -> bytes:
        """Return a time on the cache's clock that is not later than expires_at, which is a time.monotonic()."""
        remaining = expires_at - self.received_at
        remaining -= 2 * max_drift * abs(remaining)
        return f"{self.clock_id}:{max(0, self.milliseconds + math.floor(1000 * remaining))}".encode()


def parse_clock_sample(node: Any, error: redis.RedisError) -> ClockSample | None:
    """Return the time that a cache has just stated in its refusal of an expiry."""
    if (cache_time := parse_outcome(error).cache_time) is None:
        return None
    clock_id, milliseconds = cache_time.split(":")
    return ClockSample(node, clock_id, int(milliseconds), time.monotonic())


class NotSentError(redis.RedisError):
    """No connection could be opened."""

    def __init__(self, cause: redis.RedisError) -> None:
        super().__init__(str(cause))
        self.cause = cause


def translate_error(error: Exception) -> InvalidError | UnauthorizedError | None:
    """Return this package's error if error says that the command was not run."""
    if isinstance(error, redis.AuthenticationError | redis.exceptions.NoPermissionError):
        return UnauthorizedError(str(error))
    if isinstance(error, redis.ResponseError) and error.status_code == "ERR":
        return InvalidError(str(error))
    return InvalidError(str(error)) if isinstance(error, UnicodeEncodeError) else None


def raise_translated(error: Exception) -> NoReturn:
    if (refusal := translate_error(error)) is not None:
        raise refusal from error
    if isinstance(error, RedisClusterException):
        raise redis.ConnectionError(str(error)) from error
    raise error


def create_describe_timeout_error(timeout_seconds: float | None) -> redis.TimeoutError:
    return redis.TimeoutError(f"no cache has answered FDESCRIBE within timeout={timeout_seconds:.1f}s")


def list_options(node: Any) -> dict[str, Any]:
    """Return the options of execute_command."""
    return {NEVER_DECODE: True} if node is None else {NEVER_DECODE: True, "target_nodes": node}


def run_in_background(function: Callable[[], Value]) -> futures.Future[Value]:
    """Let the caller stop waiting, which redis-py does not by default. An executor's thread would delay the exit."""
    result: futures.Future[Value] = futures.Future()

    def store_result() -> None:
        try:
            result.set_result(function())
        except Exception as error:
            result.set_exception(error)

    threading.Thread(target=contextvars.copy_context().run, args=(store_result,), daemon=True).start()
    return result


class Connection:
    """A redis-py client with the cluster's description."""

    def __init__(self, redis_client: Any) -> None:
        self._redis = redis_client
        self._is_cluster = isinstance(redis_client, redis.RedisCluster)
        self._replaces_characters = redis_client.get_encoder().encoding_errors not in ("strict", "surrogateescape")
        self.http: HttpOptions | None = None
        self.tracer: Any = None
        self._description: Description | None = None
        self.commit_sample: ClockSample | None = None
        self.clock_monitor = ClockMonitor()
        # Behind a load balancer, each connection of the pool can lead to another cache.
        self._samples_by_connection: weakref.WeakKeyDictionary[Any, ClockSample] = weakref.WeakKeyDictionary()
        # The first FDESCRIBE to each cache that no call awaits, by the name of its node. It may never end.
        self._abandoned_describes: dict[str, futures.Future[Any]] = {}
        # The bytes of each commit in flight, by its id().
        self.commit_sizes: dict[int, int] = {}

    def list_nodes(self, failed_node: Any = None) -> list[Any]:
        """Return the caches in random order, but for failed_node, which is last. None stands for the only one."""
        if not self._is_cluster:
            return [None]
        nodes = self._redis.get_nodes()
        return sorted(nodes, key=lambda node: (node == failed_node, random.random()))

    def _keep_text_exact(self, arguments: Sequence[str | bytes | int]) -> Sequence[str | bytes | int]:
        """Raise UnicodeEncodeError where the Redis client would replace a lone surrogate, and so name another key."""
        if not self._replaces_characters:
            return arguments
        for argument in arguments:
            if isinstance(argument, str):
                argument.encode()
        return arguments

    def encode_arguments(self, arguments: list[str | bytes | int]) -> list[bytes]:
        try:
            return list(map(self._redis.get_encoder().encode, self._keep_text_exact(arguments)))
        except (redis.DataError, UnicodeEncodeError) as error:
            raise InvalidError(str(error)) from error

    def call_commit(
        self, sample: ClockSample, build_arguments: Callable[[ClockSample], list[bytes]], has_ended: threading.Event
    ) -> int:
        """Send FCOMMIT, and again on the same connection if the expiry was for another clock.

        execute_command could repeat it after a failure, and return a refusal of the repeat.
        """
        with self._open_commit_connection(sample.node, has_ended) as (connection, send_arguments):

            def send_commit(current: ClockSample) -> int:
                try:
                    return send_arguments(build_arguments(current))
                except redis.ResponseError as error:
                    if stated := parse_clock_sample(sample.node, error):
                        self._samples_by_connection[connection] = self.commit_sample = stated
                    raise

            if (own_sample := self._samples_by_connection.get(connection)) is not None and own_sample.is_recent():
                sample = self.commit_sample = own_sample
            try:
                return send_commit(sample)
            except redis.ResponseError as error:
                if (stated := parse_clock_sample(sample.node, error)) is None or stated.clock_id == sample.clock_id:
                    raise
                return send_commit(stated)

    @contextlib.contextmanager
    def _open_commit_connection(self, node: Any, has_ended: threading.Event) -> Iterator[tuple[Any, CommitSender]]:
        client = self._redis if node is None else self._redis.get_redis_connection(node)
        try:
            connection = client.connection_pool.get_connection()
        except redis.RedisError as error:
            raise NotSentError(error) from error

        def send_commit(arguments: list[bytes]) -> int:
            connection.send_command("FCOMMIT", *arguments)
            while not connection.can_read(REPLY_POLL_SECONDS):
                if has_ended.is_set():
                    connection.disconnect()
                    raise redis.TimeoutError("the commit has ended before the cache has answered")
            return int(client.parse_response(connection, "FCOMMIT"))

        try:
            yield connection, send_commit
        finally:
            client.connection_pool.release(connection)

    def call_command(self, *arguments: str | bytes | int, node: Any = None) -> Any:
        try:
            return self._redis.execute_command(*self._keep_text_exact(arguments), **list_options(node))
        except CALL_ERRORS as error:
            raise_translated(error)

    def _fetch_description(self, timeout_seconds: float | None) -> Any:
        """Return the first reply. Each further cache is asked after a failure, or after DESCRIBE_HEDGE_SECONDS."""
        nodes, stopwatch = self.list_nodes(), Stopwatch()
        if len(nodes) == 1 and timeout_seconds is None:
            return self.call_command("FDESCRIBE", node=nodes[0])
        pending: dict[futures.Future[Any], Any] = {}
        try:
            while True:
                if nodes:
                    node = nodes.pop()
                    pending[run_in_background(partial(self._call_describe, node))] = node
                remaining = None if timeout_seconds is None else timeout_seconds - stopwatch.measure_seconds()
                if remaining is not None and remaining <= 0:
                    raise create_describe_timeout_error(timeout_seconds)
                delay = min(DESCRIBE_HEDGE_SECONDS, remaining or math.inf) if nodes else remaining
                replies, _ = futures.wait(pending, delay, futures.FIRST_COMPLETED)
                for reply in sorted(replies, key=lambda reply: reply.exception() is not None):
                    del pending[reply]
                    if reply.exception() is None or not (nodes or pending):
                        return reply.result()
        finally:
            for reply, node in pending.items():
                if not self._is_silent(node):
                    self._abandoned_describes[node.name if node else ""] = reply

    def _is_silent(self, node: Any) -> bool:
        abandoned = self._abandoned_describes.get(node.name if node else "")
        return abandoned is not None and not abandoned.done()

    def _call_describe(self, node: Any) -> Any:
        """Ask a silent cache on a connection with timeouts, which redis-py's pool may lack."""
        if not self._is_silent(node):
            return self.call_command("FDESCRIBE", node=node)
        pool = (self._redis if node is None else self._redis.get_redis_connection(node)).connection_pool
        timeouts = dict.fromkeys(("socket_timeout", "socket_connect_timeout"), SILENT_CACHE_TIMEOUT_SECONDS)
        connection = pool.connection_class(**pool.connection_kwargs | timeouts | {"retry": None})
        try:
            connection.send_command("FDESCRIBE")
            return connection.read_response(disable_decoding=True)
        except CALL_ERRORS as error:
            raise_translated(error)
        finally:
            connection.disconnect()

    def find_paths(self, description: Description, keys: list[str]) -> list[str] | None:
        """Return the path of each key, if load_description would return description and every key has a table."""
        is_recent = time.monotonic() - description.fetched_at < REFRESH_INTERVAL_SECONDS
        if description is not self._description or not is_recent:
            return None
        tables = description.tables
        try:
            return [tables[key[: key.index(":")]].path for key in keys]
        except (KeyError, ValueError):
            return None

    def get_last_description(self) -> Description:
        """There is one as soon as a session exists."""
        assert self._description is not None
        return self._description

    def find_description(self, keys: Iterable[str]) -> Description | None:
        """Return what load_description would, if that needs no call."""
        if (known := self._description) is not None:
            has_tables = all(key.partition(":")[0] in known.tables for key in keys)
            max_age = REFRESH_INTERVAL_SECONDS if has_tables else MIN_REFRESH_INTERVAL_SECONDS
            if time.monotonic() - known.fetched_at < max_age:
                return known
        return None

    def load_description(self, keys: Iterable[str] = (), timeout_seconds: float | None = None) -> Description:
        """Return a recent description, and a newer one if that lacks a table of keys."""
        if (known := self.find_description(keys)) is not None:
            return known
        since_request = Stopwatch()
        return self._store_description(self._fetch_description(timeout_seconds), since_request)

    def load_epoch_gaps(self, index: int) -> list[tuple[int, int]]:
        """Return the gaps of all epochs through index. After a timeout, the last one is presumed."""
        description, deadline = self.get_last_description(), time.monotonic() + EPOCH_GAP_TIMEOUT_SECONDS
        while 0 < description.epoch_limit <= index:
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                epoch_start = max((before for _, before in description.epoch_gaps), default=0)
                return [*description.epoch_gaps, (epoch_start, index - PRESUMED_EPOCH_JUMP)]
            # A failure must not fail the commit.
            with contextlib.suppress(*CALL_ERRORS, InvalidError, UnauthorizedError):
                since_request = Stopwatch()
                description = self._store_description(self._fetch_description(remaining_seconds), since_request)
            if 0 < description.epoch_limit <= index:
                time.sleep(MIN_REFRESH_INTERVAL_SECONDS)
        return description.epoch_gaps

    def _store_description(self, encoded_reply: bytes, since_request: Stopwatch) -> Description:
        reply = json.loads(encoded_reply)
        if not reply["cluster_id"]:
            raise redis.BusyLoadingError("the cache has not joined its cluster yet")
        tables = {
            name: Table(
                name,
                table["path"],
                table["affected_paths"],
                table.get("budget_ms"),
                table.get("max_stale_ms", 0),
                table.get("definition"),
            )
            for name, table in reply["tables"].items()
        }
        self._description = Description(
            reply["cluster_id"],
            reply["max_drift"],
            tables,
            time.monotonic(),
            reply["floor_names"]["paths_version"],
            reply["floor_names"]["codes"],
            since_request,
            reply.get("accepts_with_clock", False),
            int(reply.get("epoch_limit", 0)),
            [(int(after), int(before)) for after, before in reply.get("epoch_gaps", [])],
        )
        return self._description
