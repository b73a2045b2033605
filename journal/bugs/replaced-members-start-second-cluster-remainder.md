# The empty members of an outdated topology file start a second cluster (open)

- **Found by:** an independent test (model-labelled), area operator's tools. This is what [the fix](replaced-members-start-second-cluster.md) leaves.
- **How it shows:** the second cluster answers acknowledged keys as fresh and absent, and acknowledges writes, until the majority of the first one dials a member of it. If every original member has been replaced, that never happens.
- **Cause:** until a node of the first cluster dials them, the members have the same commands, files and messages as at the first start of that topology file, which must succeed.
  [The same argument](isolated-empty-first-member-remainder.md) holds for a sole member.
- **Attempt, not kept:** a wait of 4 s in place of 0.3 s before a bootstrap of three or more members off loopback, to cover a dial that began while the host was down.
  The first commit then took 4.33 s with three members and 4.26 s with five, on virtual time, against the limit of 2 s in `TestBootstrapCommitAndRead`. It would cover neither a longer pause nor the replacement of every member.
- **Rejected, not built:**
  - A stop at the dial of any one node, as for a sole member. One leftover cache would stop a healthy source of three.
  - Dials to the addresses of removed members. Another cluster may use those addresses, with the same default names, and would be stopped.
- **Test:** the expected failures `operator/second-cluster-takes-writes-before-stop` and `operator/replaced-members-start-second-cluster-remainder` in `test/knownbugs`.
