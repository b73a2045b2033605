class FreshpathError(Exception):
    """The base of this package's errors."""


class StaleError(FreshpathError):
    """A key could not be answered within its budget and the session's floor."""


class ConflictError(FreshpathError):
    """A version in if_versions is not current. Nothing was written."""


class UnknownOutcomeError(FreshpathError):
    """The transaction may or may not commit. Commit it again with request_id within a minute."""

    def __init__(self, message: str, request_id: str) -> None:
        super().__init__(message, request_id)
        self.request_id = request_id


class InvalidError(FreshpathError):
    """The request or the session token is malformed. Nothing was written."""


class UnauthorizedError(FreshpathError):
    """The credential is missing, revoked or insufficient."""


class ForeignSessionError(FreshpathError):
    """The session belongs to another cluster, such as the one before a restore."""
