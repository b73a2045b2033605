# `import --key` merged rows

- **Found by:** an independent test (model-labelled).
- **How it showed:** with `$артикул` in the template, 160 rows became 4 keys, with exit code 0.
- **Cause:** `os.Expand` leaves a `$` before a letter outside ASCII, and drops an unclosed `${`.
- **Fix:** a name has the letters of any script, and any other `$` is an error. The command also prints how many rows a later one with the same key has replaced.
- **Test:** `TestKeyTemplateAccountsForEachDollarSign`.
- **Cost:** a template cannot have a literal `$`.
