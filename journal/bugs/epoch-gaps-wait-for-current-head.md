# The gaps of an epoch reached a cache only through a current head

- **Found by:** an independent test of the recent changes (model-labelled).
- **Promises:** from cluster version 5 on, a floor that has seen a lost commit is refused (B3, `docs/operate/data.md`). Floors that have survived are answered.
- **Trigger:** `source declare-lost` while the heads are down. The cache follows the source directly, and answers reads without a floor.
- **How it showed:** the cache refused every floor from before the epoch as `unavailable` for as long as the head was down (`history/epoch-gaps-wait-for-current-head`). 681ca51c and e6f21947 answer the floor.
  Its routes also lacked `MinLocalFloor`. So the local cache of a newly dialed Go client met a lost floor with the older row.
  Both controls pass.
- **Cause:** the gaps change the digest of the settings, and none of their versions. Only a waiting watch of a current upstream adopts another digest. The fallback, which asks random nodes, compares only the versions.
- **Fix:** once an epoch has gaps, every fetch compares the digest. A node other than a member adopts the gaps of a later epoch from any peer. Members take them only from their rows, so none travel towards the source.
- **Tests:** the script `history/epoch-gaps-wait-for-current-head`. That of the local cache passed, and was deleted.
- **What remains:** without a head, the gaps spread by one random fetch a second on each node. Floors from before the epoch are refused until then.
