# A Multipath TCP client got an expired reply

- **Found by:** a model tester.
- **How it showed:** the kernel of a paused cache retransmitted a reply, and `GET` returned a value 6.7 s after its overwrite, under a budget of 2 s.
- **Cause:** since Go 1.24 a listener accepts Multipath TCP, whose sockets have no `TCP_USER_TIMEOUT`.
- **Fix:** `TCP.Listen` turns it off, so such a client falls back to TCP.
- **Test:** the regression script of this name, which enables Multipath TCP in a network namespace.
- **Cost:** None.
