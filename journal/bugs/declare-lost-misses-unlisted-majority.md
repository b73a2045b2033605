# After `one history`, `declare-lost` does not reach the kept majority (open)

- **Found by:** an independent test (model-labelled), area operator.
- **How it shows:** as in [the declaration that does not know three members](declared-epoch-of-two-replaces-majority-remainder.md), and a cache joins the declaring side before they return. The operator empties that side. `declare-lost` exits with 0, but reaches only the emptied members, and no leader is elected.
  In one run a reboot of every member ended the wait with the values intact. The leader then removed the three members.
- **Cause:** the join gives the declaring side's topology a version of the new epoch. The three adopt it although it does not list them, and the command calls only listed members.
- **Fix:** none has been tried. Calling the node at `--address` too would leave the removal.
- **Left to try:** a voter should adopt no topology without itself from a peer, only from its own history's row.
- **Test:** the expected failure in `test/knownbugs`.
