# An application could not add the module otelfreshpath

- **Found by:** an independent test (model-labelled).
- **How it showed:** `go get` failed with `unknown revision v0.0.0`.
- **Cause:** its `go.mod` required the main module at that version, and Go ignores a dependency's `replace`.
- **Fix:** it requires the pseudo-version of the release 681ca51c. Raise that when the module uses a later API.
- **Test:** the script `field/otel-module-cannot-be-installed`.
