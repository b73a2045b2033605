# A computed key part is ordered, searched and joined as encoded text (open)

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it shows:** above a view that selects `lower(code)`, `row.code > 'a0'`, `min(row.code)` and `row.code matches '^a:'` differ from SQL for `a:b`. So do `lower(code) startsWith 'a:'` and a join on `<lower(code) + '%3Aweb'>`, in 3 of 3 runs.
- **Cause (from the code):** `findCommonFormat` returns `Opaque` for a computed part or an unencoded constant, so the operation gets the encoded text. `lower` also turns `%3A` into `%3a`, which the join does not decode.
- **Why it is open:** computed text can hold a partial escape or a literal `%`, so decoding it is ambiguous. No fix was attempted. Computing from the column's field avoids it.
- **Test:** `test/knownbugs/testdata/postgres/computed-key-part-keeps-encoded-order/regression`, an expected failure.
