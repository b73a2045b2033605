// Package service holds the rules of a cache's client requests: authorization, floors, labels with the delivery
// reserve, the repeat of expired answers, and the outcomes of commits. The front ends resp, httpapi and clientapi
// parse requests into its types and render its results.
//
// Invariants, each with the test that checks it:
//
//   - A key is looked up only under the table definition from which its access and its floor follow
//     (TestKeysAreBoundToTheirDefinition).
//   - A write floor gives each key the same floor on every front end (TestWriteFloorsReachViews).
//   - A key that is read again takes the other keys of its snapshot along, and a failed repeat discards no answer
//     that can still be sent (TestAgedAnswerIsReadAgainWithItsGroup, TestFailedRepeatKeepsDegradedAnswer).
package service

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// RequestTimeout keeps every reply within the 3 s that clients are promised.
const RequestTimeout = 2800 * time.Millisecond

// Service is shared by the front ends of one cache.
type Service struct {
	Env *environment.Environment
	// Reader takes the keys from Read.AddKeys or BindItems, and Committer the requests from AuthorizeCommit.
	Reader     lookup.Reader
	Committer  commit.Committer
	SlowLog    SlowLog
	catalog    atomic.Pointer[Catalog]
	histograms *histogramCollector
}

// New returns the Service of the cache with env.
func New(env *environment.Environment, reader lookup.Reader, committer commit.Committer) *Service {
	s := &Service{Env: env, Reader: reader, Committer: committer}
	s.catalog.Store(&Catalog{env: env})
	s.SlowLog.SetThreshold(defaultSlowThreshold)
	s.histograms = newHistogramCollector(s)
	env.Metrics.MustRegister(s.histograms)
	return s
}
