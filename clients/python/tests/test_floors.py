"""Tests of a session's floors that need no cluster."""

import json
import unittest
from concurrent.futures import Future, ThreadPoolExecutor, wait
from unittest.mock import Mock, patch

import redis

from freshpath import Client, Session
from freshpath._commit import Commit
from freshpath._connection import Connection

EPOCH_START = 1_800_000_000_000_000


def encode_description(epoch_limit: int, epoch_gaps: list[list[str]]) -> str:
    return json.dumps(
        {
            "cluster_id": "a",
            "max_drift": 0,
            "tables": {"price": {"path": "prices", "affected_paths": ["prices"]}},
            "floor_names": {"paths_version": 1, "codes": {}},
            "epoch_limit": str(epoch_limit),
            "epoch_gaps": epoch_gaps,
        }
    )


class FloorTest(unittest.TestCase):
    def test_get_floor_waits_while_another_thread_replaces_the_floors(self) -> None:
        calls: list[Future[int]] = []

        class InterruptedFloors(dict[str, int]):
            def clear(self) -> None:
                super().clear()
                calls.append(executor.submit(session.get_floor, "prices"))
                wait(calls, timeout=0.2)

        connection = Mock()
        connection.load_description.return_value = Mock(cluster_id="a", paths_version=2)
        floors = InterruptedFloors({"prices": 7, "#1": 1})
        session = Session(connection, Mock(cluster_id="a", paths_version=1), floors)
        with ThreadPoolExecutor() as executor:
            session._load_description([])
        self.assertEqual([call.result() for call in calls], [7])

    def test_commit_does_not_hide_a_lost_floor(self) -> None:
        for kept_index, expected_floor in ((9, 2**63 - 1), (10, EPOCH_START)):
            unlisted = encode_description(EPOCH_START, [])
            listed = encode_description(EPOCH_START + 1, [[str(kept_index), str(EPOCH_START)]])
            replies = [unlisted, redis.ConnectionError(), unlisted, listed]
            with (
                patch.object(Connection, "_fetch_description", side_effect=replies),
                patch.object(Commit, "send_operations", return_value=EPOCH_START),
            ):
                session = Client(redis.Redis()).create_session()
                session.raise_floor("prices", 10)
                self.assertEqual(session.commit(deletes=["price:1"]), EPOCH_START)
                self.assertEqual(session.get_floor("prices"), expected_floor)

    def test_only_a_distant_floor_counts_as_lost_after_the_timeout(self) -> None:
        for floor, expected_floor in ((10, 2**63 - 1), (EPOCH_START - 10**8, EPOCH_START)):
            with (
                patch.object(Connection, "_fetch_description", return_value=encode_description(EPOCH_START, [])),
                patch.object(Commit, "send_operations", return_value=EPOCH_START),
                patch("freshpath._connection.EPOCH_GAP_TIMEOUT_SECONDS", 0),
            ):
                session = Client(redis.Redis()).create_session()
                session.raise_floor("prices", floor)
                self.assertEqual(session.commit(deletes=["price:1"]), EPOCH_START)
                self.assertEqual(session.get_floor("prices"), expected_floor)
