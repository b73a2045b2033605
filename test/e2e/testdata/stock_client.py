"""Runs each line of standard input, GET key or SET key value, with redis-py, and prints ok or the error."""

import logging
import sys

import redis

logging.disable()
host, port = sys.argv[1].split(":")
options = {"read_from_replicas": True} if sys.argv[2] == "true" else {}
cluster = redis.RedisCluster(host=host, port=int(port), **options)
for line in sys.stdin:
    try:
        cluster.execute_command(*line.split())
        print("ok", flush=True)
    except Exception as error:
        print(repr(error), flush=True)
