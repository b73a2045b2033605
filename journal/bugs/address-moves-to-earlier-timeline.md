# Connectors stayed on the old server when its address moved to an earlier timeline

- **Found by:** an independent test (model-labelled) of failovers.
- **Symptom:** after a failback without a rewind, 40 of 40 reads from 4 to 12 s after a commit gave the old price as fresh.
- **Cause:** a dial that reached an earlier timeline counted as a mistake, and the session kept its connection. The application followed the address.
- **Fix:** a session ends once a later dial of its address reaches another primary, unless the name still has the session's own address among several. The next session refuses that primary until it is accepted, or the address returns.
- **Test:** `TestAddressMovesToEarlierTimeline`.
- **Cost:** a resolver that briefly returns a running deposed primary makes the connectors reconnect.
