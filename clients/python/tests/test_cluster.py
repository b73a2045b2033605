"""TestClientLibraries in test/e2e runs these against a cluster whose replicas lag."""

import os
import random
import re
import signal
import threading
import time
import unittest
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from decimal import Decimal
from typing import Any, TypeVar
from unittest import mock

import redis
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

import freshpath
from freshpath._token import decode_token, encode_token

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


def create_tracer() -> tuple[Any, Any]:
    """Return a tracer and the exporter that holds its spans."""
    provider, exporter = TracerProvider(), InMemorySpanExporter()
    provider.add_span_processor(SimpleSpanProcessor(exporter))
    return provider.get_tracer("shop"), exporter


def raise_refusals(results: list[freshpath.Result | freshpath.StaleError]) -> list[freshpath.Result]:
    answers = []
    for result in results:
        if isinstance(result, freshpath.StaleError):
            raise result
        answers.append(result)
    return answers


@contextmanager
def replace_commit_replies(*errors: Exception) -> Iterator[list[int]]:
    """Raise errors in place of the first commit indexes, and yield all that have arrived."""
    parse_response: Any = redis.Redis.parse_response
    indexes: list[int] = []

    def replace_reply(client: Any, connection: Any, name: str, **options: Any) -> Any:
        reply = parse_response(client, connection, name, **options)
        if name == "FCOMMIT":
            indexes.append(reply)
            if len(indexes) <= len(errors):
                raise errors[len(indexes) - 1]
        return reply

    with mock.patch.object(redis.Redis, "parse_response", replace_reply):
        yield indexes


