# A returning connector moved an outdated table's last as-of backwards

- **Found by:** a model tester, at 681ca51c.
- **Symptom:** during a reload, the age of a table jumped by the whole outage of a connector that had just returned.
- **Cause:** that connector's restoration was as of its stored position, and replaced the later interval of every other connector.
- **Fix:** a connector keeps no restoration for an index before a commit that another had published when its session began. A limit on the age of its watermark was rejected: a sole connector, or all of them behind a bulk insert, would lose useful restorations.
- **Test:** `TestReturningConnectorKeepsTheLastValidIndex`.
- **Cost:** none. A connector whose stream lags within one session can still move the as-of back by that lag.
