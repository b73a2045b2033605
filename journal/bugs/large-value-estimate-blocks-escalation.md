# After one large row, a paused replica got reads of small rows refused

- **Found by:** an independent test of the fixes (model-labelled), on PostgreSQL.
- **How it showed:** 55 to 58 reads of 20 small keys got `overloaded`, and 2 `deadline_exceeded`.
- **Cause, fix, test and cost:** see [large-value-blocks-escalation-of-misses](large-value-blocks-escalation-of-misses.md).
