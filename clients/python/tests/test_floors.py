"""Tests of a session's floors that need no cluster."""

import unittest
from concurrent.futures import Future, ThreadPoolExecutor, wait
from unittest.mock import Mock

from freshpath import Session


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
