"""The test vectors that the three clients share. internal/testing/vectors describes their fields."""

import json
import struct
import time
import unittest
from pathlib import Path
from typing import Any
from unittest import mock

import redis
from redis._parsers import BaseParser, Encoder

import freshpath
from freshpath._connection import Stopwatch
from freshpath._watch import Watch
from freshpath._watermarks import ClockReading, date_watermark

DIRECTORY = Path(__file__).parents[2] / "testdata"
VECTORS = json.loads((DIRECTORY / "vectors.json").read_text())
ERRORS = {
    "conflict": freshpath.ConflictError,
    "invalid": freshpath.InvalidError,
    "foreign": freshpath.ForeignSessionError,
}
FIRST_CLOCK_SAMPLE = 'UNKNOWN {"error":"expired","cause":"expired","attempt_refused":true,"cache_time":"a1:0"}'


def create_redis_mock() -> Any:
    redis_client = mock.Mock()
    redis_client.execute_command.return_value = json.dumps(VECTORS["description"])
    redis_client.get_encoder.return_value = Encoder("utf-8", "strict", False)  # type: ignore[no-untyped-call]
    return redis_client


def parse_error(reply: str) -> redis.RedisError:
    error: redis.RedisError = BaseParser.parse_error(reply)  # type: ignore[no-untyped-call]
    return error


