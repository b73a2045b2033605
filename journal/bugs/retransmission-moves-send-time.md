# A later read moved the send time of a backlog past its client's close

- **Found by:** an independent test, and the author of acknowledged-reply-hides-dropped-tail.md (both model-labelled), area histories.
- **How it showed:** without a fault, after three values of 1 MB and a short pipeline, a client sent a `SET` of 900 KB, closed after 40 ms, and wrote the key elsewhere. The old value won in 10 and 15 of 40 rounds.
  On loaded cores, a pipeline of 1 to 2 MB that was closed at once also overwrote newer writes in 10 of 250 rounds, without earlier large values.
- **Cause:** a backlog had the time of the read with the longest wait, and waits under 5 ms did not add up. A segment from after the close could therefore replace the first one.
- **Fix:** a write counts as sent at the first of the consecutive large reads, up to 1 s earlier. Output to an open client restarts that run at the time of the output. The two cases then lost 0 of 40 and 0 of 1,000 rounds.
- **Test:** `TestLongerWaitKeepsSendTimeOfBacklog` in `internal/transport/delivery`.
- **Cost:** more writes count as overtaken. Six pipelines of 40,000 `SET`s on shared keys, with round trips of 0 to 150 ms to the source, took 1.5 to 4.5 s, against 1.2 to 4.5 s before. None was refused.
