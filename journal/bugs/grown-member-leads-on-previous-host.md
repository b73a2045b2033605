# The first member of a grown source led alone on its previous host

- **Found by:** an independent test (model-labelled) of [previous-directory-after-another-host](previous-directory-after-another-host.md).
- **How it showed:** it acknowledged 5 to 28 writes at used indexes, and its notice of a branch sometimes stopped a healthy member.
- **Cause:** by its old log it was the only voter, so the check of its generation asked nobody. Only a member that had recovered from reports refused writes while a node was ahead of it.
- **Fix:** a sole voter that starts on evidence waits 1 s. Members that dial it refute its generation, and a node beyond its log makes it recover. It takes no write while a node is ahead. A notice of a branch stops no member with a later membership.
  Without any dialer this is [old-copy-before-later-node](old-copy-before-later-node.md).
- **Test:** `TestGrownMemberDoesNotLeadOnPreviousHost` in `internal/store/consensus`.
- **Cost:** a restart of a sole member's process takes 1 s longer.
