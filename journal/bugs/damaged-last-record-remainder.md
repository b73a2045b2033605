# A sole member dropped a damaged record of the last second before a power loss

- **Found by:** an independent test (model-labelled), area source recovery.
- **How it showed:** after a power loss and one changed byte, the member started, and an acknowledged write read fresh with its previous value.
- **Cause:** the record that follows the last entry came up to a second after the acknowledgement. Until then, damage passed for a torn write.
- **Fix:** a sole voter counts its own entry only once a further record is synced. Under load that is the record of the next entries. Damage then fails the start. Telling a torn write by its zeroed sectors would cost no sync, but fails for a value with zeros or a damaged length.
- **Test:** `TestSoleMemberDetectsDamageToItsLastEntry` in `internal/store/consensus`, which now cuts the power at the commit.
- **Cost:** a commit of a sole member waits for two syncs in place of one. Larger sources are unchanged.
