import json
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

    def get_table(self, key: str) -> Table:
        name, separator, _ = key.partition(":")
        if not separator or name not in self.tables:
            raise InvalidError(f"key={key[:80]!r} has no known table, expected table:rest with {sorted(self.tables)}")
        return self.tables[name]


class Connection:
    """A redis-py client with the cluster's description."""

    def __init__(self, redis_client: redis.Redis | redis.RedisCluster) -> None:
        self._redis: Any = redis_client
        self._description: Description | None = None

    def call_command(self, *arguments: str | bytes | int) -> Any:
        options: dict[str, Any] = {NEVER_DECODE: True}
        if isinstance(self._redis, redis.RedisCluster) and arguments[0] != "FMGET":
            options["target_nodes"] = self._redis.get_random_node()  # type: ignore[no-untyped-call]
        try:
            return self._redis.execute_command(*arguments, **options)
        except redis.AuthenticationError as error:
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
        self._description = Description(reply["cluster_id"], reply["max_drift"], tables, time.monotonic())
        return self._description
