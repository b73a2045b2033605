# A power loss during a slow dial delays the next one (open)

- **Found by:** simulation seeds 23193 and 25306, in which a Go client refused reads 5 s after the last fault. No answer was wrong.
- **Cause:** the dial's first packets were lost, on a cut link or to a machine without power, so its connection took over 1.5 s. That extends the handshake's timeout to four times as long, for networks with long queues.
  The cache then lost power before it answered, and the client waited on the half-open connection for 6 to 7 s. The limit is 10 s.
- **Not fixed:** the duration of a connection does not tell a retransmission from a queue, and a fixed timeout of 3 s lets no handshake finish behind [a long queue](../recovery-load.md).
- **Test:** `go test ./internal/testing/simulation -run TestSeeds -seeds 23193` showed it at 7f2535ce. Another commit can have another schedule.
