# A Python attempt was sent after its commit had raised, and a hedge discarded the clock sample

- **Found by:** a review of the fix of python-commit-fails-on-newly-slow-link.md (model-labelled), area clients.
- **How it showed:** in the tests below. After a forward step of the wall clock, a commit raised, and its thread then sent an attempt that had not expired. On a link of 3 s, Python and TypeScript lost the sample of the cache's time.
- **Cause:** the timeout also follows the wall clock, but an expiry only the monotonic one. A hedge reset the sample, and TypeScript ignored the time that an earlier attempt stated.
- **Fix:** no thread starts to send after its commit's end, and both clients keep the sample of an earlier attempt.
- **Test:** `test_commit_that_a_clock_step_has_ended_sends_nothing`, `test_commit_survives_a_link_that_has_just_slowed` and its TypeScript twin, and "a commit uses a clock sample that arrives after its hedge has left".
- **Cost:** none measured.
