# A removed connector that still runs ends the sessions of a later one with its name (open)

- **Found by:** an independent test (model-labelled) of failovers.
- **Symptom:** PostgreSQL terminated about 100 sessions of the sole connector in 30 s. In some runs most reads were refused, and in others none. It takes an explicit `--name`, because generated names do not repeat.
- **Cause:** the slot and the application name follow from the node's name alone, and `terminateEarlierSession` ends every other backend with them.
- **State:** open, and no fix was built. A connector could open no session while its topology lists its name at another address. That must not stop a sole connector that has moved, without which the topology cannot change.
- **Test:** the expected failure in `test/knownbugs`.
