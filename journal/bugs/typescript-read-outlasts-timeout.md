# A TypeScript read of a silent cache never settled

- **Found by:** a model tester.
- **How it showed:** with the only cache paused and a description over 2 s old, `get` and a watch with a signal of 1 s were open after 50 s.
- **Cause:** the timeout and the signal applied only after the description was loaded, and `FDESCRIBE` was repeated without a limit.
- **Fix:** `loadDescription` requires a timeout and takes the signal. A read has one deadline for both waits, and a new session has the same 30 s. The last waiter aborts the refresh.
  A watch yields a `StaleError` after 3.5 s and keeps waiting, because an outage must not end it.
- **Test:** `clients/typescript/test/deadlines.test.ts`.
- **Cost:** `createSession`, `resumeSession` and `resumeCookies` reject after 30 s of an outage. ioredis cannot withdraw a command, so it keeps those already sent.
