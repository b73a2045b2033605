"""Sessions and the last age check for freshpath, over redis-py."""

from ._async import AsyncClient, AsyncCookieSession, AsyncSession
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
from ._event_stream import HttpOptions
from ._pages import Page, Row
from ._results import Result
from ._session import CookieSession, Session
from ._watch import State

__all__ = [
    "AsyncClient",
    "AsyncCookieSession",
    "AsyncSession",
    "Client",
    "ConflictError",
    "CookieSession",
    "ForeignSessionError",
    "FreshpathError",
    "HttpOptions",
    "InvalidError",
    "Page",
    "RefusalCode",
    "RepeatExpiredError",
    "Result",
    "Row",
    "Session",
    "StaleError",
    "State",
    "UnauthorizedError",
    "UnknownOutcomeError",
]
