# Amounts of money with parentheses, spaces or signs passed the check

- **Found by:** an independent test (model-labelled), area views on PostgreSQL.
- **How it showed:** `'($5.00)'`, `'$ 1,000.00'`, `'+1000'` and `'-$0.00'` passed `postgres check`, although PostgreSQL prints no amount so in the default locale.
- **Cause:** `dollarPattern` did not recognize the first three as amounts, and `moneyPattern` allowed a negative zero.
- **Fix:** the check refuses them in that locale. It has no known cost.
- **Test:** `TestDefaultsAndUnescapedSeparatorsAreChecked`.
