from enum import StrEnum


class RefusalCode(StrEnum):
    """The kind of a refusal. Programs act on it, and never on the message."""

    UNAVAILABLE = "unavailable"
    BUDGET_EXCEEDED = "budget_exceeded"
    FLOOR_NOT_REACHED = "floor_not_reached"
    NO_SNAPSHOT = "no_snapshot"
    INVALID_FLOOR = "invalid_floor"
    NO_TOKEN = "no_token"
    OVERLOADED = "overloaded"
    DEADLINE_EXCEEDED = "deadline_exceeded"
    ROW_FAILED = "row_failed"
    TOO_LARGE = "too_large"

    @classmethod
    def _missing_(cls, value: object) -> "RefusalCode":
        """Map the code of a newer cache."""
        return cls.UNAVAILABLE


class FreshpathError(Exception):
    """The base of this package's errors."""


class StaleError(FreshpathError):
    """A key could not be answered within its budget and the session's floor."""

    def __init__(self, message: str, code: RefusalCode = RefusalCode.UNAVAILABLE) -> None:
        super().__init__(message)
        self.code = code


class ConflictError(FreshpathError):
    """A version in if_versions is not current, as of the commit index as_of. Nothing was written."""

    def __init__(self, message: str, as_of: int = 0) -> None:
        super().__init__(message)
        self.as_of = as_of


class UnknownOutcomeError(FreshpathError):
    """The transaction may or may not commit, though never after a later one.

    Commit it again with request_id within a minute. A repeat that is no longer safe raises RepeatExpiredError.
    """

    def __init__(self, message: str, request_id: str) -> None:
        super().__init__(message, request_id)
        self.request_id = request_id


class RepeatExpiredError(UnknownOutcomeError):
    """The source may have forgotten request_id, so no repeat is sent. Read the keys to learn the outcome."""


class InvalidError(FreshpathError):
    """The request or the session token is malformed. Nothing was written."""


class UnauthorizedError(FreshpathError):
    """The credential is missing, revoked or insufficient."""


class ForeignSessionError(FreshpathError):
    """The session belongs to another cluster, such as the one before a restore."""
