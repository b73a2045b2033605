# A new cluster does not start if its first member is emptied just after the bootstrap (open)

- **Found by:** an independent test (model-labelled), area the source's bootstrap.
- **How it showed:** the first member was killed within about 0.15 s of the bootstrap, and started empty without a reboot. Every member waited for `a restored data directory`, in 3 of 3 runs. No write had been acknowledged.
- **Cause (from the code):** its evidence keeps the bootstrap entry's index, and another member already reports the cluster ID, so `isEmpty` is false in `decideRecovery`.
- **State:** open, and no fix was tried.
- **Test:** the expected failure in `test/knownbugs`.
