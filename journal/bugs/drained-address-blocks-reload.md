# A drained address blocked reloads

- **Found by:** an independent test (model-labelled) of host names with several addresses.
- **Symptom:** a proxy kept its connections and accepted no new one. A table stayed refused after DDL, and `config apply` failed, although another address reached the server.
- **Cause:** since [each address is used](host-name-is-probed-at-one-address.md), a session dialed only its own. It had never tried another host of the URL.
- **Fix:** if a dial fails, or takes 1 s longer than the session's first, every address of the URL is tried, and the session keeps the one that works. Each such connection compares the start time of its server with that of the stream's.
- **Test:** `TestDrainedAddressIsReplacedWithinTheSession`.
- **Cost:** one short connection to each address after such a dial. The comparison adds no round trip.
