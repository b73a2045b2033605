# Indexes repeated after a restore with wrong clocks

- **Found by:** the project's own records, as a limit in the manual.
- **Symptom:** the connector that had published a lost branch was down, and the clocks were behind. The new snapshot reused that branch's indexes, and other nodes served the lost row as fresh after its budget.
- **Cause:** only the ceiling, which grows with the wall clock, kept two histories apart.
- **Fix:** each snapshot has a random lineage, so no subscriber continues across histories. Connectors take the indexes and conflicts from the handshakes of other nodes, and a snapshot starts above them.
  A node that appears within 10 s of a load causes another snapshot. A later one stops the connectors until the server is accepted: it may have followed a newer primary, and a snapshot would draw it back.
  A returning connector of the lost branch with a lower offset but a higher index was not noticed either, and now causes a snapshot.
- **Test:** `lineage_test.go`.
- **Cost:** one private row in each connector's Store, and an operator's statement for a late node.
- **Remainder:** with wrong clocks, a node that reaches no connector can satisfy a new floor with lost rows, within its budget or with a label. It receives the same read as without a restore.
