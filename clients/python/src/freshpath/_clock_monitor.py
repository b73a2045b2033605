"""Detects that the clock of a cache has stood still between two replies (journal/client-clock-monitor.md)."""

import time
from itertools import pairwise
from typing import NamedTuple

ROUNDING_MS = 2
# A time daemon can slew time.monotonic by this fraction. A cache's clock ignores slewing.
MAX_SLEW = 0.1
REFERENCE_INTERVAL_MS = 100
MAX_FREEZE_COUNT = 8
MAX_CLOCK_COUNT = 4096


class Freeze(NamedTuple):
    detected_at_ms: int
    """On the cache's clock."""
    lost_ms: float


class Reference(NamedTuple):
    """A reading that the cache took between the local times sent_at_ms and received_at_ms."""

    clock_ms: int
    sent_at_ms: float
    received_at_ms: float
    freezes: tuple[Freeze, ...]


def merge_freezes(freezes: tuple[Freeze, ...], clock_ms: int) -> tuple[Freeze, ...]:
    """Add one freeze to its successor: the one that raises the ages that reach back to that by the least factor."""
    costs = [earlier.lost_ms / max(1, clock_ms - later.detected_at_ms) for earlier, later in pairwise(freezes)]
    index = costs.index(min(costs))
    earlier, later = freezes[index : index + 2]
    return (*freezes[:index], Freeze(later.detected_at_ms, earlier.lost_ms + later.lost_ms), *freezes[index + 2 :])


class ClockMonitor:
    """It needs no lock: if a thread overwrites a detection, the next reply repeats that."""

    def __init__(self) -> None:
        self._references: dict[int, Reference] = {}

    def observe_reading(self, clock_id: int, clock_ms: int, sent_at_ms: float, max_drift: float) -> tuple[Freeze, ...]:
        """Return the known freezes of clock_id, oldest first. sent_at_ms is in terms of time.monotonic."""
        if (previous := self._references.get(clock_id)) is None:
            if len(self._references) >= MAX_CLOCK_COUNT:
                self._references = dict(list(self._references.copy().items())[MAX_CLOCK_COUNT // 2 :])
            self._references[clock_id] = Reference(clock_ms, sent_at_ms, 1000 * time.monotonic(), ())
            return ()
        previous_clock_ms, previous_sent_at_ms, previous_received_at_ms, freezes = previous
        local_ms, cache_ms = sent_at_ms - previous_received_at_ms, clock_ms - previous_clock_ms
        max_local_ms = max(0, (cache_ms + ROUNDING_MS) * (1 + MAX_SLEW) * (1 + max_drift) / (1 - max_drift))
        if local_ms <= max_local_ms and local_ms < REFERENCE_INTERVAL_MS:
            return freezes
        now_ms = 1000 * time.monotonic()
        if local_ms > max_local_ms:
            counted_ms = min(cache_ms, cache_ms / (1 + max_drift)) - ROUNDING_MS
            freezes += (Freeze(clock_ms, (now_ms - previous_sent_at_ms) / (1 - max_drift) - counted_ms),)
            if len(freezes) > MAX_FREEZE_COUNT:
                freezes = merge_freezes(freezes, clock_ms)
        elif now_ms - previous_received_at_ms > max_local_ms:
            # The reply is late, possibly by a freeze while the request was open. As a reference it would hide that.
            return freezes
        self._references[clock_id] = Reference(clock_ms, sent_at_ms, now_ms, freezes)
        return freezes
