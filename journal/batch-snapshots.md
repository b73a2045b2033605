# A batch at one as-of, without a coordinator

**Problem.** One transaction set 20 prices, and 0.5% of the reads of those 20 within a shard, and 45% across two, returned some old and some new.

Every answer now carries its validity interval. If the intervals of a group intersect, any common index is its as-of, and its age is that of the
youngest answer stamped at or before that index. Stamps are held back by 100 ms, so most groups intersect at once.

| second round, when they do not | result |
| --- | --- |
| Read the early keys again with a floor | Rejected on paper. A key written 1,000 times a second has a newer version on every round, so the rounds never end. |
| Ask only for the changes between two indexes | It always ends, but needs an answer without a value, and a computed row needs the values of its unchanged inputs. |
| **Read the early keys again, pinned to the highest as-of** | The window has every change of the last second, and each change of a resident key keeps the version that it replaced. That costs one copy for each such change. |

Two faults of the first version, both found by `TestBusyKeysOfLaggingShardsAreReadAtOneAsOf`:

- A pinned read that could rewind only some of its keys had no common as-of, and escalated. It now rewinds all or none.
- A hot key whose fill is always ahead of the stream never becomes resident, so a pinned read must take it from the window. That was lost in an
  optimization (a1328cb), and 19 of 20 runs then needed further rounds.

Front ends merge the requests of one socket read into one batch. Aligning that batch as a whole would have passed one session's floor to the
others, so a batch names where each request ends.

## Cost

The target is a goodput of the mix within 5% of that without snapshots. They landed with the new cache, so no commit differs by them alone. The `mixed-snapshots` control
skips the alignment in the nodes and the client, but still carries the intervals. [Against it](../docs/evidence/performance.md#the-cost-of-snapshots), the difference is below the noise.

Against 0b00a3f, which has no snapshots, the mix serves 1.3 times the requests per core. The hit path alone is slower: relative to Valkey, `GetMany` of 32 lost 13 to 20%, and `MGET` of 1,000 lost 22%.
These comparisons include every other change since that release. [By itself](hit-path.md#after-the-redesign), the intersection is 3 to 4% of that `MGET`.

That control was incomplete. A cache still waited for a common as-of of one table's keys, escalated all of them together and copied replaced versions, and the client
left its direct path for every mixed reply, which flattered the snapshots. It now judges and escalates each key alone, or the inputs of one card, and the client stays on that path.
Against the complete control, three pairs on af5d4bf gave 0.92, 1.10 and 0.92 times the requests per core. The later run of each pair won, so they showed nothing. Nine pairs on a quieter host gave 1.007.
In `lag-no-bypass` at 2% of the peak, 48,745 of 59,292 batches are then mixed, no other rule is broken, and 77.91% of the requests are fresh, against 77.90% with snapshots.
