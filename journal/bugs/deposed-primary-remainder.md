# A deposed primary confirms freshness if no connector reaches its successor

- **Found by:** an independent test (model-labelled) of failovers, as the remainder of [local commits](deposed-primary-local-commit.md).
- **Symptom:** a promoted standby commits without a majority, and reads of the old values stay fresh.
- **Cause:** in one execution the standby is down. In the other it is unreachable, promoted, and commits without a majority. The old primary and its connectors receive the same bytes in both.
- **State:** no fix is possible. The probes close every case in which a connector reaches the new primary once, also across a restart.
- **Test:** the expected failure in `test/knownbugs`.

## Review

Model-labelled, by a model that did not write the text above. The argument holds, because the old primary must serve while a standby is down.
A standby that replays only an archive is the same case without any contact. Commits that an asynchronous failover loses exist on no reachable server, and the connectors do not take part in their acknowledgement.
The [rollback within 7 s](../postgres-connector.md) holds too: a shorter limit narrows it, but a snapshot and its restore can lie between any two packets.
