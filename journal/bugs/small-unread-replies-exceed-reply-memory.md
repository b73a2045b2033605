# Small unread replies of many connections exceeded the memory of replies

- **Found by:** an audit of the limits (model-labelled).
- **How it showed:** 3,000 connections that each sent five reads of 120,000 bytes and read nothing grew a cache by 1,087 to 1,119 MiB, for 30 s.
- **Cause:** The first 128 KiB of each connection's replies were not charged, so that an ordinary read touches no shared counter and is never refused.
- **Fix:** A connection whose socket is full is charged those 128 KiB, for Redis, HTTP and Go clients. While the memory is full, small writes can block for a quarter more, and further ones reset their connection.
  The same load grows the cache by 619 to 651 MiB. A closed connection also kept its values for as long as a stopped timer kept its socket, which was 0.5 GiB here.
- **What remained:** the script's burst of 4,000 pipelines still peaks at about 480 MiB, of which 190 MiB are live after 5 s. The peak is the full 256 MiB, the slack of their buffers, garbage, and about 40 KiB of input
  and keys for each connection that is being served at once. Only the limit of connections bounds the last. With 300 connections the peak is 284 MiB. Charging 256 KiB did not lower it.
- **Heap profile:** 0.6 s into the burst, 270 MiB were the charged copies of values, 62 MiB input buffers of 32 KiB, and 19 MiB the items of batches.
- **Second attempt, not kept:** a pipeline whose socket is full dropped its waiting values while half of the memory was used, to read them again in their turn. The growth was 368 and 383 MiB instead of 399 and 411 MiB.
  `GOGC=10` alone gave 373 and 380 MiB. The script allows 320 MiB, which the limit and its further quarter can fill by themselves.
- **Third attempt, kept:** input buffers come from a pool, at most 256 connections are served at a time, and the unused ends of an arena's arrays are charged (they were 72 of 328 MiB).
  That alone left the growth at 400 MiB, because values that no client read still filled the limit, twice, and the first filling was garbage during the second. So while a quarter of the
  memory is used, a pipeline copies only its first 128 KiB. It reads each further value once its socket has space, and holds nothing meanwhile. The growth is 206 to 218 MiB, and a pipeline that is read gets no refusal.
  A threshold of half gave 255 to 290 MiB, but 516 to 729 MiB on busy cores: the resets of that pressure ended it each second, and the burst filled the memory again.
- **Test:** `TestPipelineUnderPressureReadsEachValueInItsTurn`, `TestSmallBlockedWritesShareTheMemoryOfReplies` and `TestClosedSocketDoesNotKeepItsConnection`.
- **Cost:** 1,024 full sockets shorten the time for which a client may accept no output to 1 s, and 2,048 get large reads refused.
