# Leads and recorded limits of the read path that led to no change

The sources are independent tests and audits (model-labelled).

| lead | outcome |
| --- | --- |
| Redis clients that wait for each reply get `overloaded` | Not for hits, with up to 1,000 connections and 10,000 keys a read. It showed for forwarded misses from 3,000 connections, with the whole cluster and six busy processes on one core: 348 of 4,586 replies, beside 1,111 `deadline_exceeded`. The cache refuses once replies of the key's holder take 1 s, and the alternative is a timeout. Under faults on starved cores, a checker also got the refusal of the holder's own admission, for 194 of 147,580 keys. A holder cannot tell such callers apart in a shared fill, and a retry would prolong its overload. It is a known issue. |
| A stock client uses an answer after the delivery reserve | The cache sends the same bytes and gets the same acknowledgements whether the client uses them at once or a minute later. Only the receiver can measure that, as the three client packages do. |
| Nothing can be revoked with the source down | The command fails, and claims nothing. A revocation that only some nodes held would need its own consensus. For an unconfirmed node, see [known-16](known-16-unconfirmed-budget.md). |
| Commit indexes pass 2^53 after about 8,000 snapshots on PostgreSQL | TypeScript throws, and never rounds a floor. The JSON has the exact digits. Smaller jumps would let a lost branch repeat indexes. |
| A pending read restamps a row of another definition | `pendingRead.addRequest` binds each item again, and refuses it. |
| A forwarded reply is not charged to a budget | `reserveReply` charges it. |
| The values of a repeated Redis read outlive their reservation | It lasts until the connection's next repeat, which starts only once the earlier output is written. Values of later commands can then be uncharged. By reading; not run. |
| `EXEC` has the deadline of its own arrival | A transaction starts with `EXEC`, and a connection with overdue input commits nothing. By reading; not run. |
