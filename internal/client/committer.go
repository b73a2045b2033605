package client

import (
	"crypto/rand"
	"encoding/binary"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	requestIDPrefixBytes = 12
	// MaxGeneratedIDBytes bounds what AppendRequestID appends.
	MaxGeneratedIDBytes = requestIDPrefixBytes + binary.MaxVarintLen64
)

// Committer sends transactions through the caches of a Router, with hedges and retries.
type Committer struct {
	router *Router
	clock  clock.Clock
	// timeout is how long a commit is retried.
	timeout time.Duration

	// clockSamples maps a *routing.Peer to its clockSample.
	clockSamples sync.Map
	// leaderlessAt maps a *routing.Peer to the time.Time of its last commit.CodeNoLeader.
	leaderlessAt sync.Map
	// idleAttempts holds *firstAttempt values.
	idleAttempts  sync.Pool
	bulkSemaphore *semaphore.Weighted

	requestIDPrefix [requestIDPrefixBytes]byte
	requestCount    atomic.Uint64
	unresolvedIDs   unresolvedIDs
	// commitSlot selects the cache of the current run of commits.
	commitCount, commitSlot atomic.Uint32
}

// NewCommitter requires timeout <= MaxCommitTimeout.
func NewCommitter(router *Router, timeout time.Duration) *Committer {
	c := &Committer{router: router, clock: router.clock, timeout: timeout}
	c.bulkSemaphore = semaphore.NewWeighted(maxBulkBytesInFlight)
	c.idleAttempts.New = func() any { return newFirstAttempt() }
	_, _ = rand.Read(c.requestIDPrefix[:])
	return c
}

// AppendRequestID appends an ID that no other transaction has.
func (c *Committer) AppendRequestID(buffer []byte) []byte {
	return binary.AppendUvarint(append(buffer, c.requestIDPrefix[:]...), c.requestCount.Add(1))
}
