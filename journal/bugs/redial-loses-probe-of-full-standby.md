# A probe gave up its connection to a standby that took no new ones

- **Found by:** an independent test (model-labelled) of the probes for a deposed primary.
- **Symptom:** with the standby at `max_connections`, its promotion went unnoticed, and the old price stayed fresh.
- **Cause:** a probe closed its connection before it dialed the next one. A rotated password or a DNS outage had the same effect.
- **Fix:** the next connection is dialed beside the current one, and replaces it only once it has answered. A failed dial is logged.
- **Test:** `TestProbeKeepsItsConnectionUntilTheNextOneAnswers`.
- **Cost:** a second connection during each dial.
