# `import` succeeded although its last check got no answer

- **Found by:** an independent test (model-labelled).
- **How it showed:** the source returned on an old copy before that check, and the import of 6,000 lost rows exited with 0.
- **Cause:** the deletion of the markers is the last check, and any failure but a conflict was a warning.
- **Fix:** that call is retried like every other, and without an answer the command saves its checkpoint again and fails. A separate check before the deletion was tried first: it left the same unanswered last call behind it.
- **Test:** `test/knownbugs/testdata/suspects/import-succeeds-after-rollback/regression`.
- **Cost:** if the deletion has committed unseen, `--resume` asks for a needless repeat.
