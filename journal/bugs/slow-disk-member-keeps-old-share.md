# A member with a slow disk keeps its old share of `max_rate`

- **Found by:** an independent test (model-labelled), area core, as a lead.
- **How it showed:** `strace` delayed each sync of one follower of three by 5 s, and `config apply` lowered `max_rate` from 30,000 to 300.
  That member still had 10,000 tokens after 8 s, and about 2,200 escalations a second reached the source after 9 s. With only its directory sync delayed, by 12 s, about 9,800 did throughout; after the fix, 193 from 4.1 s on.
- **Cause:** a member took the age of its data as a bound on the age of its settings. It publishes settings only after it has saved them, and its watermarks do not wait for that sync.
- **Fix:** it also voids its tokens and grants none while its last comparison with the settings row is over 3.4 s old. That covers a change of the members too.
- **Cost:** a member's share is unused while a save, or the leader's check of a change, takes longer than that.
- **Test:** `TestCapHoldsWhileMemberLoadsSettingsSlowly`.
