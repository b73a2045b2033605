# `import` dropped rows above the header

- **Found by:** an independent test (model-labelled).
- **How it showed:** a sorted CSV file of 160 rows imported 80, with exit code 0.
- **Cause:** every line above the header counted as a title.
- **Fix:** such a line is an error if it has as many fields as the header, a valid key, and a value or its own table. Every other one is printed as a skipped title. Requiring only the key's columns would refuse a title that a spreadsheet has padded, such as `Exported,today,`.
- **Test:** `TestRowAboveTheHeaderIsReported` and `TestTitlesAreListedAndSkipped`.
- **Cost:** a title that fills every column needs `--title-lines`. The first fix had no such flag, and also refused shorter titles with commas. A row with an empty value is still listed as a title, unless its key names its table.

## Review

Model-labelled, by a model that did not write the text above. The remainder holds, and `operator/import-misreads-ambiguous-line` shows it. `bread,` above a header has the form of a padded title, and `Total,100` that of a row whose key is `Total`.
Each file has two authors with different intents, and a file with a title must import. The skipped line is printed. A row of totals gets no message.
