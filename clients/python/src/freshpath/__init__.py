"""Sessions and the last age check for freshpath, over redis-py."""

from ._client import Client
from ._errors import (
    ConflictError,
    ForeignSessionError,
    FreshpathError,
    InvalidError,
    RefusalCode,
    RepeatExpiredError,
    StaleError,
    UnauthorizedError,
    UnknownOutcomeError,
)
from ._results import Result
from ._session import CookieSession, Session

__all__ = [
    "Client",
    "ConflictError",
    "CookieSession",
    "ForeignSessionError",
    "FreshpathError",
    "InvalidError",
    "RefusalCode",
    "RepeatExpiredError",
    "Result",
    "Session",
    "StaleError",
    "UnauthorizedError",
    "UnknownOutcomeError",
]
