# Ordered views

## Problem
A list was one row. An aisle of 1,571 products was fetched whole to show 24, and each stock update resent it: 42 MB/s at 500 updates a second.
A list had one sort field, no nulls, and at most 10,000 elements.

## Decisions
| question | chosen | alternatives |
| --- | --- | --- |
| What the layers below see | Ordinary rows at `GROUP\|RANK\|INPUT_KEY`, so a group is a byte-ordered prefix in one slot. | A stream of list edits would need its own cache, window and watch. |
| A group without a hash tag | The whole key becomes the tag. The slot is then that of the user's key, so clients route without knowing the view, and a cache's partition is exactly one group. | One tag for each slot is shorter, but a hot shopper would load a 16,384th of the view. It remains for a key with `}`, which cannot be a tag. |
| The rank's spelling | Base64 with a sorted alphabet, already in the stored key. A reply converts nothing per row, and its keys sort as the page does. | Binary ranks are a quarter shorter, but every reply, cursor and log line would encode them. |
| A row that fails | It fails every page of its group, and the view's stream resets when a group fails or recovers. | I first meant to return a failure row inside each page. A cache that patches the page from its window can push that row past the limit, and would then serve a page with a row missing. A marker row that every reader checks would touch each layer. |
| Views above | Refused. | Their keys would contain the rank. The inputs are available to any view. |
| Ranges of other views | Refused. | Their rows are hashed. A second, sorted index would cost every write, for a view that `order_by` can express. |

The group machinery of top-k finds the failed groups, and those whose key comes from different values. It sees a healthy row only if the key's
layout can be ambiguous and the row changes its group.

## Results
Four cores of a busy machine.

- `TestRandomOrderedViewsEqualSQL` draws up to three sort fields of every column type, with nulls. No case of 2,500 had a wrong order.
- `examples/storefront/marketplace` on a schema of 577,000 rows, with two shards: all 56,758 pages of the four lists equal their SQL, and all pages again after moves and deletes.
- With 500 stock updates a second, the builder of that example sent 0.48 MB/s in all to two caches, in each of three intervals of 10 s. Each update changes a row of two aisle views.

## Large top-k lists
`BenchmarkRepricing` changes 1 M prices in one transaction, in 480 groups of up to about 10,000. It showed why a repricing or a view change took
[far more than proportional time](postgres-month.md): each chunk of 4,096 rows rebuilt every list that it touched. In a backfill, whose rows come in hash order, that is all of them.
A large list is now built once, at the end of its transaction or load. One run of each:

| | before | after |
| --- | --- | --- |
| Top-k, seconds (CPU seconds) | 12.4 (18.1) | 7.2 (11.8) |
| Ordered view, by prefetching 32 writes together | 7.9 (12.4) | 7.3 (11.9) |

The second gain is near the noise. Stored keys of one group share their first 16 bytes, so the separators' inline prefix decides nothing, and the search still misses.
