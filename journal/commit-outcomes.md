# Commit outcomes as fields

## Problem
A write with an ID gets `UNKNOWN` even when its own attempt was refused. The Python and TypeScript clients told the two
apart with a regular expression over the message, and took the cache's time and a conflict's versions from it too. A
rewording would have changed what they promise. The text also lacked a fact: a conflict with a deleted key lists
version 0, so the session's floor stayed, and its next read could show the deleted row again.

## Options
| option | outcome |
| --- | --- |
| A new error prefix | Not built. The prefixes are fixed, and stock clients retry on `UNKNOWN`. |
| `name=value` words in every message | Not built. They share a line with keys and causes, so a client still searches text. |
| An array or a map in place of the error | Not built. A caller that checks only for errors would take a failure for a success. |
| RESP3 attributes | Not built. The clients also run over RESP2. |
| The option `JSONERRORS`: the same prefix, then a JSON object | Chosen. HTTP errors have the same fields. |

It costs 17 bytes in each request, and the new packages need a new cluster.

## What stays for the packages of cd0fa5f
The plain messages keep their text, and the vectors fix the form of those replies. The plan was to delete
`accepts_expires` from `FDESCRIBE`. Those packages read its absence as false and would send commits that never expire,
so the cache still states it and `accepts_text_indexes`; only the clients' branches are gone. The packages' own test
suites and the bank test pass against 14c736b6.

## What the shared vectors found
`clients/testdata/vectors.json` has tokens and cookies that the three clients of cd0fa5f made on a cluster of that commit.

- Python dropped the clock sample of a connection's second refusal in a row, and paid another round trip. That is fixed.
- Go returns `ErrUnavailable` at once for overload or a restore, while Python and TypeScript retry until their timeout.
  They have no such error, so stopping would turn a short overload into unknown outcomes. The vectors state the difference.
