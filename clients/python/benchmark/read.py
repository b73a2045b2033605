"""Print the CPU time of a read through this package and through bare redis-py, from the same cache.

Usage: PYTHONPATH=src python3 benchmark/read.py [PORT]
"""

import statistics
import sys
import time
from collections.abc import Callable
from functools import partial

import redis

import freshpath

ROUND_COUNT = 31
ROUND_SECONDS = 0.05
VALUE = b"v" * 100


def measure_microseconds(read: Callable[[], object]) -> float:
    start_seconds, ends_at, call_count = time.process_time(), time.monotonic() + ROUND_SECONDS, 0
    while time.monotonic() < ends_at:
        read()
        call_count += 1
    return 1e6 * (time.process_time() - start_seconds) / call_count


def compare_reads(redis_client: redis.Redis, key_count: int) -> None:
    keys = [f"{'stock' if i % 2 else 'price'}:{{s1}}:sku{i}" for i in range(key_count)]
    session = freshpath.Client(redis_client).create_session()
    session.commit(sets=dict.fromkeys(keys, VALUE))
    read_bare = partial(redis_client.get, keys[0]) if key_count == 1 else partial(redis_client.mget, keys)
    read_session = partial(session.get, keys[0]) if key_count == 1 else partial(session.get_many, keys)
    rounds = [(measure_microseconds(read_bare), measure_microseconds(read_session)) for _ in range(ROUND_COUNT)]
    if not all(isinstance(result, freshpath.Result) and result.value == VALUE for result in session.get_many(keys)):
        sys.exit(f"a read of key_count={key_count} was refused or has another value")
    bare, wrapped = map(statistics.median, zip(*rounds, strict=True))
    ratio = statistics.median(session_time / bare_time for bare_time, session_time in rounds)
    print(f"keys={key_count} redis-py={bare:.1f}µs session={wrapped:.1f}µs median_ratio={ratio:.2f}")


if __name__ == "__main__":
    with redis.Redis("127.0.0.1", int(sys.argv[1]) if len(sys.argv) > 1 else 7001) as connected:
        for count in (1, 10, 100):
            compare_reads(connected, count)
