"""The errors of FCOMMIT under the option JSONERRORS."""

import json
from dataclasses import dataclass

import redis


@dataclass(frozen=True)
class Outcome:
    """What is known of a failed attempt."""

    message: str
    conflict_as_of: int | None = None
    """An index at which the versions of a conflict were current."""
    is_attempt_refused: bool = False
    """This attempt wrote nothing. Another with its ID may have."""
    cache_time: str | None = None
    """Set if the cache has refused the attempt's expiry."""


def parse_outcome(error: redis.RedisError) -> Outcome:
    """Return an Outcome that promises nothing unless error is a cache's reply with fields."""
    code, _, text = str(error).partition(" ")
    if code not in ("CONFLICT", "UNKNOWN"):
        return Outcome(str(error))
    try:
        fields = json.loads(text)
    except ValueError:
        return Outcome(str(error))
    is_refused = fields.get("attempt_refused", False)
    return Outcome(
        f"{code} {fields['error']}",
        int(fields.get("as_of", 0)) if code == "CONFLICT" else None,
        is_refused,
        fields.get("cache_time") if is_refused and fields.get("cause") == "expired" else None,
    )
