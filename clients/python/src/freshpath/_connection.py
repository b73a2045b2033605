import json
import re
import time
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

import redis
from redis.client import NEVER_DECODE

from ._errors import InvalidError, UnauthorizedError

REFRESH_INTERVAL_SECONDS = 2.0
# Limits the refreshes that keys of unknown tables cause.
MIN_REFRESH_INTERVAL_SECONDS = 0.1
CACHE_TIME_PATTERN = re.compile(r"^UNKNOWN .*cache_time=([0-9a-f]+):(\d+)")


@dataclass(frozen=True)
class Table:
    name: str
    path: str
    affected_paths: list[str]
    max_stale_ms: int
    is_view: bool
    """False from a cache that predates the option WROTE."""


@dataclass(frozen=True)
class Description:
    """The reply to FDESCRIBE."""

    cluster_id: str
    max_drift: float
    tables: dict[str, Table]
    fetched_at: float
    accepts_expires: bool

    def get_table(self, key: str) -> Table:
        name, separator, _ = key.partition(":")
        if not separator or name not in self.tables:
            raise InvalidError(f"key={key[:80]!r} has no known table, expected table:rest with {sorted(self.tables)}")
        return self.tables[name]


class Stopwatch:
    """The time since its creation. The monotonic clock stops during a suspend, and the wall clock can step back."""

    def __init__(self) -> None:
        self._monotonic_start, self._wall_start = time.monotonic(), time.time()

    def measure_seconds(self) -> float:
        return max(time.monotonic() - self._monotonic_start, time.time() - self._wall_start)


@dataclass(frozen=True)
class ClockSample:
    """The time of the cache that gets the commits, from before received_at."""

    node: Any = None
    clock_id: str = "0"
    milliseconds: int = 0
    received_at: float = 0


class Connection:
    """A redis-py client with the cluster's description."""

    def __init__(self, redis_client: redis.Redis | redis.RedisCluster) -> None:
        self._redis: Any = redis_client
        self._description: Description | None = None
        self._sample = ClockSample()

    def call_commit(self, arguments: list[str | bytes | int], stopwatch: Stopwatch, lifetime_seconds: float) -> int:
        """Send one attempt, which a cache refuses once stopwatch is past lifetime_seconds."""
        description = self._description
        if description is None or not description.accepts_expires:
            return int(self.call_command("FCOMMIT", *arguments))
        sample, is_sample_new = self._sample, False
        node = sample.node or self._select_node()
        while True:
            remaining = time.monotonic() - sample.received_at + lifetime_seconds - stopwatch.measure_seconds()
            remaining -= 2 * description.max_drift * abs(remaining)
            expiry = f"{sample.clock_id}:{max(0, sample.milliseconds + int(1000 * remaining))}"
            try:
                return int(self.call_command("FCOMMIT", "EXPIRES", expiry, *arguments, node=node))
            except (redis.RedisError, redis.exceptions.RedisClusterException) as error:
                if is_sample_new or not (match := CACHE_TIME_PATTERN.match(str(error))):
                    if node is not None and not str(error).startswith("CONFLICT "):
                        self._sample = ClockSample()
                    raise
                sample = self._sample = ClockSample(node, match[1], int(match[2]), time.monotonic())
                is_sample_new = True

    def _select_node(self) -> Any:
        if isinstance(self._redis, redis.RedisCluster):
            return self._redis.get_random_node()  # type: ignore[no-untyped-call]
        return None

    def call_command(self, *arguments: str | bytes | int, node: Any = None) -> Any:
        options: dict[str, Any] = {NEVER_DECODE: True}
        if isinstance(self._redis, redis.RedisCluster) and arguments[0] != "FMGET":
            options["target_nodes"] = node or self._select_node()
        try:
            return self._redis.execute_command(*arguments, **options)
        except (redis.AuthenticationError, redis.exceptions.NoPermissionError) as error:
            raise UnauthorizedError(str(error)) from error
        except redis.ResponseError as error:
            if error.status_code == "ERR":
                raise InvalidError(str(error)) from error
            raise

    def load_description(self, keys: Iterable[str] = ()) -> Description:
        """Return a recent description, and a newer one if that lacks a table of keys."""
        if (known := self._description) is not None:
            has_tables = all(key.partition(":")[0] in known.tables for key in keys)
            max_age = REFRESH_INTERVAL_SECONDS if has_tables else MIN_REFRESH_INTERVAL_SECONDS
            if time.monotonic() - known.fetched_at < max_age:
                return known
        reply = json.loads(self.call_command("FDESCRIBE"))
        if not reply["cluster_id"]:
            raise redis.BusyLoadingError("the cache has not joined its cluster yet")
        tables = {
            name: Table(
                name, table["path"], table["affected_paths"], table["max_stale_ms"], table.get("is_view", False)
            )
            for name, table in reply["tables"].items()
        }
        self._description = Description(
            reply["cluster_id"], reply["max_drift"], tables, time.monotonic(), reply.get("accepts_expires", False)
        )
        return self._description
