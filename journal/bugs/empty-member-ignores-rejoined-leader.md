# An emptied member ignored a leader that had joined under a removed member's name

- **Found by:** an independent test (model-labelled), area operator.
- **How it showed, cause, fix, test and cost:** as in [wiped-member-ignores-reused-name](wiped-member-ignores-reused-name.md), which another test found at the same time.
