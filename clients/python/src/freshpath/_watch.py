"""Watches. Both clients run this code: the blocking one on an event loop in a thread."""

import asyncio
import base64
import contextlib
import itertools
import random
import threading
import time
from collections import deque
from collections.abc import AsyncGenerator, Callable, Generator, Mapping
from dataclasses import dataclass, replace
from http.client import HTTPException
from typing import Any
from urllib.parse import urlencode

from ._errors import FreshpathError, RefusalCode, StaleError
from ._event_stream import REPLY_TIMEOUT_SECONDS, EventReader, HttpOptions, convert_failure, send_request
from ._http import HttpRequest
from ._pages import Row
from ._watermarks import ClockReading, Watermark, date_watermark, measure_freeze_ms

RETRY_DELAY_SECONDS = 0.25
# A cache sends a watermark after half of the last one's TTL, and at least in each MAX_SILENCE_SECONDS.
MAX_SILENCE_SECONDS, SILENCE_MARGIN_SECONDS = 1.0, 0.4
# A stream that is not fresh is left after a time that doubles, so that an outage causes few reloads. If caches lag,
# it doubles after a round of all URLs, and one that refuses is left at once unless it ends the round.
MIN_STALE_SECONDS, MAX_STALE_SECONDS = 1.0, 30.0
# The clock is probed after PROBE_BUDGET_COUNT budgets, because drift adds to every age since the last probe.
PROBE_BUDGET_COUNT, MAX_PROBE_INTERVAL_SECONDS = 10, 10.0
# Behind a load balancer most probes reach another cache. Those are repeated after this part of the interval, and the
# stream is replaced once drift takes MAX_DRIFT_BUDGET_SHARE of the budget.
MISSED_PROBE_INTERVAL_SHARE, MAX_DRIFT_BUDGET_SHARE = 0.1, 0.25
# The readings of a cache's clock outlive a stream, which a freeze of that cache ends.
MAX_READING_COUNT = 32
# The delay of a stream's request adds to every age until the first probe, which is immediate after a slower reply.
SLOW_REPLY_SECONDS = 0.1
# A cache lowers a budget to the watermark's age plus this, because the budget can change.
LEASE_MS = 5000
# An event loop that is blocked for less keeps up with the watermarks that renew a lease.
BLOCKED_LOOP_SECONDS = 2.0
RETRIED_ERRORS = (OSError, HTTPException, ValueError, StaleError)


@dataclass(frozen=True)
class State:
    """All rows of a watch at as_of. The fields from as_of on are as in Result."""

    rows: Mapping[str, Row]
    """The rows that exist. The watch updates this mapping, so it is valid until the next iteration."""
    changes: Mapping[str, Row | None]
    """The differences from the previous State. None stands for a row that no longer exists."""
    as_of: int
    age_ms: int
    ttl_ms: int
    is_degraded: bool


def decode_bytes(fields: dict[str, Any], name: str) -> bytes:
    encoded = fields.get(f"{name}_base64")
    return base64.b64decode(encoded) if encoded is not None else str(fields[name]).encode()


class Changes(dict[str, Row | None]):
    replaces_all = False

    def add_changes(self, later: "Changes") -> None:
        if later.replaces_all:
            self.clear()
            self.replaces_all = True
        self.update(later)


