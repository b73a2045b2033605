package replica

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// lineageKey holds the encoded freshness.Lineage of the rows.
const lineageKey = "\x00lineage"

// lineageSink is a stream.Sink that stores the lineage of the store's Tracker atomically with the rows.
type lineageSink struct {
	store *storage.Store
	// saved is the last point of the stored lineage, or nil if a reset may have replaced that.
	saved *freshness.LineagePoint
}

// newLineageSink gives the stored lineage to the store's Tracker.
func newLineageSink(store *storage.Store) (*lineageSink, error) {
	encoded, _, err := store.Get([]byte(lineageKey))
	if err != nil {
		return nil, err
	}
	lineage, err := freshness.DecodeLineage(encoded)
	if err != nil {
		return nil, fmt.Errorf("%w: lineage: %w", storage.ErrCorrupt, err)
	}
	store.GetTracker().SetLineage(lineage)
	return &lineageSink{store: store, saved: new(lineage.GetLast())}, nil
}

func (s *lineageSink) ApplySegment(segment change.Segment) error {
	if lineage := s.store.GetTracker().GetLineage(); s.saved == nil || *s.saved != lineage.GetLast() {
		segment.Changes = slices.Clip(segment.Changes).AppendSet(segment.Through, []byte(lineageKey), lineage.AppendTo(nil))
		s.saved = new(lineage.GetLast())
	}
	return s.store.ApplySegment(segment)
}

func (s *lineageSink) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	restore, err := s.store.BeginReset(index)
	lineage := s.store.GetTracker().GetLineage()
	if err != nil {
		return nil, err
	}
	s.saved = nil
	// A private key precedes every row of a snapshot.
	if err := restore.AddRows(change.Batch{}.AppendSet(index, []byte(lineageKey), lineage.AppendTo(nil))); err != nil {
		restore.Abort()
		return nil, err
	}
	return restore, nil
}
