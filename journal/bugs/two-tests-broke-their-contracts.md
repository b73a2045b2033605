# `FuzzFeed` and a negative control of `verify` failed by their own mistakes

- **Found by:** a model tester, and a model that ran the controls.
- **`FuzzFeed`** panicked with (40023, 39, 93, 54). After an error it kept feeding ciphertext without reading it, which `AcquireSpace` forbids. It now stops, and has that seed.
- **`TestNegativeControls/trust-old-disk`** left the caches stopped, and expected the exit code 0 without the defect. `verify` now exits with 4 beside a cache that has not replied for 10 s. The test restarts the caches empty, and keeps its assertions.
- **Cost:** none.
