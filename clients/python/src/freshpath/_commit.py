import math
import re
import secrets
import threading
import time
from collections.abc import Iterator
from concurrent import futures
from contextlib import contextmanager
from dataclasses import dataclass, field

import redis

from ._connection import (
    REPLY_POLL_SECONDS,
    ClockSample,
    Connection,
    Description,
    NotSentError,
    Stopwatch,
    parse_clock_sample,
    run_in_background,
    translate_error,
)
from ._errors import ConflictError, InvalidError, RepeatExpiredError, UnauthorizedError, UnknownOutcomeError
from ._outcome import parse_outcome

COMMIT_TIMEOUT_SECONDS = 5.0
# A working cache answers sooner. After this delay another cache gets an attempt too, and the first stays open.
HEDGE_DELAY_SECONDS = 2.75
# The client's commits in flight extend both by their transfer at this rate, up to MAX_TRANSFER_SECONDS.
TRANSFER_BYTES_PER_SECOND = 64 << 10
MAX_TRANSFER_SECONDS = 10.0
RETRY_DELAY_SECONDS = 0.1
# The source remembers a request ID for 100 s, so every attempt expires this long after the first at the latest.
MAX_REPEAT_DELAY_SECONDS = 90.0
# Exceeds the minute within which an UnknownOutcomeError invites a repeat.
UNRESOLVED_ID_RETENTION_SECONDS = 120.0
# A generated ID has the milliseconds since 1970 of its first attempt, for a repeat in another process.
GENERATED_ID_PATTERN = re.compile(r"freshpath\.([0-9]{1,16})\.[\w-]+")


@dataclass(frozen=True)
class UnresolvedId:
    since_first_attempt: Stopwatch
    used_at: float


class UnresolvedIds:
    """The request IDs whose transaction may have committed without a reply, in the order of their last use."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._entries: dict[str, UnresolvedId] = {}

    def find_stopwatch(self, request_id: str) -> Stopwatch | None:
        with self._lock:
            oldest_used_at = time.monotonic() - UNRESOLVED_ID_RETENTION_SECONDS
            while self._entries and self._entries[oldest_id := next(iter(self._entries))].used_at < oldest_used_at:
                del self._entries[oldest_id]
            entry = self._entries.get(request_id)
            return entry.since_first_attempt if entry else None

    def store_stopwatch(self, request_id: str, since_first_attempt: Stopwatch | None) -> None:
        """None removes request_id."""
        with self._lock:
            self._entries.pop(request_id, None)
            if since_first_attempt is not None:
                self._entries[request_id] = UnresolvedId(since_first_attempt, time.monotonic())


# A repeat can use another Client.
UNRESOLVED_IDS = UnresolvedIds()


def wait_until(deadline: float) -> None:
    """Return or raise only at deadline, which is a time.monotonic(), unless two signals interrupt the wait."""
    try:
        time.sleep(max(0, deadline - time.monotonic()))
    finally:
        time.sleep(max(0, deadline - time.monotonic()))


@dataclass(eq=False)
class Attempt:
    sample: ClockSample
    expires_at: float
    """A time.monotonic(). Every attempt lasts until the commit's timeout, because the link can take that long."""
    started_at: float = field(default_factory=time.monotonic)
    may_be_accepted: threading.Event = field(default_factory=threading.Event)


