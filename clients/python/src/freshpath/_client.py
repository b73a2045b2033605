import redis

from ._connection import Connection
from ._errors import ForeignSessionError
from ._session import Session
from ._token import decode_token


class Client:
    """A cluster, reached through redis_client. Threads can share it. The caller closes redis_client."""

    def __init__(self, redis_client: redis.Redis | redis.RedisCluster) -> None:
        self._connection = Connection(redis_client)

    def create_session(self) -> Session:
        """Return a session that has seen nothing."""
        return Session(self._connection, self._connection.load_description().cluster_id, {})

    def resume_session(self, token: str | None) -> Session:
        """Return the session of a token from any client of this cluster, or a new one for no token."""
        if not token:
            return self.create_session()
        cluster_id, floors = decode_token(token)
        if cluster_id != (expected_id := self._connection.load_description().cluster_id):
            raise ForeignSessionError(f"cluster_id={cluster_id[:80]!r}, expected {expected_id!r}")
        return Session(self._connection, cluster_id, floors)
