# A waiting member revokes the watermarks of nodes with the later history (open)

- **Found by:** an independent test (model-labelled), area recovery from old disks.
- **How it showed:** a head and a cache with every write are paused while a sole member serves an old copy and stops. The cache then refused a path with a budget of 10 minutes, in 3 of 3 runs. That lasts until `declare-lost`, even if the right disk returns.
- **Cause (from the code):** after a branch, `computeRevokedPosition` includes subscribers at every position.
- **State:** open, and no fix was tried. It is a regression from [the fix of a wrong answer](restarted-old-copy-revokes-no-watermark.md), which was kept because that bug was worse.
- **Test:** the expected failure in `test/knownbugs`.
