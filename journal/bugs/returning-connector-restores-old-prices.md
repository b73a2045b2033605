# A returning connector put old rows back during the load of a new mapping

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** a price that had been overwritten 8 s earlier was served as fresh.
- **Cause:** the connector offered the rows from its stored position as the previous values of staged rows. Beside an earlier mapping those values are current.
- **Fix:** it offers none there. How a patch is applied is unchanged, so that connectors of both releases keep the same rows.
- **Test:** `TestLaggingConnectorRestoresNoRowOfEarlierMapping`.
- **Cost:** none. A connector of 681ca51c can cause the bug until it is upgraded.
