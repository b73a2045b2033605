# One large change gets a view's unrelated keys refused

- **Found by:** `TestViewIsolation -long` on a builder with one thread.
- **How it shows:** One write changes 400,000 rows of a view with a budget of 500 ms. On 3 cores, 370 of 403 reads of another row are refused meanwhile.
- **Cause:** A view has one as-of, and its stream applies transactions in order. No later commit reaches any row until the change is complete.
- **Open.** The refusal is right for what the node knows: a later commit, which it has not applied, can have changed the unrelated row. A fix has to apply later commits ahead of the large one, and give each key of a view its own as-of in builders, streams and caches.
