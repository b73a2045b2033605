# A commit without a clock sample failed at a silent cache, and tried no other

- **Found by:** an independent test (model-labelled), area leads.
- **How it showed:** with one of three caches paused, the first commit of 5 to 11 of 24 Python clients failed after 2.8 s.
- **Cause:** a commit is not repeated if less time remains than its last refusal took. The timeout of an attempt without a sample counted as a refusal, in TypeScript too.
- **Fix:** only a refusal that a cache has sent counts.
- **Test:** `test_first_commit_repeats_a_silent_attempt`, and its TypeScript twin.
- **Cost:** if every cache is silent, such a commit fails after 5 s instead of 2.8 s.
