# A large page that was read every few seconds never got tokens from a distant member

- **Found by:** a model tester, area suspects.
- **How it showed:** with the replicas down and the member 60 ms away, 10 of 10 pages of 1,000 rows were refused for a lack of tokens, at 7% of `max_rate`.
- **Cause:** a read waited 25 ms for a grant, which is less than a round trip. The tokens arrived later, and were returned before the next page.
- **Fix:** it waits 25 ms beyond the round trip to the nearest usable member. It still takes the tokens of a lagging member after 25 ms.
- **Test:** `TestRareLargeReadGetsTokensFromDistantMember` in `internal/replication/escalation`.
- **Cost:** at the start of a shortage, a refusal comes one round trip later.
