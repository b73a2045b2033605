# A removed connector that still ran ended the sessions of a later one with its name

- **Found by:** an independent test (model-labelled) of failovers.
- **Symptom:** PostgreSQL terminated about 100 sessions of the sole connector in 30 s. In some runs most reads were refused, and in others none. It takes an explicit `--name`, because generated names do not repeat.
- **Cause:** the slot and the application name follow from the node's name alone, and `terminateEarlierSession` ends every other backend with them.
- **Fix:** a connector opens no session while its topology lists its name at another address, and a backend with that name has begun a statement within 5 s.
  The second condition lets a sole connector move, without which the topology cannot change. In 4 runs of the script, no session was terminated and no read was refused.
- **Test:** `TestConnectorAtUnlistedAddressWaitsForTheListedOne`.
- **Cost:** a moved connector waits until its earlier process has stopped or has been silent for 5 s. A removed one can end sessions until it has received the topology.