class VectorTest(unittest.TestCase):
    def assert_floors(self, session: freshpath.Session, expected: dict[str, str]) -> None:
        self.assertEqual({path: str(session.get_floor(path)) for path in expected}, expected)

    def test_commits(self) -> None:
        for vector in VECTORS["commits"]:
            with self.subTest(vector["name"]), mock.patch("freshpath._commit.wait_until") as wait_for_expiry:
                redis_client, may_commit = create_redis_mock(), vector.get("may_commit", False)
                replies = [FIRST_CLOCK_SAMPLE, vector["json_reply"], "ERR the final refusal"]
                redis_client.parse_response.side_effect = map(parse_error, replies)
                session = freshpath.Client(redis_client).create_session()
                expected = freshpath.UnknownOutcomeError if may_commit else ERRORS[vector.get("error", "invalid")]
                with self.assertRaises(expected):
                    session.commit(if_versions={"price:a b": 1}, deletes=["order:1"])
                attempts = redis_client.connection_pool.get_connection().send_command.call_args_list
                self.assertEqual(len(attempts) == len(replies), vector.get("retries", False))
                self.assertEqual(attempts[-1].args[2].startswith(b"b7:"), vector.get("renews_expiry", False))
                self.assertEqual(wait_for_expiry.called, may_commit)
                self.assert_floors(session, {"prices": vector.get("floor", "0")})

    def test_tokens(self) -> None:
        client = freshpath.Client(create_redis_mock())
        for vector in VECTORS["tokens"]:
            with self.subTest(vector["name"]):
                if "error" in vector:
                    self.assertRaises(ERRORS[vector["error"]], client.resume_session, vector["token"])
                else:
                    session = client.resume_session(vector["token"])
                    self.assert_floors(session, vector["floors"])
                    self.assertEqual(session.encode_token(), vector["encoded"])

    def test_cookies(self) -> None:
        client = freshpath.Client(create_redis_mock())
        for vector in VECTORS["cookies"]:
            with self.subTest(vector["name"]):
                cookies = dict(cookie.split("=") for cookie in vector["received"])
                session = client.resume_cookies(cookies, secrets=vector["secrets"])
                self.assert_floors(session, vector["floors"])
                self.assertEqual([header.split(";")[0] for header in session.list_cookie_headers()], vector["set"])

    def test_ages(self) -> None:
        for vector in VECTORS["ages"]:
            round_trip = mock.patch.object(Stopwatch, "measure_seconds", return_value=vector["round_trip_ms"] / 1000)
            with self.subTest(vector["name"]), round_trip:
                redis_client, label = create_redis_mock(), vector["reply"]
                integers = 1, 1, label["age_ms"], label["ttl_ms"], vector["max_stale_ms"]
                reply = [b"1", struct.pack("<c5Q", label["status"][0].encode(), *integers)]
                replies = {"FDESCRIBE": json.dumps(VECTORS["description"]), "FMGET": reply}
                redis_client.execute_command = lambda name, *_, replies=replies, **__: replies[name]
                (result,) = freshpath.Client(redis_client).create_session().get_many(["stock:a"])
                if isinstance(result, freshpath.StaleError):
                    self.assertEqual(("refused", result.code), (vector["expected"]["status"], "budget_exceeded"))
                else:
                    status = "degraded" if result.is_degraded else "fresh"
                    actual = {"status": status, "age_ms": result.age_ms, "ttl_ms": result.ttl_ms}
                    self.assertEqual(actual, vector["expected"])

    def test_freezes(self) -> None:
        vectors = json.loads((DIRECTORY / "freeze_vectors.json").read_text())
        description = json.dumps(VECTORS["description"] | {"accepts_with_clock": True})
        now_ms, reply = 0, dict[str, int]()

        def execute_command(name: str, *arguments: Any, **_: Any) -> Any:
            nonlocal now_ms
            if name == "FDESCRIBE":
                return description
            self.assertIn(b"WITHCLOCK", arguments)
            now_ms, ttl_ms = reply["received_at_ms"], vectors["budget_ms"] - reply["age_ms"]
            integers = 1, 1, reply["age_ms"], ttl_ms, 0, reply["clock_id"], reply["clock_ms"]
            return [b"1", struct.pack("<c7Q", b"f", *integers)]

        def read_clock() -> float:
            return 1 + now_ms / 1000

        for vector in vectors["freezes"]:
            with self.subTest(vector["name"]), mock.patch.multiple(time, monotonic=read_clock, time=read_clock):
                now_ms, redis_client = 0, create_redis_mock()
                redis_client.execute_command = execute_command
                client = freshpath.Client(redis_client)
                for reply in vector["replies"]:
                    now_ms = reply["sent_at_ms"]
                    (result,) = client.create_session().get_many(["price:a"])
                    self.assertEqual(isinstance(result, freshpath.Result), reply["is_fresh"], reply)

    def test_pages(self) -> None:
        for vector in VECTORS["pages"]:
            with self.subTest(vector["name"]):
                redis_client = create_redis_mock()
                session = freshpath.Client(redis_client).create_session()
                label = struct.pack("<c5Q", b"f", 1, 2**53 + 1, 0, 60_000, 0)
                redis_client.execute_command.return_value = [bytes.fromhex(vector["packed"]), label]
                page = session.get_range(vector["prefix"])
                expected = [(row["key"], row["value"].encode(), int(row["version"])) for row in vector["rows"]]
                self.assertEqual((page.rows, page.next_cursor), (expected, vector["next_cursor"]))
                self.assertEqual((page.as_of, session.get_floor("order_status")), (2**53 + 1, 2**53 + 1))

    def test_watermarks(self) -> None:
        now_ms = 0

        def read_clock(fields: dict[str, Any]) -> ClockReading:
            since_request = mock.Mock(measure_seconds=lambda: (now_ms - fields["sent_at_ms"]) / 1000)
            return ClockReading(fields["clock_id"], fields["clock_ms"], since_request)

        for vector in json.loads((DIRECTORY / "watch_vectors.json").read_text())["watermarks"]:
            with self.subTest(vector["name"]):
                now_ms = vector["received_at_ms"]
                readings = {name: read_clock(vector[name]) for name in ("earlier", "stream", "probe") if name in vector}
                watch = Watch(freshpath.HttpOptions(["http://127.0.0.1"]), "", [], 0, 0.004, lambda _: None)
                fields = vector["watermark"] | {"as_of": 1}
                watch._watermark = date_watermark(fields, readings["stream"], readings.values(), 0.004)
                now_ms, actual = vector["now_ms"], dict[str, Any](status="refused")
                if isinstance(state := watch.build_item(), freshpath.State):
                    status = "degraded" if state.is_degraded else "fresh"
                    actual = {"status": status, "age_ms": state.age_ms, "ttl_ms": state.ttl_ms}
                self.assertEqual(actual, vector["expected"])

    def test_late_reply_gets_the_current_budget(self) -> None:
        def read_late(budget_ms: int, definition: str | None = None) -> freshpath.Result | freshpath.StaleError:
            description, now = json.loads(json.dumps(VECTORS["description"])), time.monotonic()

            def execute_command(name: str, *_: Any, **__: Any) -> Any:
                nonlocal now
                if name == "FDESCRIBE":
                    return json.dumps(description)
                now, description["tables"]["stock"]["budget_ms"] = now + 6, budget_ms
                description["tables"]["stock"]["definition"] = definition
                return [b"old", struct.pack("<c5Q", b"f", 1, 1, 0, 600_000, 0)]

            redis_client = create_redis_mock()
            redis_client.execute_command = execute_command
            with mock.patch("time.monotonic", lambda: now):
                return freshpath.Client(redis_client).create_session().get_many(["stock:a"])[0]

        self.assertIsInstance(read_late(600_000), freshpath.Result)
        self.assertIsInstance(read_late(1000), freshpath.StaleError)
        self.assertIsInstance(read_late(600_000, "changed"), freshpath.StaleError)

    def test_shed_page_is_refused(self) -> None:
        redis_client = create_redis_mock()
        session = freshpath.Client(redis_client).create_session()
        redis_client.execute_command.return_value = [b"refused", b"overloaded", None, 0, 0, 0]
        with self.assertRaises(freshpath.StaleError) as raised:
            session.get_range("order:{a}")
        self.assertEqual(raised.exception.code, "overloaded")

    def test_shed_read_refuses_each_key(self) -> None:
        redis_client = create_redis_mock()
        session = freshpath.Client(redis_client).create_session()
        replies = {"FDESCRIBE": json.dumps(VECTORS["description"]), "FMGET": [[b"refused", b"overloaded", 0, 0, 0, 0]]}
        redis_client.execute_command = lambda name, *_, **__: replies[name]
        with self.assertRaises(freshpath.StaleError) as raised:
            session.get("stock:a")
        self.assertEqual(raised.exception.code, "overloaded")
