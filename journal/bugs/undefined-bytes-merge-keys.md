# Bytes without a character merge the keys of two rows

- **Found by:** an independent test (model-labelled).
- **Promise:** docs/build/postgresql.md: invalid text refuses its key and the view rows over it.
- **Trigger:** a `WIN1252` database with bytes that have no character, such as those of `Á` and `Í` in UTF-8, and a mapping whose value omits that key column or has `value`. No fault is needed.
- **Result:** two rows share one key, so a fresh aggregate has 1 row and 200 units, where SQL has 2 and 210. A `value` with such a byte is fresh, with `0xff` in its place.
- **Repeats:** 2 of 2, and on 681ca51c. Bytes that have characters pass.
- **Cause:** `textEncoding.decodeText` gives `0xff` for each such byte, and relies on a later check. Only `appendField` has one, and neither `AppendKey` nor `appendSingleValue` calls it for text.
- **Related:** in `EUC_JP`, the server converts both `0xa2e2` and `0xadf0` to `≒`. Two rows with those keys gave the same wrong aggregate, in one run.
- **Fix:** from cluster version 5, the marker is followed by its byte, so keys stay distinct, and a single value with one is a failed row. The keys of stored rows change, so a table of an earlier release takes this at [its next load](finalize-unloads-windows-tables.md).
- **Rejected:** failing the merged row. A delete of either row would remove the failure, and a view would then lack the other.
- **Related fix:** the server itself [merges some characters](multibyte-encoding-merges-keys.md) of multibyte encodings.
- **Test:** `TestBytesWithoutCharacterKeepKeysDistinct`.
