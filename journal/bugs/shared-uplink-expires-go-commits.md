# Go commits of separate clients on one slow uplink expire

- **Found by:** an independent test (model-labelled), area fixes of the write path.
- **How it showed:** 64 clients on 1.7 Mbit/s, whose commits each took 3 s, failed 191 of 192. a95a575 fails none, but lets a failed commit overwrite the next.
- **Cause:** an attempt lives 2 s plus the transfer of its own client's bytes, and the longer lifetime after an expiry is forgotten when the call ends.
- **Fix:** every attempt expires at the call's deadline, because a client cannot know how long its link will take. A request of over 1 KiB first asks for the cache's time if the client has no sample from the last minute, so that a first commit does not cross the link twice. Remembering each cache's delay was rejected: it still fails the first commit on a link that has just filled.
  No attempt starts within 9/8 of a refusal's duration of the deadline, because with the longer expiry `TestCommitsFailWithinTimeoutWhileSourceIsDown` got an unknown outcome in 10 of 60 runs.
- **Test:** `TestSmallCommitsOnSharedUplinkNeedOneAttempt` in `internal/role/source`. The script now fails 0 of 192.
- **Cost:** a `Commit` that is canceled while its cache is silent, or whose client is closed, returns at its deadline, 5 s by default, in place of 2 s. `TestReturnedCommitCannotOverwriteNextOne` has that bound now.
