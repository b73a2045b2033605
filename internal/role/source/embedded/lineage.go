package embedded

import (
	"cmp"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	// lineageKey holds the term, the proposerID and the points of a lineageTable, unless proposerID is zero.
	lineageKey = "\x00lineage"
	// maxLineageLength covers 256 terms. A subscriber that is further behind resets.
	maxLineageLength = 512
)

// lineageTable derives the freshness.Lineage from the log. The ID changes with the term and with entry.proposerID.
// The term is not enough, because a start on an old disk repeats terms. Nor is the proposer, because the log's
// own entries take commit indexes too. Entries before the first one with a proposerID change nothing.
type lineageTable struct {
	term, proposerID uint64
	// points does not depend on epochStart.
	points     freshness.Lineage
	epochStart freshness.CommitIndex
	isChanged  bool
	// published is points, for other goroutines.
	published atomic.Pointer[freshness.Lineage]
}

func (t *lineageTable) load(store *storage.Store) error {
	_, epochStart, epochErr := store.Get([]byte(epochKey))
	value, version, err := store.Get([]byte(lineageKey))
	if err = errors.Join(epochErr, err); err != nil {
		return err
	}
	t.term, t.proposerID, t.points, t.epochStart = 0, 0, freshness.Lineage{{ID: freshness.InitialLineageID}}, epochStart
	if version != 0 {
		decoder := codec.NewDecoder(value)
		t.term, t.proposerID = decoder.ReadUint(), decoder.ReadUint()
		if t.points, err = freshness.DecodeLineage(decoder.ReadRemaining()); err != nil || len(t.points) == 0 {
			return errors.New("the source's lineage is malformed")
		}
	}
	t.publishLineage(store)
	return nil
}

// recordEntry takes an entry whose first commit index is index. proposerID is zero if it has none.
func (t *lineageTable) recordEntry(index freshness.CommitIndex, term, proposerID uint64) {
	if proposerID = cmp.Or(proposerID, t.proposerID); proposerID == 0 || term == t.term && proposerID == t.proposerID {
		return
	}
	point := freshness.LineagePoint{Index: index, ID: xxh3.HashSeed(codec.AppendUint(codec.AppendUint(nil, index), proposerID), t.points.GetLast().ID)}
	t.points = append(slices.Clip(t.points[max(0, len(t.points)+1-maxLineageLength):]), point)
	t.term, t.proposerID, t.isChanged = term, proposerID, true
}

// publishLineage precedes the changes that the new points cover.
func (t *lineageTable) publishLineage(store *storage.Store) {
	lineage := t.points
	t.published.Store(new(lineage))
	if t.epochStart > lineage.GetStart() {
		lineage = slices.DeleteFunc(slices.Clone(lineage), func(point freshness.LineagePoint) bool { return point.Index <= t.epochStart })
		lineage = slices.Insert(lineage, 0, freshness.LineagePoint{Index: t.epochStart, ID: freshness.InitialLineageID})
	}
	store.GetTracker().SetLineage(lineage)
}

// saveChanges adds the row to the segment that is about to be applied to store, and publishes the lineage.
func (t *lineageTable) saveChanges(store *storage.Store, segment *change.Segment) {
	if t.isChanged {
		value := t.points.AppendTo(codec.AppendUint(codec.AppendUint(nil, t.term), t.proposerID))
		segment.Changes, t.isChanged = segment.Changes.AppendSet(segment.Through, []byte(lineageKey), value), false
		t.publishLineage(store)
	}
}

// Contradicts implements consensus.StateMachine.
func (m *stateMachine) Contradicts(point freshness.LineagePoint) bool {
	tracker := m.store.GetTracker()
	position := tracker.Load().Position
	return tracker.GetLineage().Contradicts(position, point)
}

// GetLineage implements consensus.StateMachine.
func (m *stateMachine) GetLineage() (freshness.Lineage, freshness.CommitIndex) {
	position := m.store.GetTracker().Load().Position
	return *m.lineage.published.Load(), position
}

// OpenSnapshot implements stream.Feed. The rows of a restore are readable before their lineage is loaded.
func (d *Database) OpenSnapshot(filter change.Filter) (change.Snapshot, error) {
	snapshot, err := d.Store.OpenSnapshot(filter)
	if err == nil && d.machine.isRestoring.Load() {
		return nil, errors.Join(errors.New("the member is restoring a snapshot"), snapshot.Close())
	}
	return snapshot, err
}
