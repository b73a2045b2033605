import codecs
import inspect
from collections.abc import Mapping, Sequence
from typing import Any

import redis

from ._arguments import check_type
from ._connection import Connection, Description
from ._cookies import CookieCodec
from ._errors import ForeignSessionError, InvalidError
from ._event_stream import HttpOptions
from ._session import CookieSession, Session
from ._token import decode_token
from ._tracing import check_tracer


def check_redis_client(redis_client: Any, is_async: bool) -> None:
    execute_command = getattr(redis_client, "execute_command", None)
    if execute_command is None or inspect.iscoroutinefunction(execute_command) != is_async:
        actual = f"{type(redis_client).__module__}.{type(redis_client).__name__}"
        raise InvalidError(
            f"redis_client has type={actual}, expected a blocking redis.Redis or redis.RedisCluster for a Client, "
            "or one of redis.asyncio for an AsyncClient"
        )
    # Watches, pages and the other clients use UTF-8.
    if codecs.lookup(encoding := redis_client.get_encoder().encoding).name != "utf-8":
        raise InvalidError(f"redis_client has encoding={encoding!r}, expected 'utf-8'")


def decode_own_token(token: str | None, description: Description) -> dict[str, int]:
    """Return the floors of token, which must be of the cluster of description."""
    if not token:
        return {}
    check_type("token", token, str)
    cluster_id, floors = decode_token(token)
    if cluster_id != description.cluster_id:
        raise ForeignSessionError(f"cluster_id={cluster_id[:80]!r}, expected {description.cluster_id!r}")
    return floors


class Client:
    """A cluster, reached through redis_client. Threads can share it. The caller closes redis_client."""

    def __init__(
        self, redis_client: redis.Redis | redis.RedisCluster, *, http: HttpOptions | None = None, tracer: Any = None
    ) -> None:
        """Only watches need http. With an OpenTelemetry tracer, each read has a span."""
        check_redis_client(redis_client, is_async=False)
        check_tracer(tracer)
        self._connection = Connection(redis_client)
        self._connection.http, self._connection.tracer = http, tracer

    def create_session(self) -> Session:
        """Return a session that has seen nothing."""
        return Session(self._connection, self._connection.load_description(), {})

    def resume_session(self, token: str | None) -> Session:
        """Return the session of a token from any client of this cluster, or a new one for no token."""
        description = self._connection.load_description()
        return Session(self._connection, description, decode_own_token(token, description))

    def resume_cookies(
        self, cookies: Mapping[str, str], *, secrets: Sequence[str], name: str = "freshpath_session"
    ) -> CookieSession:
        """Return the session of a request's cookies. Unlike one stored token, they survive overlapping requests.

        The first of secrets signs, and any verifies. An altered cookie, or one of another cluster, is ignored.
        """
        description = self._connection.load_description()
        return CookieSession(self._connection, description, CookieCodec(description, cookies, secrets, name))
