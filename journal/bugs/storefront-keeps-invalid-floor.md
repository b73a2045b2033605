# The storefront never left a session with an invalid floor

- **Found by:** a review (model-labelled).
- **How it showed:** with a cookie whose floor the source had not reached, every reload got 503 for the minute that the test tried.
- **Cause:** the refusal asks for a new session, and a handler behind `WrapHandler` had no way to start one.
- **Fix:** `Session.Reset`, which the storefront calls after that refusal.
- **Test:** `TestShopperWithAnInvalidFloorGetsANewSession`.
- **Cost:** one more public method.