@contextmanager
def withhold_commits(on_attempt: Callable[[], None] = lambda: None) -> Iterator[list[tuple[Any, ...]]]:
    """Send no FCOMMIT, and yield the port and the arguments of each."""
    send_command: Any = redis.connection.AbstractConnection.send_command
    attempts: list[tuple[Any, ...]] = []

    def withhold_command(connection: Any, *arguments: Any, **options: Any) -> None:
        if arguments[0] == "FCOMMIT":
            attempts.append((connection.port, *arguments))
            on_attempt()
        else:
            send_command(connection, *arguments, **options)

    with mock.patch.object(redis.connection.AbstractConnection, "send_command", withhold_command):
        yield attempts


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

    def test_pages_follow_the_session_and_their_cursor(self) -> None:
        prefix = f"price:{{{self.id()}}}:"
        index = self.session.commit(sets={f"{prefix}{number}": str(number) for number in range(3)})
        first = retry_while_stale(lambda: self.session.get_range(prefix, limit=2, reverse=True))
        self.assertEqual(first.rows, [(f"{prefix}2", b"2", index), (f"{prefix}1", b"1", index)])
        other = self.client.create_session()
        last = retry_while_stale(lambda: other.get_range(prefix, cursor=first.next_cursor, reverse=True))
        self.assertEqual(([row.value for row in last.rows], last.next_cursor), ([b"0"], None))
        with self.assertRaisesRegex(freshpath.InvalidError, "invalid cursor"):
            other.get_range(prefix, cursor=first.next_cursor)

    def test_reads_have_spans(self) -> None:
        tracer, exporter = create_tracer()
        session, prefix = freshpath.Client(self.redis, tracer=tracer).create_session(), f"price:{{{self.id()}}}:"
        with tracer.start_as_current_span("request") as parent:
            retry_while_stale(lambda: raise_refusals(session.get_many([self.price, self.stock, self.price])))
        fresh = exporter.get_finished_spans()[-2]
        self.assertEqual((fresh.name, fresh.kind.name), ("freshpath read", "CLIENT"))
        self.assertEqual(fresh.parent, parent.get_span_context())
        self.assertEqual(fresh.attributes["freshpath.paths"], ("prices", "stock_levels"))
        self.assertEqual(fresh.attributes["freshpath.key_count"], 3)
        self.assertIn(fresh.attributes["freshpath.status"], ("fresh", "degraded"))
        self.assertGreater(fresh.attributes["freshpath.age_ms"], 0)

        with self.assertRaises(freshpath.StaleError) as caught:
            session.get_range(prefix, budget_ms=1)
        refused = exporter.get_finished_spans()[-1]
        self.assertEqual((refused.name, refused.attributes["freshpath.status"]), ("freshpath range", "refused"))
        self.assertEqual(refused.attributes["freshpath.refusal_code"], caught.exception.code)
        self.assertFalse(refused.status.is_ok)

        with mock.patch.object(exporter, "export", lambda _: time.sleep(0.2)):
            self.assertGreaterEqual(retry_while_stale(lambda: session.get(self.price)).age_ms, 200)
        with self.assertRaisesRegex(freshpath.InvalidError, "tracer has type=str"):
            freshpath.Client(self.redis, tracer="shop")

    def test_overlapping_responses_keep_every_floor(self) -> None:
        jar: dict[str, str] = {"freshpath_session.0": "3.altered", "other": "kept"}
        sessions = [self.client.resume_cookies(jar, secrets=secrets) for secrets in (["a", "b"], ["b", "a"])]
        sessions[0].raise_floor("prices", 42)
        sessions[1].raise_floor("order_status", 7)
        for expected_count in (3, 2):
            for header in [header for session in sessions for header in session.list_cookie_headers()]:
                name, _, value = header.partition(";")[0].partition("=")
                jar = {key: text for key, text in (jar | {name: value}).items() if text}
            self.assertEqual(len(jar), expected_count)
            sessions = [self.client.resume_cookies(jar, secrets=["a", "b"])]
            self.assertEqual([sessions[0].get_floor(path) for path in ("prices", "order_status")], [42, 7])
        self.assertEqual(self.client.resume_cookies(jar, secrets=["c"]).get_floor("prices"), 0)

    def test_a_response_expires_a_bounded_number_of_cookies(self) -> None:
        session = self.client.resume_cookies({f"freshpath_session.{i}": "3." for i in range(80)}, secrets=["a"])
        self.assertEqual(len(session.list_cookie_headers()), 16)

    def test_cookie_of_the_go_client(self) -> None:
        name, _, value = os.environ["FRESHPATH_TEST_COOKIE"].partition("=")
        session = self.client.resume_cookies({name: value}, secrets=["secret"])
        self.assertEqual([session.get_floor(path) for path in ("prices", "order_status")], [300, 0])
        self.assertEqual(session.list_cookie_headers(), [])

    def test_floor_follows_its_table_to_another_path(self) -> None:
        cluster_id, _ = decode_token(self.session.encode_token())
        for floors in ({"renamed": 7}, {"order_status": 7, "#1": 1}):
            self.assertEqual(self.client.resume_session(encode_token(cluster_id, floors)).get_floor("prices"), 7)

    @contextmanager
    def edit_description(self, pattern: bytes, replacement: bytes) -> Iterator[None]:
        execute_command = self.redis.execute_command

        def edit_reply(*arguments: Any, **options: Any) -> Any:
            reply = execute_command(*arguments, **options)
            return re.sub(pattern, replacement, reply) if arguments[0] == "FDESCRIBE" else reply

        with mock.patch.object(self.redis, "execute_command", edit_reply):
            yield

    def test_floor_of_a_call_follows_a_table_that_moves_during_it(self) -> None:
        parse_response: Any = redis.Redis.parse_response

        def move_table_before_reply(client: Any, connection: Any, name: str, **options: Any) -> Any:
            reply = parse_response(client, connection, name, **options)
            with self.edit_description(b'"paths_version":0', b'"paths_version":7'):
                # A key of an unknown table makes another call of the session fetch the description.
                while name in ("FCOMMIT", "FMGET") and "#7" not in decode_token(self.session.encode_token())[1]:
                    self.assertRaises(freshpath.InvalidError, self.session.get, "unknown:a")
            return reply

        calls: list[Callable[[], int]] = [
            lambda: self.session.commit(sets={self.stock: "1"}),
            lambda: retry_while_stale(lambda: self.session.get(self.stock)).as_of,
        ]
        for call in calls:
            self.session = freshpath.Client(self.redis).create_session()
            with mock.patch.object(redis.Redis, "parse_response", move_table_before_reply):
                index = call()
            self.assertEqual(self.session.get_floor("order_status"), index)

    def test_raised_floor_applies_to_a_table_that_has_just_moved(self) -> None:
        # In the outdated description, the table price has yet to join the path of card.
        with self.edit_description(rb'"price":\{"path":"prices"', b'"price":{"path":"order_status"'):
            session = freshpath.Client(self.redis).create_session()
            retry_while_stale(lambda: session.get(self.price))
            session.raise_floor("prices", 1 << 50)
            self.assertRaises(freshpath.StaleError, session.get, self.price)

    def test_floor_of_a_path_is_left_to_the_cache(self) -> None:
        self.session.raise_floor("stock_levels", 7)
        self.assertEqual(decode_token(self.session.encode_token())[1]["_@stock_levels"], 7)

    def test_floor_of_a_sql_commit(self) -> None:
        indexes: list[int | str | Decimal] = [7, "8", Decimal(9)]
        for index in indexes:
            self.session.raise_floor("stock_levels", index)
            self.assertEqual([self.session.get_floor(path) for path in ("stock_levels", "prices")], [int(index)] * 2)
        invalid: list[tuple[str, Any]] = [("stock", "1"), ("prices", "0/16B3748"), ("prices", "-1"), ("prices", None)]
        for path, index in invalid:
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
        with self.edit_description(rb'(?<="affected_paths":\[)[^]]*', b""):
            session = freshpath.Client(self.redis).create_session()
            index = session.commit(sets={self.stock: "1"})
            self.assertEqual(session.get_floor("prices"), 0)
            self.assertGreaterEqual(retry_while_stale(lambda: session.get(self.card)).as_of, index)
        # The cache may have had that write anyway, but it never has this one.
        cluster_id, _ = decode_token(session.encode_token())
        ahead = self.client.resume_session(encode_token(cluster_id, {"_stock": 1 << 50}))
        retry_while_stale(lambda: ahead.get(f"order:{self.id()}"))
        self.assertRaises(freshpath.StaleError, ahead.get, self.card)

    def test_view_described_as_table_gets_write_floors(self) -> None:
        cluster_id, _ = decode_token(self.session.encode_token())
        retry_while_stale(lambda: self.session.get(self.card))
        with self.edit_description(rb'(?<="is_view":)true', b"false"):
            ahead = freshpath.Client(self.redis).resume_session(encode_token(cluster_id, {"_stock": 1 << 50}))
            self.assertRaises(freshpath.StaleError, ahead.get, self.card)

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
        self.assertGreaterEqual(self.session.get_floor("prices"), index)

    def test_read_after_a_conflict_sees_the_delete(self) -> None:
        version = self.session.commit(sets={self.price: "249"})
        index = self.client.create_session().commit(deletes=[self.price])
        with self.assertRaises(freshpath.ConflictError):
            self.session.commit(if_versions={self.price: version}, sets={self.stock: "1"})
        self.assertGreaterEqual(self.session.get_floor("prices"), index)
        self.assertIsNone(self.session.get(self.price).value)

    def test_lost_reply_commits_once(self) -> None:
        with replace_commit_replies(redis.ConnectionError("reset")) as indexes:
            index = self.session.commit(if_versions={self.price: 0}, sets={self.price: "1"})
        self.assertEqual(indexes, [index, index])

    def test_refusal_after_lost_reply_is_unknown(self) -> None:
        for refusal in redis.AuthenticationError("revoked"), redis.exceptions.NoPermissionError("moved"):
            with replace_commit_replies(redis.ConnectionError("reset"), refusal) as indexes:
                error = self.require_unknown_outcome()
            with replace_commit_replies(refusal):
                self.require_unknown_outcome(error.request_id)
            self.assertEqual(self.session.commit(sets={self.price: "1"}, request_id=error.request_id), indexes[0])

    def require_unknown_outcome(self, request_id: str | None = None) -> freshpath.UnknownOutcomeError:
        with self.assertRaises(freshpath.UnknownOutcomeError) as raised:
            self.session.commit(sets={self.price: "1"}, request_id=request_id)
        return raised.exception

    def require_refusal_of_attempts(self, attempts: list[tuple[Any, ...]]) -> None:
        self.assertTrue(attempts)
        for port, *arguments in attempts:
            with redis.Redis(**OPTIONS | {"port": port}) as cache, self.assertRaisesRegex(redis.RedisError, "expired"):
                cache.execute_command(*arguments)

    def test_failed_description_is_an_unknown_outcome(self) -> None:
        self.session._connection._description = None
        with mock.patch.object(self.redis, "execute_command", side_effect=redis.TimeoutError("no reply")):
            self.assertEqual(self.require_unknown_outcome("own").request_id, "own")

    def test_unanswered_commit_ends_after_its_attempts(self) -> None:
        self.session.commit(deletes=[self.price])
        with withhold_commits() as attempts:
            self.require_unknown_outcome()
        self.require_refusal_of_attempts(attempts)
        self.require_commit_after_silent_attempt()

    def test_interrupted_commit_ends_after_its_attempts(self) -> None:
        self.session.commit(deletes=[self.price])
        main_thread_id = threading.get_ident()
        self.addCleanup(signal.signal, signal.SIGINT, signal.signal(signal.SIGINT, signal.default_int_handler))
        with (
            withhold_commits(lambda: signal.pthread_kill(main_thread_id, signal.SIGINT)) as attempts,
            self.assertRaises(KeyboardInterrupt),
        ):
            self.session.commit(sets={self.price: "1"})
        self.require_refusal_of_attempts(attempts)

    def test_each_attempt_can_reach_another_clock(self) -> None:
        """Behind a load balancer, each connection that the pool returns has the clock ID of its own cache."""
        send_command: Any = redis.connection.AbstractConnection.send_command
        release: Any = redis.ConnectionPool.release
        parse_response: Any = redis.Redis.parse_response
        prefix_length = 1

        def release_connection(pool: Any, connection: Any) -> None:
            nonlocal prefix_length
            prefix_length += 1
            release(pool, connection)

        def remove_prefix(connection: Any, *arguments: Any, **options: Any) -> None:
            if arguments[0] == "FCOMMIT":
                match = re.fullmatch(b"0{%d}([1-9a-f].*)" % prefix_length, arguments[2])
                arguments = (*arguments[:2], match[1] if match else b"0:0", *arguments[3:])
            send_command(connection, *arguments, **options)

        def add_prefix(client: Any, connection: Any, name: str, **options: Any) -> Any:
            try:
                return parse_response(client, connection, name, **options)
            except redis.ResponseError as error:
                reply = re.sub('(?<="cache_time":")0*', "0" * prefix_length, str(error))
                raise redis.ResponseError(reply) from error

        with (
            mock.patch.object(redis.ConnectionPool, "release", release_connection),
            mock.patch.object(redis.connection.AbstractConnection, "send_command", remove_prefix),
            mock.patch.object(redis.Redis, "parse_response", add_prefix),
        ):
            for value in "12":
                self.assertGreater(self.session.commit(sets={self.price: value}), 0)

    def test_commit_survives_a_link_that_has_just_slowed(self) -> None:
        self.session.commit(deletes=[self.price])
        send_command: Any = redis.connection.AbstractConnection.send_command

        def delay_command(connection: Any, *arguments: Any, **options: Any) -> None:
            if arguments[0] == "FCOMMIT":
                time.sleep(3)
            send_command(connection, *arguments, **options)

        with mock.patch.object(redis.connection.AbstractConnection, "send_command", delay_command):
            self.assertGreater(self.session.commit(sets={self.price: "1"}), 0)
        self.assertIsNotNone(self.session._connection.commit_sample)

    def test_commit_that_a_clock_step_has_ended_sends_nothing(self) -> None:
        self.session.commit(deletes=[self.price])
        connection, read_wall_clock = self.session._connection, time.time
        call_commit = connection.call_commit
        has_started, has_raised, has_finished = threading.Event(), threading.Event(), threading.Event()

        def call_after_end(*arguments: Any) -> int:
            has_started.set()
            has_raised.wait(60)
            try:
                return call_commit(*arguments)
            finally:
                has_finished.set()

        with (
            mock.patch.object(connection, "call_commit", call_after_end),
            mock.patch("time.time", lambda: read_wall_clock() + 10 * has_started.is_set()),
            withhold_commits() as attempts,
        ):
            self.require_unknown_outcome()
            has_raised.set()
            self.assertTrue(has_finished.wait(60))
        self.assertEqual(attempts, [])

    def test_commit_after_prompt_failures_repeats_a_silent_attempt(self) -> None:
        self.session.commit(deletes=[self.price])
        errors = [redis.ConnectionError("reset")] * 100
        with replace_commit_replies(*errors), self.assertRaises(freshpath.UnknownOutcomeError):
            self.session.commit(sets={self.price: "1"})
        self.require_commit_after_silent_attempt()

    def test_first_commit_repeats_a_silent_attempt(self) -> None:
        self.require_commit_after_silent_attempt()

    def require_commit_after_silent_attempt(self) -> None:
        send_command: Any = redis.connection.AbstractConnection.send_command
        attempt_count = 0

        def drop_first_attempt(connection: Any, *arguments: Any, **options: Any) -> None:
            nonlocal attempt_count
            attempt_count += arguments[0] == "FCOMMIT"
            if arguments[0] != "FCOMMIT" or attempt_count > 1:
                send_command(connection, *arguments, **options)

        with mock.patch.object(redis.connection.AbstractConnection, "send_command", drop_first_attempt):
            self.assertGreater(self.session.commit(sets={self.price: "2"}), 0)

    def test_late_repeat_is_refused(self) -> None:
        read_wall_clock = time.time
        with replace_commit_replies(redis.ConnectionError("reset"), redis.AuthenticationError("revoked")):
            own_id = self.require_unknown_outcome(self.id()).request_id
        with mock.patch("time.time", lambda: read_wall_clock() + 95), withhold_commits() as attempts:
            for request_id in own_id, f"freshpath.{int(1000 * read_wall_clock())}.of-another-process":
                self.assertIsInstance(self.require_unknown_outcome(request_id), freshpath.RepeatExpiredError)
        self.assertEqual(attempts, [])

    def test_late_reply_is_not_fresh(self) -> None:
        execute_command, read_monotonic, delays = self.redis.execute_command, time.monotonic, []

        def delay_reply(*arguments: Any, **options: Any) -> Any:
            reply = execute_command(*arguments, **options)
            if arguments[0] == "FMGET":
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

    def test_late_reply_is_not_fresh_despite_outdated_max_stale(self) -> None:
        with self.edit_description(rb'(?<="max_stale_ms":)0', b"3600000"):
            self.session = freshpath.Client(self.redis).create_session()
            self.test_late_reply_is_not_fresh()

    def test_invalid_requests(self) -> None:
        with self.assertRaisesRegex(freshpath.InvalidError, "no known table"):
            self.session.get("prize:a")
        with self.assertRaisesRegex(freshpath.InvalidError, "view"):
            self.session.commit(sets={self.card: "1"})
        with self.assertRaisesRegex(freshpath.InvalidError, "surrogate"):
            self.session.get(self.price + "\ud800")
        with self.assertRaisesRegex(freshpath.InvalidError, "surrogate"):
            self.session.commit(sets={self.price: "\ud800"})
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

    def test_commits_stay_on_a_cache_whose_connection_has_a_sample(self) -> None:
        connection, names = self.session._connection, set()
        for _ in range(30):
            # As after a failed attempt.
            connection.commit_sample = None
            self.session.commit(deletes=[self.price])
        get_redis_connection: Any = self.redis.get_redis_connection

        def record_node(node: Any) -> Any:
            names.add(node.name)
            return get_redis_connection(node)

        with mock.patch.object(self.redis, "get_redis_connection", record_node):
            for _ in range(20):
                self.session.commit(deletes=[self.price])
        self.assertEqual(len(names), 1)

    def test_silent_cache_does_not_block_the_description(self) -> None:
        execute_command, silent_node, released = (
            self.redis.execute_command,
            self.redis.get_nodes()[0],
            threading.Event(),
        )
        self.addCleanup(released.set)

        def hold_command(*arguments: Any, **options: Any) -> Any:
            if options.get("target_nodes") is silent_node:
                released.wait(60)
                raise RuntimeError("the caller has waited for the silent cache")
            return execute_command(*arguments, **options)

        with mock.patch.object(self.redis, "execute_command", hold_command):
            for _ in range(10):
                freshpath.Client(self.redis).create_session()
