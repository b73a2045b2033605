# A second restore forgets the first one's lost commits (open)

- **Found by:** an independent test (model-labelled).
- **Trigger:** a commit is lost in a restore. The restored cluster is backed up and restored again, for example to move it from temporary machines. A caller still has the floor.
- **Got:** the first restored cluster refuses the floor. The second answers `fresh` with the row from before that commit, for `FGET`, `FRANGE` and `Last-Event-ID`.
- **Cause:** `config.Restore` has one `Gap`, and a backup does not carry it.
- **Suggested fix:** store the gaps in the backup's header, and keep a list.
- **Test:** `test/knownbugs/testdata/history/second-restore-meets-lost-floor/run`, as an expected failure.
