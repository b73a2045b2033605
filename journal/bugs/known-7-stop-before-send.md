# A cache that stops just before its send call delivers an expired reply

- **Found by:** an independent test (model-labelled), area history.
- **How it showed:** with `sendto` held for 5 s, 3 of 3 replies arrived past their budget as fresh.
- **Cause:** the last check of the clock precedes the system call.
- **Fix:** none. To the cache, a stop after its last check equals a delay of the network, and another check only moves the gap. The Go, Python and TypeScript clients add their own round trip, and are not affected.
- **Tried:** two prototypes in C, outside the product. A sender checks an expiry of 10 ms and sends in a loop on loopback, and is stopped for 20 ms. The table counts the stops that an expired message followed.

  | sender | `SIGSTOP` | stop by ptrace at the entry of the call |
  | --- | --- | --- |
  | as the cache | 10 of 5,000 | 50 of 50 |
  | restartable sequence that ends with the `syscall` instruction | 0 of 5,000 | 50 of 50 |
  | watchdog process that reads the expiry from shared memory, and shuts the socket down | | 0 of 50 |
  | the same, with the watchdog stopped too | | 50 of 50 |

  Neither was adopted, and neither's cost was measured. The sequence needs assembly for each architecture and a registration for each thread, which Go does not offer, and cannot see a pause of the virtual machine. The watchdog needs a second process with access to
  every client's socket, and a freeze of the container or the machine stops it too.
- **What no fix covers:** in execution A the machine is paused inside the kernel's send, before the packet leaves. In B the packet leaves, and the network holds it as long. No code of the host runs between its last check and the packet in either.
- **Test:** the expected failure in `test/knownbugs`.
- **Cost:** none.

## Review

Model-labelled, by a model that did not write the text above. The argument holds, because no code of the cache runs after the packet has left. It also covers output that waits in a socket during `config apply`, whose bytes can be in the client's kernel.
Withdrawing replies [off Linux](expired-reply-stays-off-linux.md) would narrow the case there, and has had no attempt.
