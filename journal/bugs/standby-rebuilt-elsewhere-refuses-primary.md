# The primary stays refused after a promoted standby is rebuilt at another address (open)

- **Found by:** the fix of [a rebuild at the same address](rebuilt-standby-keeps-primary-refused.md).
- **Symptom:** the only primary is refused as deposed until the operator accepts it with the statement that `waiting_for` names.
- **Cause:** in one execution the promoted server is destroyed, and rebuilt elsewhere as a standby. In the other it is cut off from the connectors and takes the application's writes, while the old primary gets a new standby. Every probe has the same result in both.
- **State:** open. To end the refusal in the first would serve old values as fresh in the second.
- **Test:** the expected failure in `test/knownbugs`.
