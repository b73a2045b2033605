package settings

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/write"
)

const (
	// Key is that of the row. No table name starts with "_", so a client can neither read nor write it.
	Key           = "_system:settings"
	pollInterval  = 100 * time.Millisecond
	commitTimeout = 3 * time.Second
)

// errRetryable marks a Change that was not refused, and that this or another member may yet accept.
var errRetryable = errors.New("the source cannot commit now")

// errConcurrentChange is the errRetryable of a Change whose sender connected before another operator's was stored.
var errConcurrentChange = fmt.Errorf("%w: another change was stored since the sender connected", errRetryable)

// Database is the part of source.Database that stores the row.
type Database interface {
	serving.Dataset
	write.Database
	GetWaitingFor() string
	// GetDetails lists the voting members under "voters", if the Database has any.
	GetDetails() map[string]any
}

// Authority connects the Store of a source member to the row.
type Authority struct {
	// IsRestoreUnfinished reports whether the Database has only a part of a backup. It must be set before Run.
	IsRestoreUnfinished func() bool

	store    *Store
	database Database
	// isAheadOfRow says that the Store has a part or a revocation that the row lacks.
	isAheadOfRow atomic.Bool

	// lock orders the reads and writes of the row, and guards the fields below. It is a channel because its
	// holder waits for a commit.
	lock       chan struct{}
	rowVersion freshness.CommitIndex
	// operatorVersion is the latest rowVersion that may be from an operator's Change.
	operatorVersion freshness.CommitIndex
	// stored are the Versions of the row at rowVersion.
	stored Versions
}

// NewAuthority returns an Authority that is idle until Run.
func NewAuthority(store *Store, database Database) *Authority {
	return &Authority{store: store, database: database, lock: make(chan struct{}, 1)}
}

// Run adopts each new version of the row until ctx ends. On the leader it also writes the member's
// Document while that is newer: in a new cluster, after a forced topology, and after a lost row.
func (a *Authority) Run(ctx context.Context) {
	for watch.WaitForTick(ctx, a.store.env.Self.Name, pollInterval) {
		// A failure is retried at the next poll, and a follower's always is errRetryable.
		_ = a.applyChange(ctx, &Change{}, 0)
	}
}

// readRowVersion returns zero if the row cannot be read.
func (a *Authority) readRowVersion() (rowVersion freshness.CommitIndex) {
	if a.database.GetWaitingFor() == "" {
		_, _ = a.database.ReadRows([][]byte{[]byte(Key)}, func(_ int, _ []byte, version freshness.CommitIndex) { rowVersion = version })
	}
	return rowVersion
}

// applyChange returns nil once the Store and the row hold the result. Applying a Change again has no effect.
// dialedVersion is the readRowVersion from when its sender connected.
func (a *Authority) applyChange(ctx context.Context, change *Change, dialedVersion freshness.CommitIndex) (err error) {
	a.lock <- struct{}{}
	defer func() { <-a.lock }()
	if ctx.Err() != nil || a.database.GetWaitingFor() != "" {
		return errRetryable
	}
	// A watermark is confirmed after the member's start, so the row then has every change from before it.
	moment := a.database.GetTracker().Load().Newest.Moment
	if err := a.readRow(); err != nil {
		return err
	}
	if moment != freshness.UnknownMoment {
		a.store.recordRowComparison(moment)
	}
	pendingHashes := a.store.GetDocument().listUnrevoked(a.store.getPendingRevocations())
	a.isAheadOfRow.Store(len(pendingHashes) > 0 || !a.stored.Covers(a.store.GetDocument().GetVersions()))
	if leadership, _ := a.database.WatchLeadership(); !leadership.IsLeader {
		return errRetryable
	}
	// The sender may have given up and been followed by another. One that still waits dials again. A late
	// new credential is harmless, because nobody has received its token.
	if change.isFromOperator() && change.AddCredential == nil && dialedVersion < a.operatorVersion {
		return errConcurrentChange
	}
	if change.isFromOperator() && !change.IsDryRun {
		defer func() { err = a.confirmRefusal(ctx, err) }()
	}
	current := a.store.GetDocument()
	if err := change.checkConfigVersion(current); err != nil {
		return err
	}
	if current.IsProvisional() {
		var err error
		if current, err = a.newFirstDocument(a.recordColumns(current)); err != nil {
			return fmt.Errorf("%w: %w", errRetryable, err)
		}
	}
	voters, _ := a.database.GetDetails()["voters"].([]string)
	next, err := change.applyTo(a.recordColumns(a.reopenRestore(current)), voters)
	guard := a.store.env.Guard
	if err == nil && !change.isEmpty() {
		// The row has been read, so this sees every revocation.
		caller := guard.GetPrincipal(ctx)
		if err = caller.CheckAdmin(); err == nil {
			next, err = change.applyCredentials(next, guard, caller)
		}
	}
	if err == nil {
		next, err = a.raiseClusterVersion(ctx, change, next)
	}
	if err != nil {
		return err
	}
	if next, err = a.recordEpochGaps(next.revokeTokens(pendingHashes, guard)); err != nil {
		return err
	}
	if change.isEmpty() && a.stored.Covers(next.GetVersions()) && slices.Equal(next.Restore.EpochGaps, current.Restore.EpochGaps) {
		return nil
	}
	if err := checkStandalone(a.database, current.Topology, next.Topology); err != nil {
		return err
	}
	if err := checkVoterRemoval(a.database, current.Topology, next.Topology, voters); err != nil {
		return err
	}
	if err := a.checkDatabase(current, next, change); err != nil {
		return err
	} else if change.IsDryRun {
		change.plan, err = a.planChange(current, next)
		return err
	}
	next = markMovedTables(current, change.issueVersions(current, change.markStoppedNodes(current, recordRemovals(current, next, guard)), a.database.GetPosition(), guard))
	next = a.store.recordEarlierLimit(current, next)
	// A Change without effect is written too, because only a commit proves that this member still leads.
	if err := a.writeRow(ctx, current, next); err != nil {
		return err
	}
	operatorVersion := a.operatorVersion
	if err = a.readRow(); err == nil && !change.isFromOperator() && a.stored == next.GetVersions() {
		a.operatorVersion = operatorVersion // Many joining nodes must not starve an operator.
	}
	return err
}

