# DDL ends a watch of a computed view as invalid

- **Found by:** an independent test (model-labelled), in a comparison of watches with SQL during random DDL.
- **Promise:** a view whose column is dropped or renamed is refused until it is repaired, and a refusal ends no watch.
- **Trigger:** a watch loads a prefix of that view while the settings that refuse the view arrive. The run widened that time with a delay of 500 ms to one of two shards.
- **Result:** `invalid key: table=price is no input of view="card"`, as a `failure` event or status 400: 277 times in 6 renames. 2a49b363 and 681ca51c have it too, and the control does not.
- **Cause:** the watch lists the view's inputs under its own settings. The cache that answers has later ones, in which the refused view has no inputs.
- **Fix:** a read of a refused view's inputs gets that view's refusal. The same run had no such error.
- **Test:** `TestInputsOfRefusedViewAreRefused`.
