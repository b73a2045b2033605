# A text column that is mapped with `value` was a number as a map's index, and inside literals

- **Found by:** an independent test (model-labelled), area postgres, as the remainder of `text-value-filter-drops-rows.md`.
- **How it showed:** `{"4.1": 100, "4.10": 200}[row]` gave 100 for the text `4.10`, and `any([row], # in ["4.10", "1042"])` dropped both rows. `postgres check` passed both views.
- **Cause:** The check followed neither the index of a member access, nor `#`, nor the elements of compared arrays.
- **Fix:** It also reports a whole text value that indexes what can be a map, or that is an element of an array or map literal that is compared or looped over.
- **Test:** `TestColumnIsFollowedThroughExpressionsAndViews`.
- **Cost:** Such a view is refused until the column is mapped under `columns`, even if the loop only computes with the value.
