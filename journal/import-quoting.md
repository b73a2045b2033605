# What a quote means in an imported file

**Problem.** cd0fa5f read every file as RFC 4180. In a feed without quoting, a truncated title `"Harvest blend` and a later `Pizza 12"` made one field of three lines:
`import` exited with 0, dropped two rows and stored a wrong price. A feed with only an inch mark was refused, and the second header of two concatenated parts became a row.

| option | result |
| --- | --- |
| `LazyQuotes` of `encoding/csv` | Accepts inch marks, but a leading quote then joins even more lines. Not built. |
| Tabs mean no quoting | Spreadsheets quote their tab-separated exports, whose values would keep their quotes. Not built. |
| Decide for each record | One file could get both rules, and a cell of two lines with a comma in each would become two rows. Not built. |
| **Decide once, from the whole file** | One more pass. A file that fits both rules is refused with its line, and `--quotes` settles it. |

A file is literal if it violates RFC 4180 and no row needs quoting to have the header's fields. It is ambiguous if:

- quotes join lines that each have the header's fields, and no other cell shows that the writer quotes line breaks;
- it violates RFC 4180, and either needs quoting and joins lines, or needs none and has a key or value between quotes;
- quotes join lines, and its only other stray quotes are inside fields. Reading those as literal refused only 219 of the feeds below, but split a real cell of two lines beside an inch mark;
- its last key or value has only an opening quote, as after a truncation.

**Measured** with the two random tests in `internal/control/rowfile`, on 5,000 files each. They have one to eight rows, and a fifth to a quarter of all words is a quote.

| files | exact | refused as ambiguous | wrong |
| --- | --- | --- | --- |
| feeds without quoting | 4,528 | 472 | 0 |
| written by `encoding/csv` | 4,979 | 21 | 0 |

**Cost.** Those 21 imported before, and now need `--quotes enclose`. The record reader is our own, which also removed the code that undid the library's change of line endings.

**Left as it is.** A file that is valid RFC 4180 and joins no lines is read as that, so `"Organic"` loses its quotes. A row of totals is a row, because `Total` can be a key.
