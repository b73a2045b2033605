# The kernel went on sending the commits of a killed Go process

- **Found by:** a review of the fix of killed-import-overwrites-later-write.md (model-labelled), area write path.
- **How it showed:** in a test of the socket only. After a close, the peer still received all buffered output, and only then the end of the stream.
- **Cause:** a cache drops a commit whose connection has closed, but the FIN follows the unsent data. A killed process does not wait for its attempts' expiry.
- **Fix:** the client's sockets have `SO_LINGER` 0, so a close discards the output and resets the connection.
- **Test:** `TestClosedSocketDiscardsUnsentOutput` in the root package.
- **Cost:** none measured. A custom `DialContext` must return a connection with `SetLinger`.

A commit that a proxy or the network already holds, without the reset, can still take effect until its expiry. The cache receives the same bytes at the same times as
from a live client on a slow link, whose commit must succeed. That is known-2-delayed-write.md, bounded by `CommitTimeout`.

## Review

Model-labelled, by a model that did not write the text above. The argument holds, and `clients/proxy-holds-killed-commit` shows the case.
A confirmation that the cache requests from the client only moves it, because the proxy can hold that message too. The successor does not know its predecessor, so it can fence nothing, and could only delay every new client by the commit's timeout.
