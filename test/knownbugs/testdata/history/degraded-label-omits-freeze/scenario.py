"""A restarted cache labels an answer with an age that omits a replica's freeze.

A pause of 8 s with `fault clock --drift-ppm=-500000` equals a pause in which every clock stops for half of it.
The source's wall clock steps while the cache is down. --control leaves the step out.
"""

import time

from harness.local_cluster import LocalCluster
from harness.settings import IS_CONTROL
from harness.volatile import list_volatile_directories
from harness.waiting import wait_until
from harness.workspace import Workspace

CACHE, REPLICA, KEY = "cache-r1-0", "replica-r1-0", "stock:a"
CONFIG = "paths:\n  stock_levels: {tables: [stock], budget: 1s, policy: degrade, max_stale: 8s}\n"


def reproduce_bug(workspace: Workspace, loses_watermarks: bool) -> tuple[bool, str]:
    with LocalCluster(
        workspace, "--faults --regions 1 --sources 1 --replicas 1 --caches 2 --views 0", CONFIG
    ) as cluster:
        reader, writer = cluster.connect_to_cache(CACHE), cluster.connect_to_cache("cache-r1-1")
        index = writer.commit_operations("SET", KEY, "old")
        wait_until(lambda: reader.call_command("FGET", KEY, "AFTER", index)[1] == "old", f"{CACHE} has the key")
        time.sleep(0.5)
        cluster.inject_fault("kill", CACHE)
        if loses_watermarks:
            (directory,) = list_volatile_directories(cluster.get_node(CACHE)["data_directory"])
            (directory / "state" / "verified-watermarks.json").unlink()
        if not IS_CONTROL:
            cluster.inject_fault("clock", "source", "--offset=10s")
        time.sleep(0.5)
        cluster.inject_fault("partition", f"{CACHE},{REPLICA}")
        cluster.inject_fault("clock", REPLICA, "--offset=0s", "--drift-ppm=-500000")
        cluster.inject_fault("pause", REPLICA)
        writer.commit_operations("SET", KEY, "new")
        acknowledged_at = time.monotonic()
        time.sleep(8)
        cluster.inject_fault("resume", REPLICA)
        cluster.inject_fault("clock", REPLICA, "--offset=0s", "--drift-ppm=0")
        cluster.inject_fault("restart", CACHE)
        reader = wait_until(lambda: cluster.connect_to_cache(CACHE), f"{CACHE} listens")
        while (elapsed := time.monotonic() - acknowledged_at) < 13:
            answer = reader.call_command("FGET", KEY)
            if answer[:2] == ["degraded", "old"] and answer[4] < 1000 * elapsed:
                return True, f"{elapsed:.1f} s after the write of 'new': {answer}"
            time.sleep(0.02)
    return False, f"no label understated the age; last={answer}"
