# A late reply to Python or TypeScript kept the row of a view's old definition

- **Found by:** reading, during the fix of [the old budget](late-reply-keeps-old-budget.md).
- **How it showed:** a reply that took over 5 s during `config apply` was fresh, with a row of the replaced definition.
- **Cause:** `FDESCRIBE` did not identify a view's definition.
- **Fix:** it has the view's fingerprint. A late reply is refused if that differs between the description from before the request and the current one.
- **Tests:** `test_late_reply_gets_the_current_budget` in Python, "a late reply is refused if its view has another definition" in TypeScript, and `TestDescribeIdentifiesAViewsDefinition`.
- **Cost:** a client with an outdated description refuses its first late reply for a changed view, even if the new definition has answered.
- **What remains:** a cache of 681ca51c sends no fingerprint. A definition that is applied and reverted between the two descriptions is not noticed.
