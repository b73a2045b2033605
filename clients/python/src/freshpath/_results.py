"""The reply to FMGET PACKED and FRANGE PACKED, and the last check of its ages."""

import math
import struct
from dataclasses import dataclass
from typing import Any

from ._clock_monitor import Freeze
from ._connection import LIMITS_LEASE_SECONDS, Description
from ._errors import RefusalCode, StaleError

# The status, version, as_of, age_ms, ttl_ms and max_stale_ms of one key.
LABEL = struct.Struct("<c5Q")
AS_OF_INDEX = 2
# The ID and the milliseconds of the cache's clock, which follow the labels with WITHCLOCK.
CLOCK_READING = struct.Struct("<2Q")
UNCONFIRMED_REASON = b"deadline_exceeded the reply is late, and the configuration may have changed since"


@dataclass(frozen=True)
class Result:
    """The answer for one key. age_ms and ttl_ms include the round trip."""

    value: bytes | None
    """None if the key is absent."""
    version: int
    as_of: int
    age_ms: int
    ttl_ms: int
    is_degraded: bool
    """Past the budget. Only a degrade path gives such an answer."""


def build_read_command(keys: list[str], snapshot: bool) -> list[str | bytes | int]:
    return ["FMGET", len(keys), *keys, b"SNAPSHOT"] if snapshot else ["FMGET", len(keys), *keys]


def get_only_result(results: list[Result | StaleError]) -> Result:
    if isinstance(result := results[0], StaleError):
        raise result
    return result


def split_reply(reply: list[Any], key_count: int) -> tuple[list[Any], list[tuple[Any, ...]], tuple[int, ...] | None]:
    """Return the value and the label of each key, and the CLOCK_READING."""
    if len(reply) != key_count + 1:
        # A read that the cache has shed has only a refused result for each key, or is one for a page.
        results = reply if len(reply) == key_count else [reply]
        return [result[1] for result in results], [(b"r", 0, 0, 0, 0, 0)] * key_count, None
    packed, label_bytes = reply[-1], key_count * LABEL.size
    reading = CLOCK_READING.unpack_from(packed, label_bytes) if len(packed) > label_bytes else None
    return reply[:-1], list(LABEL.iter_unpack(packed[:label_bytes])), reading


def add_freezes(labels: list[tuple[Any, ...]], freezes: tuple[Freeze, ...], earliest_ms: int) -> list[tuple[Any, ...]]:
    """Add to each age the freezes that it may span. The cache measured them no earlier than earliest_ms."""
    corrected = []
    for status, version, as_of, age_ms, ttl_ms, max_stale_ms in labels:
        lost_ms = math.ceil(sum(each.lost_ms for each in freezes if earliest_ms - age_ms <= each.detected_at_ms))
        corrected.append((status, version, as_of, age_ms + lost_ms, ttl_ms - lost_ms, max_stale_ms))
    return corrected


def apply_current_limits(
    earlier: Description, description: Description, keys: list[str], values: list[Any], labels: list[tuple[Any, ...]]
) -> tuple[list[Any], list[tuple[Any, ...]]]:
    """Return the values and labels of a late reply under description, or refusals if that is late too.

    A view is refused if it had another definition in earlier, which precedes the request.
    """
    is_current, values, labels = (
        description.since_request.measure_seconds() <= LIMITS_LEASE_SECONDS,
        [*values],
        [*labels],
    )
    for i, (status, version, as_of, age_ms, ttl_ms, max_stale_ms) in enumerate(labels):
        name = keys[i].partition(":")[0]
        table = description.tables.get(name)
        if status != b"r" and (table is None or not is_current or table.definition != earlier.tables[name].definition):
            values[i], labels[i] = UNCONFIRMED_REASON, (b"r", 0, 0, 0, 0, 0)
        elif table is not None and table.budget_ms is not None:
            ttl_ms, max_stale_ms = min(ttl_ms, table.budget_ms - age_ms), min(max_stale_ms, table.max_stale_ms)
            labels[i] = (status, version, as_of, age_ms, ttl_ms, max_stale_ms)
    return values, labels


def check_ages(
    keys: list[str], values: list[Any], labels: list[tuple[Any, ...]], elapsed_ms: int
) -> list[Result | StaleError]:
    results: list[Result | StaleError] = []
    for key, value, (status, version, as_of, age_ms, ttl_ms, max_stale_ms) in zip(keys, values, labels, strict=True):
        age_ms += elapsed_ms
        is_fresh = status == b"f" and elapsed_ms <= ttl_ms
        if is_fresh or (status != b"r" and age_ms <= max_stale_ms):
            # The constructor of a frozen dataclass would take three times as long.
            result = object.__new__(Result)
            fields = result.__dict__
            fields["value"], fields["version"], fields["as_of"], fields["age_ms"] = value, version, as_of, age_ms
            fields["ttl_ms"], fields["is_degraded"] = ttl_ms - elapsed_ms if ttl_ms > elapsed_ms else 0, not is_fresh
            results.append(result)
        elif status == b"r":
            reason = value.decode(errors="replace")
            results.append(StaleError(f"key={key!r}: {reason}", RefusalCode(reason.partition(" ")[0])))
        else:
            message = f"key={key!r}: the answer expired in transit: age_ms={age_ms} round_trip_ms={elapsed_ms}"
            results.append(StaleError(message, RefusalCode.BUDGET_EXCEEDED))
    return results
