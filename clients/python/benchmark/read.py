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
    if not all(isinstance(result, freshpath.Result) and result.value == VALUE for result in session.get_many(keys)):
        sys.exit(f"a read of key_count={key_count} was refused or has another value")
    print_comparison(f"keys={key_count}", read_bare, read_session)


def print_comparison(name: str, read_bare: Callable[[], object], read_session: Callable[[], object]) -> None:
    rounds = [(measure_microseconds(read_bare), measure_microseconds(read_session)) for _ in range(ROUND_COUNT)]
    bare, wrapped = map(statistics.median, zip(*rounds, strict=True))
    ratio = statistics.median(session_time / bare_time for bare_time, session_time in rounds)
    print(f"{name} redis-py={bare:.1f}µs session={wrapped:.1f}µs median_ratio={ratio:.2f}")


def compare_pages(redis_client: redis.Redis, row_count: int) -> None:
    prefix = f"order:{{u{row_count}}}:"
    session = freshpath.Client(redis_client).create_session()
    keys = [f"{prefix}{i:04}" for i in range(row_count)]
    session.commit(sets=dict.fromkeys(keys, VALUE))
    if [row.key for row in session.get_range(prefix, limit=row_count).rows] != keys:
        sys.exit(f"a page of row_count={row_count} has other keys")
    read_page = partial(session.get_range, prefix, limit=row_count)
    print_comparison(f"rows={row_count}", partial(redis_client.mget, keys), read_page)


if __name__ == "__main__":
    with redis.Redis("127.0.0.1", int(sys.argv[1]) if len(sys.argv) > 1 else 7001) as connected:
        for count in (1, 10, 100):
            compare_reads(connected, count)
        for count in (1, 24, 1000):
            compare_pages(connected, count)