class Commit:
    """The attempts of one call of Session.commit."""

    def __init__(self, connection: Connection, request_id: str | None) -> None:
        self._connection = connection
        self._stopwatch = Stopwatch()
        self._has_own_id = bool(request_id)
        self._request_id = request_id or f"freshpath.{int(1000 * time.time())}.{secrets.token_urlsafe(16)}"
        self._since_first_attempt = UNRESOLVED_IDS.find_stopwatch(self._request_id)
        if self._since_first_attempt is None and (match := GENERATED_ID_PATTERN.fullmatch(request_id or "")):
            self._since_first_attempt = Stopwatch(wall_start=int(match[1]) / 1000)
        self._transfer_seconds = 0.0
        # These have taken a position, or can until their expiry, for all that is known.
        self._uncertain_attempts: set[Attempt] = set()
        self._open_attempts: dict[futures.Future[int], Attempt] = {}
        self._has_ended = threading.Event()

    def measure_remaining_seconds(self) -> float:
        timeout_seconds = COMMIT_TIMEOUT_SECONDS + self._transfer_seconds
        return min(timeout_seconds - self._stopwatch.measure_seconds(), self._measure_repeat_seconds())

    def _measure_repeat_seconds(self) -> float:
        return MAX_REPEAT_DELAY_SECONDS - (self._since_first_attempt or self._stopwatch).measure_seconds()

    def _may_have_committed(self) -> bool:
        return self._since_first_attempt is not None or bool(self._uncertain_attempts)

    @contextmanager
    def guard_outcome(self) -> Iterator[None]:
        """Let no exception claim more than is known, or pass while an attempt can still overwrite a later commit."""
        is_resolved = False
        try:
            if self._measure_repeat_seconds() <= 0:
                raise self._describe_unknown_outcome("nothing was sent")
            yield
            is_resolved = True
        except ConflictError:
            is_resolved = True
            raise
        except (InvalidError, UnauthorizedError) as error:
            # A credential that is revoked now may have sent the caller's ID from another process.
            if self._may_have_committed() or (
                self._has_own_id and isinstance(error.__cause__, redis.AuthenticationError)
            ):
                raise self._describe_unknown_outcome(str(error)) from error
            raise
        except redis.RedisError as error:
            # FDESCRIBE has failed, and an earlier call can have sent the caller's ID.
            raise self._describe_unknown_outcome(str(error)) from error
        finally:
            self._has_ended.set()
            self._connection.commit_sizes.pop(id(self), None)
            is_unresolved = not is_resolved and self._may_have_committed()
            stopwatch = self._since_first_attempt or self._stopwatch
            UNRESOLVED_IDS.store_stopwatch(self._request_id, stopwatch if is_unresolved else None)
            if is_unresolved and self._uncertain_attempts:
                wait_until(max(attempt.expires_at for attempt in self._uncertain_attempts))
            # If the caller closed its Redis client under a reading thread, that could read a reused descriptor.
            futures.wait(self._open_attempts, 4 * REPLY_POLL_SECONDS)

    def _describe_unknown_outcome(self, cause: str) -> UnknownOutcomeError:
        if self._measure_repeat_seconds() <= 0:
            message = f"{cause}; the request ID is too old for a repeat: read the keys to learn the outcome"
            return RepeatExpiredError(message, self._request_id)
        if not self._has_own_id and not self._may_have_committed():
            # Repeats of a transaction that was never written need no time limit.
            return UnknownOutcomeError(cause, secrets.token_urlsafe())
        return UnknownOutcomeError(cause, self._request_id)

    def send_operations(self, description: Description, operations: list[str | bytes | int]) -> int:
        """Return the commit index. It must run inside guard_outcome."""
        arguments = self._connection.encode_arguments(["ID", self._request_id, "JSONERRORS", *operations])
        self._connection.commit_sizes[id(self)] = sum(map(len, arguments))
        bytes_in_flight = sum(self._connection.commit_sizes.copy().values())
        self._transfer_seconds = min(bytes_in_flight / TRANSFER_BYTES_PER_SECOND, MAX_TRANSFER_SECONDS)
        sample = self._connection.commit_sample
        if sample is None or not sample.is_recent():
            sample = ClockSample(self._connection.list_nodes()[0])
        open_attempts = self._open_attempts
        latest, next_attempt_at = None, time.monotonic()
        error: redis.RedisError = redis.TimeoutError("no cache has answered within the commit's timeout")
        while (remaining_seconds := self.measure_remaining_seconds()) > 0:
            if time.monotonic() >= next_attempt_at:
                if latest in open_attempts.values():
                    sample = self._select_other_cache(sample)
                latest = Attempt(sample, time.monotonic() + remaining_seconds)
                open_attempts[self._start_attempt(description, latest, arguments)] = latest
                next_attempt_at = latest.started_at + HEDGE_DELAY_SECONDS + self._transfer_seconds
            wait_seconds = max(0, min(remaining_seconds, next_attempt_at - time.monotonic()))
            if not open_attempts:
                time.sleep(wait_seconds)
                continue
            for reply in futures.wait(open_attempts, wait_seconds, futures.FIRST_COMPLETED).done:
                attempt = open_attempts.pop(reply)
                try:
                    index = reply.result()
                except redis.RedisError as failure:
                    self._record_failure(attempt, error := failure)
                else:
                    if attempt is not latest and attempt.sample.is_known():
                        # The hedge has discarded this sample, without which a slow link is crossed twice.
                        self._connection.commit_sample = attempt.sample
                    return index
                if attempt is latest:
                    if stated := parse_clock_sample(sample.node, error):
                        sample = self._connection.commit_sample = stated
                    else:
                        sample = self._select_other_cache(sample)
                    next_attempt_at = self._schedule_retry(attempt, error, is_expiry_refused=stated is not None)
            if next_attempt_at == math.inf and not open_attempts:
                break
        # A step of the wall clock ends the commit before its attempts expire, so no thread may send from now on.
        self._has_ended.set()
        self._uncertain_attempts = {attempt for attempt in self._uncertain_attempts if attempt.may_be_accepted.is_set()}
        raise self._describe_unknown_outcome(parse_outcome(error).message) from error

    def _select_other_cache(self, sample: ClockSample) -> ClockSample:
        if (node := self._connection.list_nodes(failed_node=sample.node)[0]) == sample.node:
            return sample
        self._connection.commit_sample = None
        return ClockSample(node)

    def _schedule_retry(self, failed: Attempt, error: redis.RedisError, is_expiry_refused: bool) -> float:
        """Return the time.monotonic() of the next attempt, or infinity."""
        # An attempt that is open at the timeout would turn a certain refusal into an unknown outcome.
        is_refused = parse_outcome(error).is_attempt_refused and not (is_expiry_refused or self._may_have_committed())
        refusal_seconds = time.monotonic() - failed.started_at if is_refused else 0
        has_time = self.measure_remaining_seconds() > RETRY_DELAY_SECONDS + refusal_seconds
        return time.monotonic() + RETRY_DELAY_SECONDS if has_time else math.inf

    def _start_attempt(self, description: Description, attempt: Attempt, arguments: list[bytes]) -> futures.Future[int]:
        def add_expiry(current: ClockSample) -> list[bytes]:
            if current.is_known():
                attempt.may_be_accepted.set()
            # send_operations sets and tests these two events in the opposite order.
            if self._has_ended.is_set():
                raise redis.TimeoutError("the commit has ended before this attempt was sent")
            return [b"EXPIRES", current.convert_expiry(attempt.expires_at, description.max_drift), *arguments]

        self._uncertain_attempts.add(attempt)
        return run_in_background(lambda: self._connection.call_commit(attempt.sample, add_expiry, self._has_ended))

    def _record_failure(self, attempt: Attempt, error: redis.RedisError) -> None:
        """Raise if no other attempt would succeed."""
        outcome = parse_outcome(error)
        if outcome.conflict_as_of is not None:
            raise ConflictError(outcome.message, outcome.conflict_as_of) from error
        cause = error.cause if isinstance(error, NotSentError) else error
        refusal = translate_error(cause)
        if refusal is not None or not attempt.may_be_accepted.is_set() or outcome.is_attempt_refused:
            self._uncertain_attempts.remove(attempt)
        if refusal is not None:
            raise refusal from cause