class Watch:
    """The fields before _taken belong to the event loop. wait_for_item passes the others to build_item."""

    def __init__(
        self,
        options: HttpOptions,
        cluster_id: str,
        parameters: list[tuple[str, str | int]],
        floor: int,
        max_drift: float,
        raise_floors: Callable[[int], None],
    ) -> None:
        self._options, self._max_drift, self._raise_floors = options, max_drift, raise_floors
        self._cluster_id = cluster_id
        self._query, self._floor = urlencode(parameters, errors="surrogateescape"), floor
        # _received are the changes up to _latest that the caller has not taken.
        self._received, self._has_news = Changes(), asyncio.Event()
        self._latest: Watermark | None = None
        self._refusal = StaleError("no cache has sent a watermark")
        self._has_reported_invalid_floor = False
        self._stale_seconds, self._lagging_count = MIN_STALE_SECONDS, 0
        self._readings = deque[ClockReading](maxlen=MAX_READING_COUNT)
        self._follower: asyncio.Task[None] | None = None
        # When the event loop last ran this watch, and when it last did so after BLOCKED_LOOP_SECONDS.
        self._turned_at = self._unblocked_at = 0.0
        self._taken = Changes()
        self._watermark: Watermark | None = None
        self._rows: dict[str, Row] = {}
        # The time.monotonic() at which the last item changes without news, or None after a refusal.
        self._expires_at: float | None = time.monotonic() + REPLY_TIMEOUT_SECONDS
        # When the caller got the last item, if that was fresh, and until when an expired lease is not reported.
        self._busy_since: float | None = None
        self._renewal_deadline = 0.0

    async def _follow_caches(self) -> None:
        urls = random.sample(list(self._options.urls), len(self._options.urls))
        recorder = asyncio.create_task(self._record_loop_turns())
        try:
            for attempt, url in enumerate(itertools.cycle(urls), 1):
                try:
                    async with send_request(
                        self._options, url, f"/v1/watch?{self._query}&after={self._floor}", self._cluster_id
                    ) as reply:
                        if await self._follow_stream(url, *reply):
                            continue
                except RETRIED_ERRORS as error:
                    self._refusal = error if isinstance(error, StaleError) else StaleError(f"url={url}: {error!r}")
                if attempt % len(urls) == 0:
                    await asyncio.sleep(RETRY_DELAY_SECONDS)
        finally:
            recorder.cancel()
            self._has_news.set()

    async def _follow_stream(self, url: str, stream: ClockReading, request: HttpRequest) -> bool:
        """Return False if the stream has not been fresh for too long, and True if drift requires another."""
        reader, pending, timeout_seconds, stale_since = EventReader(request), Changes(), REPLY_TIMEOUT_SECONDS, None
        pending.replaces_all, continues_round = True, False
        self._readings.append(stream)
        prober = asyncio.create_task(self._probe_clock(url, stream))
        try:
            while stale_since is None or time.monotonic() - stale_since < self._stale_seconds:
                for name, fields in await reader.read_events(timeout_seconds):
                    timeout_seconds = REPLY_TIMEOUT_SECONDS
                    if name != "watermark":
                        add_event(pending, name, fields)
                        continue
                    is_fresh = self._accept_watermark(fields, pending, stream)
                    if is_fresh and prober.done():
                        return True
                    continues_round = is_lagging(fields) and self._lagging_count + 1 < len(self._options.urls)
                    if continues_round and fields["status"] == "refused":
                        self._lagging_count += 1
                        return False
                    stale_since = None if is_fresh else stale_since or time.monotonic()
                    silence_seconds = fields["ttl_ms"] / 2000 if is_fresh else MAX_SILENCE_SECONDS
                    timeout_seconds = min(silence_seconds, MAX_SILENCE_SECONDS) + SILENCE_MARGIN_SECONDS
            if continues_round:
                self._lagging_count += 1
            else:
                self._stale_seconds, self._lagging_count = min(2 * self._stale_seconds, MAX_STALE_SECONDS), 0
            return False
        finally:
            prober.cancel()

    def _accept_watermark(self, fields: dict[str, Any], pending: Changes, stream: ClockReading) -> bool:
        """Return whether it is fresh by this process's clock."""
        if fields["status"] == "refused":
            self._refusal = StaleError(fields["reason"], RefusalCode(fields["refusal_code"]))
            if self._refusal.code == RefusalCode.INVALID_FLOOR:
                self._latest = None
            if self._latest is None:
                self._has_news.set()
            elif self._refusal.code == RefusalCode.ROW_FAILED and self._latest.max_stale_ms > 0:
                # No policy degrades a failed row, so the last state ends with its budget.
                self._latest = replace(self._latest, max_stale_ms=0)
                if self._latest.measure_age_ms() > self._latest.budget_ms:
                    self._has_news.set()
            return False
        self._latest = date_watermark(fields, stream, self._readings, self._max_drift)
        self._floor, self._refusal = self._latest.as_of, StaleError("no later watermark", RefusalCode.BUDGET_EXCEEDED)
        self._received.add_changes(pending)
        pending.clear()
        pending.replaces_all = False
        self._has_news.set()
        if is_fresh := self._latest.measure_age_ms() <= self._latest.budget_ms:
            self._stale_seconds, self._lagging_count = MIN_STALE_SECONDS, 0
        return is_fresh

    async def _probe_clock(self, url: str, stream: ClockReading) -> None:
        """Return once the probes have missed the stream's clock for too long."""
        interval_seconds = 0 if stream.since_request.measure_seconds() > SLOW_REPLY_SECONDS else MAX_SILENCE_SECONDS
        last_reading = stream
        while True:
            await asyncio.sleep(interval_seconds)
            previous_reading = last_reading
            # The stream's own failure ends the watch.
            with contextlib.suppress(FreshpathError, *RETRIED_ERRORS):
                async with send_request(self._options, url, "/v1/watch/clock", self._cluster_id) as (reading, _):
                    if reading.clock_id == stream.clock_id:
                        self._readings.append(last_reading := reading)
            budget_seconds = self._latest.budget_ms / 1000 if self._latest else 0
            interval_seconds = min(PROBE_BUDGET_COUNT * budget_seconds or 1, MAX_PROBE_INTERVAL_SECONDS)
            if last_reading is previous_reading and budget_seconds > 0:
                drift_seconds = 2 * self._max_drift * last_reading.since_request.measure_seconds()
                if drift_seconds > MAX_DRIFT_BUDGET_SHARE * budget_seconds:
                    return
                interval_seconds *= MISSED_PROBE_INTERVAL_SHARE
            elif measure_freeze_ms(previous_reading, last_reading, self._max_drift) > 0:
                # A time daemon may be slewing this host's clock, which adds ten times as much to an age as drift.
                interval_seconds *= MISSED_PROBE_INTERVAL_SHARE

    def _record_loop_turn(self) -> None:
        now = time.monotonic()
        if now - self._turned_at > BLOCKED_LOOP_SECONDS:
            self._unblocked_at = now
        self._turned_at = now

    async def _record_loop_turns(self) -> None:
        while True:
            self._record_loop_turn()
            await asyncio.sleep(BLOCKED_LOOP_SECONDS / 2)

    async def wait_for_item(self) -> None:
        """Return when build_item may have another item, or raise the error that ends the watch."""
        self._follower = self._follower or asyncio.create_task(self._follow_caches())
        self._record_loop_turn()
        now, busy_since, self._busy_since = time.monotonic(), self._busy_since, None
        if busy_since is not None and now - busy_since > LEASE_MS / 2000 and self._unblocked_at > busy_since:
            # A caller that has blocked the event loop has left the later watermarks unread.
            self._renewal_deadline = now + min(now - busy_since, REPLY_TIMEOUT_SECONDS)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(None if self._expires_at is None else self._expires_at - time.monotonic()):
                await self._has_news.wait()
        if self._follower.done():
            self._follower.result()
        self._has_news.clear()
        self._taken.add_changes(self._received)
        self._received, self._watermark = Changes(), self._latest

    async def close(self) -> None:
        if self._follower is not None:
            self._follower.cancel()
            await asyncio.gather(self._follower, return_exceptions=True)

    def build_item(self) -> State | StaleError | None:
        """Return None in place of a second refusal, and while a lease may be renewed. The age is checked last."""
        watermark = self._watermark
        is_renewing = time.monotonic() < self._renewal_deadline
        if is_renewing and watermark is not None and LEASE_MS <= watermark.budget_ms < watermark.measure_age_ms():
            self._expires_at = self._renewal_deadline
            return None
        self._renewal_deadline = 0.0
        if watermark is not None and watermark.measure_age_ms() <= max(watermark.budget_ms, watermark.max_stale_ms):
            changes = self._list_changes()
            self._raise_floors(watermark.as_of)
            age_ms = watermark.measure_age_ms()
            is_fresh = age_ms <= watermark.budget_ms
            if (remaining_ms := (watermark.budget_ms if is_fresh else watermark.max_stale_ms) - age_ms) >= 0:
                self._apply_changes(changes)
                self._expires_at = time.monotonic() + remaining_ms * (1 - self._max_drift) / 1000
                self._busy_since = time.monotonic() if is_fresh else None
                return State(self._rows, changes, watermark.as_of, age_ms, remaining_ms * is_fresh, not is_fresh)
        was_refused, self._expires_at = self._expires_at is None, None
        if self._refusal.code == RefusalCode.INVALID_FLOOR and not self._has_reported_invalid_floor:
            # The caller must start a new session, so this is reported even after another refusal.
            was_refused, self._has_reported_invalid_floor = False, True
        return (
            None
            if was_refused
            else StaleError(f"the watch has no state in its budget: {self._refusal}", self._refusal.code)
        )

    def _list_changes(self) -> dict[str, Row | None]:
        removed = dict.fromkeys(self._rows) if self._taken.replaces_all else {}
        return {key: row for key, row in (removed | self._taken).items() if row != self._rows.get(key)}

    def _apply_changes(self, changes: dict[str, Row | None]) -> None:
        self._taken = Changes()
        for key, row in changes.items():
            if row is None:
                del self._rows[key]
            else:
                self._rows[key] = row


