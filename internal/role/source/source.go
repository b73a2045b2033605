// Package source is the source role: one member of the database that orders all writes. It serves
// commits, change streams, bypass streams and escalated reads from any Database.
//
// A member that has not caught up since it started serves nothing (TestRestartedMemberWaitsToCatchUp).
// Packages embedded, forwarding and escalation state their own invariants.
package source

import (
	"context"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/role/source/embedded"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/write"
)

// Database is what a Source serves. It advances its own Tracker, with positions and watermarks.
type Database interface {
	serving.Dataset
	serving.OrderedDataset
	write.Database
	// Run works until ctx ends or the Database fails, and closes it.
	Run(ctx context.Context) error
	// GetWaitingFor describes what must happen before the Database may be served, or returns "".
	GetWaitingFor() string
	// GetDetails returns a new map with further fields of the status document.
	GetDetails() map[string]any
}

// Source is the environment.Role of a source member.
type Source struct {
	database    Database
	escalations *escalation.Server
}

// New returns a member of the embedded database and registers its services.
func New(env *environment.Environment) (*Source, error) {
	database, err := embedded.Open(env)
	if err != nil {
		return nil, err
	}
	return NewWithDatabase(env, database), nil
}

// NewWithDatabase returns a Source that serves database, and registers its services.
func NewWithDatabase(env *environment.Environment, database Database) *Source {
	s := &Source{database: database}
	s.escalations = escalation.NewServer(env, s.findDataset)
	publisher := streaming.NewPublisher(env, s.FindFeed)
	publisher.BypassLimiter = newBypassLimiter(env)
	serving.RegisterReadService(env, publisher, nil)
	countSenders := write.RegisterService(env, database)
	if member := s.GetEmbeddedDatabase(); member != nil {
		member.SetClientCounter(countSenders)
	}
	return s
}

func (s *Source) findDataset() (serving.Dataset, error) {
	if waitingFor := s.database.GetWaitingFor(); waitingFor != "" {
		return nil, errors.New("the source member has not caught up: it waits for " + waitingFor)
	}
	return s.database, nil
}

// FindFeed is stream.Publisher.FindFeed.
func (s *Source) FindFeed(request *stream.Request) (stream.Feed, error) {
	if request.Dataset != stream.BaseDataset {
		return nil, fmt.Errorf("dataset=%q is not on the source, which holds only base tables", request.Dataset)
	}
	return s.findDataset()
}

// Run implements environment.Role.
func (s *Source) Run(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.database.Run(groupCtx) })
	group.Go(func() error { return s.escalations.Run(groupCtx) })
	return group.Wait()
}

// GetStatus implements environment.Role.
func (s *Source) GetStatus() environment.Status {
	progress, details := s.database.GetTracker().Load(), s.database.GetDetails()
	leadership, _ := s.database.WatchLeadership()
	details["is_leader"] = leadership.IsLeader
	waitingFor := s.database.GetWaitingFor()
	// Such a member still serves what it has, but no other member may be stopped on its account.
	if member := s.GetEmbeddedDatabase(); waitingFor == "" && member != nil && member.IsBehind() {
		waitingFor = "the committed log entries, which it receives, syncs or applies too slowly"
	}
	if waitingFor != "" {
		details["waiting_for"] = waitingFor
	}
	return environment.Status{AppliedIndex: progress.Position, Moment: progress.Newest.Moment, IsReady: waitingFor == "", Details: details}
}

// HandOver precedes a planned stop. A leader passes its leadership on, so that writes wait for no
// election timeout. It takes at most a second, and needs Run and the node's server to be running.
func (s *Source) HandOver(ctx context.Context) {
	if group, ok := s.database.(interface{ HandOver(context.Context) }); ok {
		group.HandOver(ctx)
	}
}

// GetEmbeddedDatabase returns nil for any other Database.
func (s *Source) GetEmbeddedDatabase() *embedded.Database {
	database, _ := s.database.(*embedded.Database)
	return database
}
