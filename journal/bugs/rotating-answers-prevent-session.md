# Rotating DNS answers delayed or prevented a session

- **Found by:** an independent test (model-labelled) of host names with several addresses, as a lead.
- **Symptom:** with two of three addresses in each answer and a round trip of 120 ms, no session began in 40 s. With one address in each answer, a reload of one row took 16 s.
- **Cause:** an attempt was canceled when the next answer, a second later, lacked its address. For a single address, each connection of a session resolved the name anew, and could reach a standby.
- **Fix:** the first attempt at an address runs to its end. A session dials the address that its first connection has reached.
- **Test:** `TestFirstAttemptOutlastsTheAnswerOfTheResolver`, `TestSessionKeepsItsAddressWhileAnswersRotate`.
- **Cost:** none.
