# A power loss during a slow dial delayed the next one

- **Found by:** simulation seeds 23193, 25306 and 79, in which a Go client refused reads 3 to 5 s after the last fault. No answer was wrong. Only the first was traced.
- **Cause:** a lost packet or a delay made a connect take over 1.5 s. That extends the handshake's timeout to four times as long, for networks with [long queues](../recovery-load.md#dials).
  The cache then lost power before it answered, and the client waited on the half-open connection for up to 10 s.
- **Fix:** after the usual 3 s, the client opens and closes a further connection, at most once a second. If that takes under 250 ms, no queue explains the silence, and it dials again.
- **What failed:** the first form did that in every dial. In an independent test (model-labelled), connects that were slow and prompt in turn kept a client away for over 20 s. Now only one dial between two connections ends that way.
- **Tests:** `TestSilentHandshakeIsNotExtendedOnceConnectsArePrompt` and `TestPromptConnectsDoNotEndEverySlowHandshake`.
- **Cost:** those connects, while a handshake is overdue behind a long queue.
