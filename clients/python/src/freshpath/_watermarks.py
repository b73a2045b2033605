"""The age of a pushed watermark, dated from a request of this process (docs/build/protocols.md)."""

import math
from collections.abc import Iterable
from dataclasses import dataclass
from typing import Any

from ._connection import Stopwatch

CLOCK_ROUNDING_MS = 2


@dataclass(frozen=True)
class ClockReading:
    """The clock of a cache at the arrival of a request that was sent when since_request started."""

    clock_id: str
    clock_ms: int
    since_request: Stopwatch
    round_trip_ms: float = 0


@dataclass(frozen=True)
class Watermark:
    as_of: int
    budget_ms: int
    """Zero unless the cache has labeled it fresh."""
    max_stale_ms: int
    since_request: Stopwatch
    offset_ms: float
    """The age when since_request started. It is negative if the watermark was issued later."""
    max_drift: float

    def measure_age_ms(self) -> int:
        return math.ceil(1000 * self.since_request.measure_seconds() / (1 - self.max_drift) + self.offset_ms)


def measure_freeze_ms(earlier: ClockReading, later: ClockReading, max_drift: float) -> float:
    """Return how long the cache's clock has certainly stood still between two readings. Its ages omit that time."""
    if earlier is later:
        return 0
    elapsed_ms = 1000 * (earlier.since_request.measure_seconds() - later.since_request.measure_seconds())
    counted_ms = later.clock_ms - earlier.clock_ms + CLOCK_ROUNDING_MS
    return max(0, (elapsed_ms - earlier.round_trip_ms) / (1 + max_drift) - counted_ms / (1 - max_drift))


def date_watermark(
    fields: dict[str, Any], stream: ClockReading, readings: Iterable[ClockReading], max_drift: float
) -> Watermark:
    """Convert the fields of an event that has just arrived on stream. readings are oldest first."""
    written_at_ms = stream.clock_ms + fields["held_ms"]
    usable = [each for each in readings if each.clock_id == stream.clock_id and each.clock_ms <= written_at_ms]
    earlier = [each for each in usable if each.clock_ms <= written_at_ms - fields["age_ms"]]
    origin = usable[-1] if usable else stream
    frozen_ms = measure_freeze_ms(earlier[-1] if earlier else next(iter(usable), origin), origin, max_drift)
    held_ms = min(written_at_ms - origin.clock_ms, 1000 * origin.since_request.measure_seconds())
    return Watermark(
        fields["as_of"],
        fields["age_ms"] + fields["ttl_ms"] if fields["status"] == "fresh" else 0,
        fields.get("max_stale_ms", 0),
        origin.since_request,
        fields["age_ms"] + frozen_ms - held_ms / (1 + max_drift),
        max_drift,
    )
