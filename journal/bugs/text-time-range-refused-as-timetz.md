# A time range in a `text` column was taken for a `timetz`

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `row.hours < '09:00:00-10:00:00'` failed the row with `08:00:00-20:00:00`, in 3 of 3 runs.
- **Cause:** `parseZonedTime` accepted offsets that PostgreSQL never prints.
- **Fix:** it rejects an offset of 16 hours or more, and one that ends in `:00`. It has no known cost.
- **Test:** `TestTimeRangeIsOrderedAsText`.
- **Remainder:** [text that PostgreSQL can print for a `timetz`](text-shaped-like-timetz-refused.md).
