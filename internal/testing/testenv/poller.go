package testenv

import (
	"testing"
	"time"
)

// Poller evaluates a condition every Interval on the test's goroutine, on real or virtual time.
type Poller struct {
	Timeout, Interval time.Duration
	// DescribeState is optional. Its result is part of the failure message.
	DescribeState func() string
}

// WaitUntil returns the time until isDone held. It fails the test after p.Timeout.
func (p Poller) WaitUntil(t testing.TB, description string, isDone func() bool) time.Duration {
	t.Helper()
	startedAt := time.Now()
	for !isDone() {
		if time.Since(startedAt) >= p.Timeout {
			if p.DescribeState != nil {
				description += ": " + p.DescribeState()
			}
			t.Fatalf("timeout=%v expired before %s", p.Timeout, description)
		}
		time.Sleep(p.Interval)
	}
	return time.Since(startedAt)
}
