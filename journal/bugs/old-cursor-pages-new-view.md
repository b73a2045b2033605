# A cursor of a view's old definition paged the new one

- **Found by:** a model tester.
- **How it showed:** while `config apply` reversed an `order_by`, scans of 100 rows ended as fresh after 10 to 60.
- **Cause:** `rebindItems` repeated a pending page under the new definition with the old cursor's rank, and without the checks of `ResolvePage`.
- **Fix:** `rebindPage` rejects a cursor of another definition, and a view that has lost its `order_by`. A first page continues, and gets a cursor of the definition that answered it.
- **Test:** `TestPendingPageIsCheckedAgainstChangedDefinition`.
- **Cost:** none.
