# TypeScript ignored the conditions of a commit in a `Map`

- **Found by:** an independent reading of the client (model-labelled).
- **Symptom:** a JavaScript caller that passed `ifVersions` as a `Map` got an unconditional write. The entries of such a `sets` were not written.
- **Cause:** `Object.entries` finds none in a `Map`, and only the type checker rejected one.
- **Fix:** `commit` throws `InvalidError` for either.
- **Test:** `clients/typescript/test/cluster.test.ts`.
