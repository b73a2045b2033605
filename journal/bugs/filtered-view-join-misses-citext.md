# `postgres check` passed three more joins on `citext`

- **Found by:** an independent test (model-labelled), area postgres.
- **How it showed:** A join to a filtered projection of the same table, on an element of a `citext[]`, or on `(address ?? row).email` gave a fresh null.
- **Cause:** Equal column names counted as one SQL row although the projection's key was not unique in its input. The origin of a value was lost at an array index and at a member of `??`.
- **Fix:** The exemption needs a key that repeats every part of its input's, and placeholders from one row. Origins follow members, indexes, slices, literals, `first`, `last`, `find` and `filter`, and an element has the array's element type.
- **Test:** `TestColumnIsFollowedThroughExpressionsAndViews`.
- **Cost:** Those views are refused, whatever their data.
