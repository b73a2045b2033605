# The first member of a grown source led alone on its previous host

- **Found by:** an independent test (model-labelled) of [previous-directory-after-another-host](previous-directory-after-another-host.md).
- **How it showed:** it acknowledged 5 to 28 writes at used indexes, and its notice of a branch sometimes stopped a healthy member.
- **Cause:** by its old log it was the only voter, so the check of its generation asked nobody. Only a member that had recovered from reports refused writes while a node was ahead of it.
- **Fix:** a sole voter that starts on evidence waits 1 s for dialers, unless its evidence shows that it was down for less than a run on another host waits before its first commit. Members that dial it refute its generation, and a node beyond its log makes it recover. It takes no write while a node is ahead. A notice of a branch stops no member with a later membership.
  Without any dialer this is [old-copy-before-later-node](old-copy-before-later-node.md).
  **Left to try:** off loopback, a dial to the previous address can take 4 s. That wait breaks the limit of 2 s that `TestWholeClusterRestart` sets for a restarted process.
- **Test:** `TestGrownMemberDoesNotLeadOnPreviousHost` in `internal/store/consensus`.
- **Cost:** a sole member that was down for 4 s, or 1 s on loopback, starts 1 s later. Reads with a shorter budget are refused meanwhile.
