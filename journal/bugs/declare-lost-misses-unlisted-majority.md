# After `one history`, `declare-lost` did not reach the kept majority

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed:** as in [the declaration that does not know three members](declared-epoch-of-two-replaces-majority-remainder.md), and a cache joined the declaring side before they returned. The operator emptied that side. `declare-lost` exited with 0, but reached only the emptied members, and no leader was elected.
- **Cause:** the join gives the declaring side's topology a version of the new epoch. The three adopt it although it does not list them, and the command called only listed members.
- **Fix:** a node records each source member and head that a peer's topology drops without a record of its removal. While the source is down, the command calls those too, if name and cluster ID match.
  It fails for a name that it cannot find while every answering member awaits an acceptance. The scenario then commits again, with 20 of 20 prices.
- **Rejected, by the code:** a voter that adopts no topology without itself. The emptied members would still take that topology from a cache, and store it once one leads.
- **Tests:** `TestStoreKeepsMembersThatAPeerOmits` in `internal/control/settings`, and `TestRecoveryCommandsReachOmittedMembers` in `cmd/freshpath`.
- **Cost:** the optional file `omitted-nodes.json` and status field `omitted_nodes`. The command takes up to 4 s longer if nodes time out.
- **Limits:** the topology of the history that was given up still wins. The source copies the rows to its members and removes the three, which must join again.
