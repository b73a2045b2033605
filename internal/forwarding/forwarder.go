// Package forwarding carries transactions from a cache to the source's leader.
package forwarding

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/commit"
	"github.com/betterfield/freshpath/internal/environment"
)

// Forwarder is the commit.Committer of a cache.
type Forwarder struct {
	// GetStreamAge, if set before Run, returns the age of the cache's oldest stream. Bulk
	// transactions are slowed, never stopped, while it is high.
	GetStreamAge func() time.Duration
}

// New returns a Forwarder that connects in Run.
func New(*environment.Environment) *Forwarder { return &Forwarder{} }

// Run works until ctx ends.
func (f *Forwarder) Run(ctx context.Context) error {
	<-ctx.Done()
	return nil
}

// NewSequence implements commit.Committer.
func (f *Forwarder) NewSequence() commit.Sequence { return f }

// Submit implements commit.Sequence.
func (f *Forwarder) Submit(_ *commit.Request, onResult func(commit.Result)) {
	onResult(commit.Result{Outcome: commit.OutcomeUnavailable, Reason: "forwarding is not implemented yet"})
}
