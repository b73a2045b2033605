# The cost of a read in Python and TypeScript

## Problem
Ten keys through a session took 2.5 times the CPU time of `MGET` in redis-py, and 4.6 times that in ioredis.
A result of `FMGET` is eight RESP elements, and both libraries parse each in their own language. TypeScript also
converted every index to text, to a `bigint` and back, and both packages checked the session's floors against an
unchanged description on every call.

## Options
CPU time of a session's read over that of the bare library's `GET` or `MGET`, from the same cache, with values of
100 bytes in two tables. One core each, on a busy machine. Python has one caller and no hiredis, and TypeScript 32 callers.
The programs are `benchmark/read` in each package. Each line includes those above it.

| | Python, 1 key | 10 | 100 | TypeScript, 1 key | 10 | 100 |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 1.71 | 2.49 | 3.81 | 2.67 | 4.56 | 5.16 |
| `PACKED`, one table lookup a key, and floors raised once a path | 1.43 | 1.57 | 1.39 | 1.70 | 1.52 | 1.22 |
| No `WROTE` that every key's `FLOOR` covers, two runs | 1.50, 1.42 | 1.40, 1.42 | 1.46, 1.42 | 1.66, 1.52 | 1.37, 1.43 | 1.17, 1.19 |

The first two lines are medians of 5 rounds of 300 ms, which spread by 30%, and the last of 31 rounds of 50 ms.

- **`PACKED`, kept:** one element a key, and one binary string with all labels. The values stay bulk strings, so the
  cache sends large ones without a copy as before. The labels come last, where a reply's expiry holds its final bytes back.
- **The whole reply as one string, not built:** Python would copy each value again, and the cache would need a second way to send large values.
- **The plain reply as a fallback, not built:** it would keep a second decoder only for caches that are not upgraded. The
  packages already require an upgraded cluster. A shed read is the exception, because the cache does not parse its options.

## Cost
The protocol has one more option. The packages need caches that know it, so they follow the finalization of an upgrade.
One key in TypeScript stays above 1.5: its profile is flat, with two clocks read twice, a timer and the floor's six arguments.
With hiredis the bare library is cheaper, and the ratio higher; that was not measured.

## The figure for a read

A read of ten keys takes 1.4 times the CPU time of the Redis client's `MGET`. `benchmark/read` in each package measures that.
