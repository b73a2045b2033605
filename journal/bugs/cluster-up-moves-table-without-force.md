# `cluster up --config` gave a table to other credentials

- **Found by:** a model tester.
- **How it showed:** a restart with a file that `config apply` had refused let a credential of the path `prices` read salaries.
- **Cause:** the supervisor always applied the file as forced.
- **Fix:** it fails with the refusal of `config apply`, unless it has `--force`.
- **Test:** `TestStartMovesATableOnlyWithForce` in `cmd/freshpath`.
- **Cost:** a start that removes or moves a table needs the flag.