// reopenRestore returns current, or a successor that hides the rows again if the source has lost the end of its restore.
// It must follow readRow: a member that has yet to apply that end then fails the condition of writeRow.
func (a *Authority) reopenRestore(current *Document) *Document {
	if current.Restore.Floor == 0 || !a.IsRestoreUnfinished() {
		return current
	}
	reopened := *current
	reopened.ConfigVersion, reopened.Restore = max(current.ConfigVersion+1, uint64(a.database.GetPosition())), config.Restore{IsRunning: true}
	return &reopened
}

// epochDatabase is a Database that can accept the loss of commits.
type epochDatabase interface {
	ReadEpochGaps() (config.IndexGaps, error)
}

// recordEpochGaps returns document with the gaps of the Database. Its Versions stay, because a higher ConfigVersion would
// replace a lost configuration that another node has yet to bring back. The other nodes notice the new digest.
func (a *Authority) recordEpochGaps(document *Document) (*Document, error) {
	database, hasEpochs := a.database.(epochDatabase)
	if !hasEpochs || document.GetClusterVersion() < version.Bindings {
		return document, nil
	}
	gaps, err := database.ReadEpochGaps()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", errRetryable, err)
	} else if slices.Equal(gaps, document.Restore.EpochGaps) {
		return document, nil
	}
	recorded := *document
	recorded.Restore.EpochGaps = gaps
	return &recorded, nil
}

func (a *Authority) readRow() error {
	var compressed []byte
	var rowVersion freshness.CommitIndex
	if _, err := a.database.ReadRows([][]byte{[]byte(Key)}, func(_ int, value []byte, version freshness.CommitIndex) {
		if rowVersion = version; version != a.rowVersion {
			compressed = slices.Clone(value)
		}
	}); err != nil {
		return fmt.Errorf("%w: %w", errRetryable, err)
	}
	switch rowVersion {
	case a.rowVersion:
		return nil
	case 0:
		a.rowVersion, a.operatorVersion, a.stored = 0, 0, Versions{}
		return nil
	}
	document, err := decompressDocument(bytes.NewReader(compressed))
	if err != nil {
		a.store.failure.Store(err.Error())
		return err
	}
	if err := a.store.adopt(newRevision(document), true); err != nil {
		// This member cannot parse the row. That refuses no Change, which may even be in the row already.
		return fmt.Errorf("%w: %w", errRetryable, err)
	}
	a.rowVersion, a.operatorVersion, a.stored = rowVersion, rowVersion, document.GetVersions()
	return nil
}

func (a *Authority) writeRow(ctx context.Context, previous, document *Document) error {
	if err := document.checkSize(previous); err != nil {
		return err
	}
	value := document.compress()
	if len(value) > keyspace.MaxValueBytes {
		return fmt.Errorf("the compressed settings have %d bytes, more than the limit of %d", len(value), keyspace.MaxValueBytes)
	}
	return a.commitRow(ctx, value)
}

// confirmRefusal returns result unless that is a refusal, and an earlier attempt of the Change may yet be stored. Such an
// attempt can have passed a check that fails now. Writing the row again fails its condition, or fails behind it.
func (a *Authority) confirmRefusal(ctx context.Context, result error) error {
	if result == nil || errors.Is(result, errRetryable) || a.rowVersion == 0 {
		return result
	}
	var value []byte
	_, err := a.database.ReadRows([][]byte{[]byte(Key)}, func(_ int, stored []byte, _ freshness.CommitIndex) { value = slices.Clone(stored) })
	if err != nil || value == nil || a.commitRow(ctx, value) != nil {
		return errRetryable
	}
	return result
}

func (a *Authority) commitRow(ctx context.Context, value []byte) error {
	return CommitSystemRows(ctx, a.database, &commit.Request{
		Conditions: []commit.Condition{{Key: []byte(Key), Version: a.rowVersion}},
		Writes:     []commit.Write{{Key: []byte(Key), Value: value}},
	})
}

// CommitSystemRows commits request on the leader, without the checks of a client's keys. It returns nil
// once database has applied it.
func CommitSystemRows(ctx context.Context, database Database, request *commit.Request) error {
	batch := write.Batch{
		Session: rand.Uint64(), Number: 1, FirstPending: 1, KnownIndex: database.GetPosition(),
		Requests: codec.AppendBytes(nil, request.AppendTo(nil)),
	}
	results := make(chan commit.Result, 1)
	database.CommitBatch(batch.AppendTo(nil), func(reply write.Reply) {
		var result commit.Result
		for encoded := range write.SplitList(reply.Results) {
			if result.Decode(encoded) != nil {
				result = commit.Result{}
			}
		}
		results <- result
	})
	ctx, cancel := context.WithTimeout(ctx, commitTimeout)
	defer cancel()
	select {
	case result := <-results:
		switch result.Outcome {
		case commit.OutcomeCommitted:
			if !database.GetTracker().WaitForPosition(ctx, result.Index) {
				return errRetryable
			}
			return nil
		case commit.OutcomeInvalid:
			return fmt.Errorf("the source rejects a system row: %s", result.Reason)
		}
	case <-ctx.Done():
	}
	return errRetryable
}
