package workload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// Store is the system under test.
type Store interface {
	// CountRegions returns the number of regions in which clients run.
	CountRegions() int
	NewSession(regionIndex int) Session
}

// Session is one user of a Store. Its methods are called one at a time.
type Session interface {
	// Read fills in answers, of which only the keys are set. measuredAt is when their ages were
	// measured, or zero if that is unknown. The error explains one of the refusals.
	Read(ctx context.Context, answers []history.Answer) (measuredAt time.Time, err error)
	// Commit sets the Outcome and Index of write. The error explains any outcome but a commit.
	Commit(ctx context.Context, write *history.Write) error
	// MoveTo continues the session in another region.
	MoveTo(regionIndex int) error
}

// SnapshotReader is a Session that can read the keys of several tables at one as-of.
type SnapshotReader interface {
	// ReadSnapshot is as Session.Read, and returns what the request that it sent promises.
	ReadSnapshot(ctx context.Context, answers []history.Answer) (scope history.Scope, measuredAt time.Time, err error)
}

// maxCommitTimeout is the longest that the client allows. It retries under one request ID until then,
// which resolves the outcome of nearly every write that a failure interrupts.
const maxCommitTimeout = 30 * time.Second

// ClientStore is a Store of Go clients.
type ClientStore struct {
	// clients belong to the regions in turn.
	clients      []*freshpath.Client
	regionCount  int
	sessionCount atomic.Int64
}

// maxConcurrentDials clients of one process start together.
const maxConcurrentDials = 128

// DialClients connects one client for each element of regions. Under testing/synctest, set
// DialContext and pass a ctx from clock.WithClock.
func DialClients(ctx context.Context, regions []freshpath.Options) (*ClientStore, error) {
	if len(regions) == 0 {
		return nil, errors.New("no cache address to connect to")
	}
	store := &ClientStore{regionCount: len(regions), clients: make([]*freshpath.Client, len(regions))}
	dials, dialCtx := errgroup.WithContext(ctx)
	dials.SetLimit(maxConcurrentDials)
	for i, options := range regions {
		options.CommitTimeout = cmp.Or(options.CommitTimeout, maxCommitTimeout)
		dials.Go(func() (err error) {
			if store.clients[i], err = freshpath.Dial(dialCtx, options); err != nil {
				return fmt.Errorf("connect to addresses=%v: %w", options.Addresses, err)
			}
			return nil
		})
	}
	if err := dials.Wait(); err != nil {
		store.clients = slices.DeleteFunc(store.clients, func(client *freshpath.Client) bool { return client == nil })
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

// Close closes every client.
func (s *ClientStore) Close() (err error) {
	for _, client := range s.clients {
		err = errors.Join(err, client.Close())
	}
	return err
}

// CountRegions implements Store.
func (s *ClientStore) CountRegions() int { return s.regionCount }

func (s *ClientStore) selectClient(regionIndex int) *freshpath.Client {
	return s.clients[(regionIndex+int(s.sessionCount.Add(1))*s.regionCount)%len(s.clients)]
}

// NewSession implements Store.
func (s *ClientStore) NewSession(regionIndex int) Session {
	return &clientSession{store: s, session: s.selectClient(regionIndex).NewSession()}
}

type clientSession struct {
	store   *ClientStore
	session *freshpath.Session
	// neededSecondRound is that of the last read with an answer.
	neededSecondRound bool
}

func (s *clientSession) Read(ctx context.Context, answers []history.Answer) (measuredAt time.Time, err error) {
	return s.readInto(ctx, new(freshpath.Buffer), answers)
}

// ReadSnapshot implements SnapshotReader.
func (s *clientSession) ReadSnapshot(ctx context.Context, answers []history.Answer) (history.Scope, time.Time, error) {
	measuredAt, err := s.readInto(ctx, new(freshpath.Buffer), answers, freshpath.WithSnapshot())
	return history.ScopeBatch, measuredAt, err
}

// keyErrors reads as the error of the last refused key. all is indexed like the keys of the request.
type keyErrors struct {
	last error
	all  []error
}

func (e *keyErrors) Error() string { return e.last.Error() }
func (e *keyErrors) Unwrap() error { return e.last }

// readInto is Read with values that are valid until the next use of buffer.
func (s *clientSession) readInto(ctx context.Context, buffer *freshpath.Buffer, answers []history.Answer, options ...freshpath.ReadOption) (measuredAt time.Time, err error) {
	keys := make([]string, 0, maxRequestKeyCount)
	for i := range answers {
		keys = append(keys, answers[i].Key)
	}
	results, err := s.session.GetManyInto(ctx, buffer, keys, options...)
	if err != nil {
		for i := range answers {
			answers[i].Status = history.StatusRefused
		}
		return measuredAt, err
	}
	var refusals *keyErrors
	for i := range min(len(results), len(answers)) {
		result, answer := &results[i], &answers[i]
		switch {
		case result.Err != nil:
			if refusals == nil {
				refusals = &keyErrors{all: make([]error, len(answers))}
			}
			refusals.last, refusals.all[i] = result.Err, result.Err
			answer.Status, err = history.StatusRefused, refusals
		case result.Degraded:
			answer.Status = history.StatusDegraded
		default:
			answer.Status = history.StatusFresh
		}
		if result.Err == nil {
			measuredAt, s.neededSecondRound = result.MeasuredAt, result.NeededSecondRound
		}
		answer.Found, answer.Value, answer.Version, answer.AsOf, answer.Age = result.Found, result.Value, result.Version, result.AsOf, result.Age
	}
	return measuredAt, err
}

func (s *clientSession) Commit(ctx context.Context, write *history.Write) (err error) {
	operations := make([]freshpath.Operation, 0, len(write.Conditions)+len(write.Mutations))
	for _, condition := range write.Conditions {
		operations = append(operations, freshpath.IfVersion(condition.Key, condition.Version))
	}
	for _, mutation := range write.Mutations {
		if mutation.IsDelete {
			operations = append(operations, freshpath.Delete(mutation.Key))
		} else {
			operations = append(operations, freshpath.Set(mutation.Key, mutation.Value))
		}
	}
	write.Index, err = s.session.Commit(ctx, operations...)
	switch {
	case err == nil:
		write.Outcome = history.OutcomeCommitted
	case errors.Is(err, freshpath.ErrUnknownOutcome):
		write.Outcome = history.OutcomeUnknown
	case errors.Is(err, freshpath.ErrConflict):
		write.Outcome = history.OutcomeConflict
	default:
		write.Outcome = history.OutcomeRejected
	}
	return err
}

// RaiseFloor serves a Store that commits by other means, such as SQL.
func (s *clientSession) RaiseFloor(path string, index uint64) error {
	return s.session.RaiseFloor(path, index)
}

func (s *clientSession) MoveTo(regionIndex int) error {
	session, err := s.store.selectClient(regionIndex).ResumeSession(s.session.EncodeToken())
	if err == nil {
		s.session = session
	}
	return err
}
