# A revocation succeeded while a removed cache accepted the token

- **Found by:** a model tester.
- **How it showed:** `credential revoke` exited with 0, and the token read a row from a cache that had been cut off, paused and removed.
- **Cause:** a silent removed node was named but failed no command, because a machine that was switched off is silent too.
- **Fix:** such a node counts as unconfirmed. `topology forget` stores the fact that it has stopped. A refused port or an unknown host name needs no declaration.
  The time since the removal proves nothing, because a removed node follows its stream for as long as it runs.
- **Test:** `TestChangeIsPendingOnASilentRemovedCacheUntilItIsForgotten` in `cmd/freshpath`.
- **Cost:** one more command after a machine has gone for good.
