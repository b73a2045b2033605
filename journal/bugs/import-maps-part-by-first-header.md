# `import` mapped a later part by the first header

- **Found by:** an independent test (model-labelled).
- **How it showed:** a part with `price` for `cents` stored its quantities as prices, and its header as a row.
- **Cause:** a line counted as a header only with every required name.
- **Fix:** a line is reported if a field equals the name of its own column, or a required field that of any column. `--one-header` decides for a row. A header that shares no name with the first cannot be told from a row.
- **Test:** `TestLaterHeaderWithOtherNamesIsReported`.
- **Cost:** a row with such a field needs the flag.
