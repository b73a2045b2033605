"""What a session does the same way with a blocking Redis client and with one for asyncio."""

import math
import re
import threading
from collections.abc import Iterable, Mapping, Sequence
from decimal import Decimal
from typing import Any

from ._arguments import check_mapping, check_type, list_strings
from ._commit import Commit
from ._connection import LIMITS_LEASE_SECONDS, Connection, Description, Stopwatch, Table
from ._cookies import CookieCodec
from ._errors import ConflictError, ForeignSessionError, InvalidError, StaleError
from ._floors import (
    ALL_PATHS,
    ASSIGNMENT_PREFIX,
    PATH_WRITE_PREFIX,
    WRITE_FLOOR_PREFIX,
    follow_description,
    raise_floor,
)
from ._results import AS_OF_INDEX, Result, add_freezes, apply_current_limits, check_ages, split_reply
from ._token import encode_token
from ._watch import Watch

# The year 2001 in microseconds since 1970. An epoch starts above its own time in that unit.
MIN_EPOCH_START = 10**15
# The least distance of a new epoch from earlier commit indexes.
MIN_EPOCH_JUMP = 10**6


def check_budget(budget_ms: int) -> None:
    if not str(budget_ms).isdigit():
        check_type("budget_ms", budget_ms, int)


class SessionBase:
    def __init__(self, connection: Connection, description: Description, floors: dict[str, int]) -> None:
        follow_description(floors, description)
        self._connection = connection
        self._cluster_id = description.cluster_id
        self._description = description
        self._floors = floors
        self._lock = threading.Lock()

    def encode_token(self) -> str:
        """Return unsigned text, which Client.resume_session and the other languages' clients accept."""
        with self._lock:
            return encode_token(self._cluster_id, self._floors)

    def get_floor(self, path: str) -> int:
        """Return the lowest as-of that the session accepts on path."""
        with self._lock:
            return max(self._floors.get(path, 0), self._floors.get(ALL_PATHS, 0))

    def _raise_path_floor(self, description: Description, path: str, index: int | str | Decimal) -> None:
        if not re.fullmatch("[0-9]{1,19}", str(index)) or int(index) >= 2**63:
            raise InvalidError(f"index={index!r:.80} is not an integer from 0 to 2^63 - 1")
        known_tables = description.tables.values()
        if not (tables := [table for table in known_tables if table.path == path]):
            paths = sorted({table.path for table in known_tables})
            raise InvalidError(f"path={path!r:.80} is unknown, expected one of {paths}")
        # A cache expands the write floor, because the description may lack a table of the path.
        affected_paths = {affected for table in tables for affected in table.affected_paths}
        for name in (*affected_paths, WRITE_FLOOR_PREFIX + PATH_WRITE_PREFIX + path):
            self._raise_floor(name, int(index))

    def _raise_floor(self, path: str, index: int) -> None:
        with self._lock:
            raise_floor(self._floors, path, index)

    def _list_read_options(
        self, description: Description, paths: list[str], budget_ms: int | None
    ) -> list[str | bytes | int]:
        options = self._list_floor_options(description, dict.fromkeys(paths))
        options += (b"PACKED", b"WITHCLOCK") if description.accepts_with_clock else (b"PACKED",)
        if budget_ms is not None:
            check_budget(budget_ms)
            options += (b"BUDGET", budget_ms)
        return options

    def _finish_read(
        self, description: Description, keys: list[str], paths: list[str], reply: Any, stopwatch: Stopwatch
    ) -> list[Result | StaleError]:
        as_ofs = dict.fromkeys(paths, 0)
        values, labels, reading = split_reply(reply, len(keys))
        if reading is not None:
            clock_id, clock_ms = reading
            monitor, sent_at_ms = self._connection.clock_monitor, stopwatch.get_monotonic_start_ms()
            if freezes := monitor.observe_reading(clock_id, clock_ms, sent_at_ms, description.max_drift):
                labels = add_freezes(labels, freezes, clock_ms - math.ceil(1000 * stopwatch.measure_seconds()))
        for path, label in zip(paths, labels, strict=True):
            if label[AS_OF_INDEX] > as_ofs[path]:
                as_ofs[path] = label[AS_OF_INDEX]
        with self._lock:
            for path, as_of in as_ofs.items():
                raise_floor(self._floors, path, as_of)
        self._cover_moved_tables(description, max(as_ofs.values()))
        elapsed_ms = math.ceil(1000 * stopwatch.measure_seconds() / (1 - description.max_drift))
        if elapsed_ms > 1000 * LIMITS_LEASE_SECONDS:
            current = self._connection.get_last_description()
            values, labels = apply_current_limits(description, current, keys, values, labels)
            elapsed_ms = math.ceil(1000 * stopwatch.measure_seconds() / (1 - description.max_drift))
        return check_ages(keys, values, labels, elapsed_ms)

    def _create_watch(
        self, description: Description, keys: list[str], prefixes: list[str], budget_ms: int | None
    ) -> Watch:
        if (http := self._connection.http) is None:
            raise InvalidError("a watch needs the client's argument http, such as HttpOptions(['http://HOST:7002'])")
        parameters: list[tuple[str, str | int]] = [("key", key) for key in keys]
        parameters += [("prefix", prefix) for prefix in prefixes]
        if budget_ms is not None:
            check_budget(budget_ms)
            parameters.append(("budget_ms", budget_ms))
        paths = {description.get_table(target).path for target in keys + prefixes}
        with self._lock:
            # Any written table can have become an input of a target since description.
            names = paths | {name for name in self._floors if name.startswith(WRITE_FLOOR_PREFIX)} | {ALL_PATHS}
            floor = max(self._floors.get(name, 0) for name in names)

        def raise_floors(as_of: int) -> None:
            for path in paths:
                self._raise_floor(path, as_of)
            self._cover_moved_tables(description, as_of)

        return Watch(http, description.cluster_id, parameters, floor, description.max_drift, raise_floors)

    def _commit(
        self,
        sets: Mapping[str, bytes | str] | None,
        deletes: Sequence[str],
        if_versions: Mapping[str, int] | None,
        request_id: str | None,
    ) -> int:
        sets, deletes, if_versions = sets or {}, list_strings("deletes", deletes), if_versions or {}
        check_mapping("sets", sets, "bytes or str")
        check_mapping("if_versions", if_versions, "int")
        check_type("request_id", request_id or "", str)
        operations: list[str | bytes | int] = []
        for key, version in if_versions.items():
            operations += ["IFVERSION", key, version]
        for key, value in sets.items():
            operations += ["SET", key, value]
        for key in deletes:
            operations += ["DEL", key]
        commit = Commit(self._connection, request_id)
        with commit.guard_outcome():
            description = self._load_description([*sets, *deletes, *if_versions], commit.measure_remaining_seconds())
            written_tables = [description.get_table(key) for key in [*sets, *deletes]]
            guarded_tables = [description.get_table(key) for key in if_versions]
            try:
                index = commit.send_operations(description, operations)
            except ConflictError as conflict:
                self._cover_commit(description, guarded_tables, conflict.as_of)
                raise
        self._cover_commit(description, written_tables, index)
        return index

    def _cover_commit(self, description: Description, tables: list[Table], index: int) -> None:
        try:
            if index >= MIN_EPOCH_START and description.epoch_limit:
                self._invalidate_if_lost(index)
        finally:
            self._raise_floors(tables, index)
            self._cover_moved_tables(description, index)

    def _invalidate_if_lost(self, index: int) -> None:
        """Replace a floor that an epoch has lost, and that index would hide, by one that every cache refuses."""
        with self._lock:
            earlier_floors = [
                floor
                for name, floor in self._floors.items()
                if not name.startswith(ASSIGNMENT_PREFIX) and 0 < floor <= index - MIN_EPOCH_JUMP
            ]
        gaps = self._connection.load_epoch_gaps(index) if earlier_floors else []
        if any(after < floor < before for after, before in gaps for floor in earlier_floors):
            self._raise_floor(ALL_PATHS, 2**63 - 1)

    def _cover_moved_tables(self, resolved_with: Description, index: int) -> None:
        """Follow a raise of paths from resolved_with, because another call may have followed a later description."""
        if self._description.paths_version != resolved_with.paths_version:
            self._raise_floor(ALL_PATHS, index)

    def _raise_floors(self, tables: list[Table], index: int) -> None:
        for path in {path for table in tables for path in (*table.affected_paths, WRITE_FLOOR_PREFIX + table.name)}:
            self._raise_floor(path, index)

    def _list_floor_options(self, description: Description, paths: Iterable[str]) -> list[str | bytes | int]:
        options: list[str | bytes | int] = [b"PATHS", b"%d" % description.paths_version]
        floors, lowest_floor = self._floors, 2**63
        with self._lock:
            common_floor = floors.get(ALL_PATHS, 0)
            for path in paths:
                floor = max(floors.get(path, 0), common_floor)
                lowest_floor = min(lowest_floor, floor)
                options += (b"FLOOR", path, b"%d" % floor)
            # The cache derives floors from these, because a table can have moved or become a view since description.
            # Every key already has lowest_floor.
            for name, index in floors.items():
                if index > lowest_floor and name.startswith(WRITE_FLOOR_PREFIX):
                    options += (b"WROTE", name.removeprefix(WRITE_FLOOR_PREFIX), b"%d" % index)
        return options

    def _load_description(self, keys: list[str], timeout_seconds: float | None = None) -> Description:
        return self._follow_description(self._connection.load_description(keys, timeout_seconds))

    def _follow_description(self, description: Description) -> Description:
        if description.cluster_id != self._cluster_id:
            raise ForeignSessionError(f"cluster_id={self._cluster_id!r}, expected {description.cluster_id!r}")
        with self._lock:
            follow_description(self._floors, description)
            self._description = description
        return description


class CookieHolder(SessionBase):
    def __init__(self, connection: Connection, description: Description, codec: CookieCodec) -> None:
        super().__init__(connection, description, codec.decode_floors())
        self._codec = codec

    def list_cookie_headers(self, *, domain: str | None = None, is_secure: bool = True) -> list[str]:
        """Return the values of the response's Set-Cookie headers. They cover the reads and commits so far."""
        attributes = "Path=/; HttpOnly; SameSite=Lax" + (f"; Domain={domain}" if domain else "")
        with self._lock:
            follow_description(self._floors, self._description)
            return self._codec.list_headers(self._description, self._floors, attributes + "; Secure" * is_secure)
