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
from ._pages import Page, Row
from ._results import Result
from ._session import CookieSession, Session

__all__ = [
    "Client",
    "ConflictError",
    "CookieSession",
    "ForeignSessionError",
    "FreshpathError",
    "InvalidError",
    "Page",
    "RefusalCode",
    "RepeatExpiredError",
    "Result",
    "Row",
    "Session",
    "StaleError",
    "UnauthorizedError",
    "UnknownOutcomeError",
]
