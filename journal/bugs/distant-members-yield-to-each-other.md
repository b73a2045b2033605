# Five distant members elected no leader for over a minute

- **Found by:** a measurement of failovers in simulated time (model-labelled), also at 81ca486.
- **How it showed:** with round trips of 400 or 500 ms between three regions, some runs had no leader 60 s after a restart of all members or a kill of the leader.
- **Cause:** a pre-candidate gave way to any pre-vote with an equal log that arrived over 125 ms after its own had started. Each got one before its own answers, and the timers stayed in that phase.
- **Fix:** from its third pre-vote without a leader, a member no longer gives way to a later name. It still grants that pre-vote, so a member that cannot win blocks nobody.
  At 400 ms, the worst of 12 failovers took 2.9 s. At 80 ms the mean stayed at 0.39 s.
- **Test:** `TestDistantMembersElectLeader` in `internal/store/consensus`.
- **Cost:** none measured.
