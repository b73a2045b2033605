"""TestClientLibraries in test/e2e runs these against a cluster whose replicas lag."""

import os
import random
import re
import time
import unittest
from collections.abc import Callable
from decimal import Decimal
from typing import Any, TypeVar
from unittest import mock

import redis

import freshpath

Value = TypeVar("Value")
HOST, _, PORT = os.environ["FRESHPATH_TEST_ADDRESS"].partition(":")
OPTIONS: dict[str, Any] = {"host": HOST, "port": int(PORT)}
if CA_FILE := os.environ.get("FRESHPATH_CA_FILE"):
    OPTIONS |= {"ssl": True, "ssl_ca_certs": CA_FILE, "password": os.environ["FRESHPATH_TOKEN"]}


def retry_while_stale(read: Callable[[], Value]) -> Value:
    """Repeat a read that a busy machine refuses."""
    deadline = time.monotonic() + 60
    while True:
        try:
            return read()
        except freshpath.StaleError:
            if time.monotonic() > deadline:
                raise


def raise_refusals(results: list[freshpath.Result | freshpath.StaleError]) -> list[freshpath.Result]:
    answers = []
    for result in results:
        if isinstance(result, freshpath.StaleError):
            raise result
        answers.append(result)
    return answers


class StandaloneTest(unittest.TestCase):
    def connect_redis(self, **options: Any) -> Any:
        return redis.Redis(**OPTIONS | options)

    def setUp(self) -> None:
        self.redis = self.connect_redis()
        self.addCleanup(self.redis.close)
        self.client = freshpath.Client(self.redis)
        self.session = self.client.create_session()
        self.price, self.stock, self.card = (f"{table}:{self.id()} 7" for table in ("price", "stock", "card"))

    def test_unmodified_library(self) -> None:
        for number in range(8):
            key = f"{self.price}{number}"
            self.assertTrue(self.redis.set(key, number))
            self.assertEqual(self.redis.get(key), b"%d" % number)
        pipeline = self.redis.pipeline()
        pipeline.set(self.price, 1)
        pipeline.delete(key)
        self.assertEqual(pipeline.execute(), [True, 1])
        with self.assertRaisesRegex(redis.ResponseError, "do not expire"):
            self.redis.set(self.price, 1, ex=60)
        with self.assertRaisesRegex(redis.RedisError, "(?i)hset"):
            self.redis.hset(self.price, "field", "value")

    def test_floor_of_a_sql_commit(self) -> None:
        indexes: list[int | str | Decimal] = [7, "8", Decimal(9)]
        for index in indexes:
            self.session.raise_floor("stock_levels", index)
            self.assertEqual([self.session.get_floor(path) for path in ("stock_levels", "prices")], [int(index)] * 2)
        for path, index in [("stock", "1"), ("prices", "0/16B3748"), ("prices", "-1")]:
            with self.assertRaises(freshpath.InvalidError):
                self.session.raise_floor(path, index)

    def test_resumed_session_reads_its_writes(self) -> None:
        index = self.session.commit(sets={self.price: "199", self.stock: b"\xff"})
        with self.connect_redis(decode_responses=True, protocol=3) as other_redis:
            resumed = freshpath.Client(other_redis).resume_session(self.session.encode_token())
            stock = retry_while_stale(lambda: resumed.get(self.stock))
            card = retry_while_stale(lambda: resumed.get(self.card))
            self.assertEqual((stock.value, stock.version, stock.is_degraded), (b"\xff", index, False))
            self.assertIn(b'"price_version":%d' % index, card.value or b"")
            resumed.commit(deletes=[self.price])
            self.assertIsNone(retry_while_stale(lambda: resumed.get(self.price)).value)

    def test_view_reflects_write_despite_outdated_description(self) -> None:
        execute_command = self.redis.execute_command

        def remove_affected_paths(*arguments: Any, **options: Any) -> Any:
            reply = execute_command(*arguments, **options)
            return re.sub(rb'(?<="affected_paths":\[)[^]]*', b"", reply) if arguments[0] == "FDESCRIBE" else reply

        with mock.patch.object(self.redis, "execute_command", remove_affected_paths):
            session = freshpath.Client(self.redis).create_session()
            index = session.commit(sets={self.stock: "1"})
            self.assertEqual(session.get_floor("prices"), 0)
            self.assertGreaterEqual(retry_while_stale(lambda: session.get(self.card)).as_of, index)

    def test_snapshot_has_one_as_of(self) -> None:
        keys = [self.stock, f"order:{self.id()}", self.card]
        for _ in range(3):
            index = self.session.commit(sets={keys[0]: "1"})
            results = retry_while_stale(lambda: raise_refusals(self.session.get_many(keys, snapshot=True)))
            self.assertEqual([result.as_of for result in results], [max(index, results[0].as_of)] * 3)

    def test_refusal_has_a_code(self) -> None:
        self.session.raise_floor("prices", 1 << 50)
        deadline = time.monotonic() + 60
        while True:
            with self.assertRaises(freshpath.StaleError) as refusal:
                self.session.get(self.price)
            if refusal.exception.code is freshpath.RefusalCode.INVALID_FLOOR:
                break
            self.assertLess(time.monotonic(), deadline, refusal.exception)

    def test_conflict_raises_the_floor(self) -> None:
        index = self.client.create_session().commit(sets={self.price: "249"})
        with self.assertRaises(freshpath.ConflictError):
            self.session.commit(if_versions={self.price: 0}, sets={self.stock: "1"})
        self.assertEqual(self.session.get_floor("prices"), index)

    def test_lost_reply_commits_once(self) -> None:
        execute_command, indexes = self.redis.execute_command, []

        def drop_first_commit_reply(*arguments: Any, **options: Any) -> Any:
            reply = execute_command(*arguments, **options)
            if arguments[0] == "FCOMMIT":
                indexes.append(reply)
                if len(indexes) == 1:
                    raise redis.ConnectionError("reset")
            return reply

        with mock.patch.object(self.redis, "execute_command", drop_first_commit_reply):
            index = self.session.commit(if_versions={self.price: 0}, sets={self.price: "1"})
        self.assertEqual(indexes, [index, index])

    def test_attempt_past_its_lifetime_is_refused(self) -> None:
        with (
            mock.patch.multiple("freshpath._session", COMMIT_LIFETIME_SECONDS=0, COMMIT_TIMEOUT_SECONDS=0),
            self.assertRaisesRegex(freshpath.UnknownOutcomeError, "has expired"),
        ):
            self.session.commit(sets={self.price: "1"})
        self.session.commit(if_versions={self.price: 0}, sets={self.price: "2"})

    def test_late_reply_is_not_fresh(self) -> None:
        execute_command, read_monotonic, delays = self.redis.execute_command, time.monotonic, []

        def delay_reply(*arguments: Any, **options: Any) -> Any:
            reply = execute_command(*arguments, **options)
            delays.append(61)
            return reply

        retry_while_stale(lambda: (self.session.get(self.price), self.session.get(self.stock)))
        with (
            mock.patch.object(self.redis, "execute_command", delay_reply),
            mock.patch("time.monotonic", lambda: read_monotonic() + sum(delays)),
        ):
            price, stock = self.session.get_many([self.price, self.stock])
        self.assertRegex(repr(price), "^StaleError.*expired in transit")
        assert isinstance(stock, freshpath.Result)
        self.assertEqual((stock.is_degraded, stock.ttl_ms), (True, 0))
        self.assertGreater(stock.age_ms, 61_000)

    def test_invalid_requests(self) -> None:
        with self.assertRaisesRegex(freshpath.InvalidError, "no known table"):
            self.session.get("prize:a")
        with self.assertRaisesRegex(freshpath.InvalidError, "view"):
            self.session.commit(sets={self.card: "1"})
        if CA_FILE:
            with self.assertRaisesRegex(freshpath.UnauthorizedError, "no write access"):
                self.session.commit(sets={"order:a": "1"})

    def test_tokens(self) -> None:
        token = os.environ["FRESHPATH_TEST_SESSION"]
        resumed = self.client.resume_session(token)
        self.assertEqual((resumed.get_floor("prices"), resumed.encode_token()), (1_799_000_000_000_001, token))
        with self.assertRaises(freshpath.ForeignSessionError):
            self.client.resume_session("AQF4AA")
        for length in range(1, len(token)):
            with self.assertRaises(freshpath.InvalidError):
                self.client.resume_session(token[:length])
        generator = random.Random(1)
        for _ in range(2000):
            with self.assertRaises((freshpath.InvalidError, freshpath.ForeignSessionError)):
                self.client.resume_session("AQ" + "".join(generator.choices("ABQ_-é=w", k=generator.randrange(20))))


class ClusterModeTest(StandaloneTest):
    def connect_redis(self, **options: Any) -> Any:
        return redis.RedisCluster(**OPTIONS | options)
