# A failback replayed all WAL since the switchover

- **Found by:** an independent test (model-labelled) of failovers.
- **Symptom:** after a planned failback, reads were refused for 11 to 19 s with 380 MB of WAL, or a snapshot followed.
- **Cause:** the former primary kept the connectors' slots. As a standby it then synchronized none, since their names existed.
- **Fix:** while a connector streams, its probe drops the connectors' unsynchronized slots on each standby. If the URL lists no standby, that is the operator's step.
- **Test:** `TestFormerPrimaryLosesItsSlots`.
- **Cost:** one statement for each dial of a standby.
