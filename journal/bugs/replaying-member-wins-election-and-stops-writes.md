# A member that is still applying its backlog wins the election

- **Found by:** an independent test (model-labelled).
- **Symptom:** after the leader's death no write committed for 8 to 12 s, although the third member was current.
- **Cause:** candidates were ordered by log and name, and a member copies the log much faster than it applies it.
- **Fix:** a member that is behind campaigns after all others. If it wins by its longer log, it hands over for its lag. [The design](../caught-up-members.md) has the rules.
- **Test:** `TestMemberWithBacklogCampaignsLast`. The script that showed it then had an outage of 0.2 s.
- **Cost:** if every member is behind, an election starts 125 ms later for each voter.