def is_lagging(fields: dict[str, Any]) -> bool:
    """Return whether a watermark says that its cache is past the budget."""
    return bool(fields["status"] == "degraded" or fields.get("refusal_code") == RefusalCode.BUDGET_EXCEEDED)


def add_event(pending: Changes, name: str, fields: dict[str, Any]) -> None:
    if name == "row":
        key = decode_bytes(fields, "key").decode("utf-8", "surrogateescape")
        pending[key] = Row(key, decode_bytes(fields, "value"), fields["version"]) if fields["found"] else None
    elif name == "reset":
        pending.clear()
        pending.replaces_all = True
    elif name == "failure":
        raise convert_failure(fields)


async def iterate_on_loop(watch: Watch) -> AsyncGenerator[State | StaleError, None]:
    try:
        while True:
            await watch.wait_for_item()
            if (item := watch.build_item()) is not None:
                yield item
    finally:
        await watch.close()


def iterate_in_thread(watch: Watch) -> Generator[State | StaleError, None, None]:
    """The thread keeps reading while the caller is busy, so that no watermark ages in a buffer."""
    loop = asyncio.new_event_loop()

    def run_loop() -> None:
        with asyncio.Runner(loop_factory=lambda: loop) as runner:
            runner.run(is_closed.wait())

    is_closed = asyncio.Event()
    threading.Thread(target=run_loop, name="freshpath-watch", daemon=True).start()
    try:
        while True:
            asyncio.run_coroutine_threadsafe(watch.wait_for_item(), loop).result()
            if (item := watch.build_item()) is not None:
                yield item
    finally:
        # The Runner then cancels the tasks of the watch.
        loop.call_soon_threadsafe(is_closed.set)
