"""The age of a pushed watermark, dated from a request of this process (docs/build/protocols.md)."""

import math
from dataclasses import dataclass
from typing import Any

from ._connection import Stopwatch


@dataclass(frozen=True)
class ClockReading:
    """The clock of a cache at the arrival of a request that was sent when since_request started."""

    clock_id: str
    clock_ms: int
    since_request: Stopwatch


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


def date_watermark(
    fields: dict[str, Any], stream: ClockReading, probes: list[ClockReading], max_drift: float
) -> Watermark:
    """Convert the fields of an event that has just arrived on stream. probes are oldest first."""
    written_at_ms = stream.clock_ms + fields["held_ms"]
    usable = [probe for probe in probes if probe.clock_id == stream.clock_id and probe.clock_ms <= written_at_ms]
    origin = usable[-1] if usable else stream
    held_ms = min(written_at_ms - origin.clock_ms, 1000 * origin.since_request.measure_seconds())
    return Watermark(
        fields["as_of"],
        fields["age_ms"] + fields["ttl_ms"] if fields["status"] == "fresh" else 0,
        fields.get("max_stale_ms", 0),
        origin.since_request,
        fields["age_ms"] - held_ms / (1 + max_drift),
        max_drift,
    )
