# A late reply to Python or TypeScript kept the row of a view's old definition

- **Found by:** reading, during the fix of [the old budget](late-reply-keeps-old-budget.md).
- **How it showed:** a reply that took over 5 s during `config apply` was fresh, with a row of the replaced definition.
- **Cause:** `FDESCRIBE` did not identify a view's definition.
- **Fix:** it has the view's fingerprint. A late reply is refused if that differs between the description from before the request and the current one.
- **Second fix:** a definition that was applied and reverted between the two descriptions had the same fingerprint. The field now has the configuration's version too.
- **Tests:** `test_late_reply_gets_the_current_budget` in Python, "a late reply is refused if its view has another definition" in TypeScript, and `TestDescribeIdentifiesAViewsDefinition`.
- **Cost:** a client with an outdated description refuses its first late reply for a view after any change of the configuration.
- **What remains:** a cache of 681ca51c sends no fingerprint. Its `FDESCRIBE` is the same with and without a change, so a client could only refuse every late reply, as on a slow link (checked in a model-labelled review).
