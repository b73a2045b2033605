"""An argument of the wrong type gets an error that names it, before any key is sent."""

import unittest
from collections.abc import Callable
from typing import Any

import redis.asyncio
from test_vectors import create_redis_mock

import freshpath


class ArgumentTest(unittest.TestCase):
    def test_client_that_replaces_characters_sends_no_other_key(self) -> None:
        redis_client = create_redis_mock()
        redis_client.get_encoder.return_value.encoding_errors = "replace"
        session = freshpath.Client(redis_client).create_session()
        with self.assertRaisesRegex(freshpath.InvalidError, "surrogate"):
            session.get("price:\udcff")
        # RedisCluster needs the name of a command as text.
        self.assertEqual({call.args[0] for call in redis_client.execute_command.call_args_list}, {"FDESCRIBE"})

    def test_wrong_types(self) -> None:
        redis_client = create_redis_mock()
        create_client: Any = freshpath.Client
        client = create_client(redis_client)
        session = client.create_session()
        calls: list[tuple[str, Callable[[], object]]] = [
            ("redis_client has type=redis.asyncio.client.Redis", lambda: create_client(redis.asyncio.Redis())),
            ("redis_client has type=builtins.str", lambda: create_client("redis://:hidden@cache")),
            ("encoding='latin-1'", lambda: create_client(redis.Redis(encoding="latin-1"))),
            ("element of secrets has type=bytes", lambda: client.resume_cookies({}, secrets=[b"hidden"])),
            ("secrets has type=bytes", lambda: client.resume_cookies({}, secrets=b"hidden")),
            ("secrets is one string", lambda: client.resume_cookies({}, secrets="hidden")),
            ("cookies has type=str", lambda: client.resume_cookies("a=hidden", secrets=["a"])),
            ("cookie's value has type=bytes", lambda: client.resume_cookies({"a.1": b"3."}, secrets=["a"], name="a")),
            ("token has type=bytes", lambda: client.resume_session(b"hidden")),
            ("key has type=bytes", lambda: session.get(b"price:a")),
            ("keys is one string", lambda: session.get_many("price:a")),
            ("element of keys has type=int", lambda: session.get_many([1])),
            ("budget_ms has type=float", lambda: session.get("price:a", budget_ms=0.5)),
            ("sets has type=list", lambda: session.commit(sets=[("price:a", "1")])),
            ("element of sets has type=bytes", lambda: session.commit(sets={b"price:a": "1"})),
            (r"sets\['price:a'\] has type=dict", lambda: session.commit(sets={"price:a": {"cents": 1}})),
            ("deletes has type=NoneType", lambda: session.commit(deletes=None)),
            (r"if_versions\['price:a'\] has type=NoneType", lambda: session.commit(if_versions={"price:a": None})),
            ("request_id has type=int", lambda: session.commit(deletes=["price:a"], request_id=17)),
        ]
        for expected, call in calls:
            with self.subTest(expected):
                with self.assertRaisesRegex(freshpath.InvalidError, expected) as raised:
                    call()
                self.assertNotIn("hidden", str(raised.exception))
        self.assertEqual({call.args[0] for call in redis_client.execute_command.call_args_list}, {"FDESCRIBE"})
        redis_client.connection_pool.get_connection.assert_not_called()
