# Off Linux, an expired reply that is already in a socket is not withdrawn (open)

- **Found by:** a review of the documents (model-labelled), which listed it as a limit without a test. It has not been observed.
- **Cause:** the cache resets a connection whose output is unacknowledged at its expiry. It learns that from `TCP_INFO`, and covers its own pauses with `TCP_USER_TIMEOUT`. `socket_other.go` has neither, so there it only checks the expiry before each write.
- **Fix:** none. A reset without that knowledge would drop every idle connection whose last reply has expired. macOS would need its own socket options, and code that resets connections must not ship without having run.
- **Test:** none is possible on the test machine, which runs only Linux. A build that selects `socket_other.go` there would not be the unchanged program, and would meet Linux's TCP.
