package stream

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// maxPartBufferBytes stops the reading of a part that is ahead of the others, or of the subscriber.
const maxPartBufferBytes = 1 << 20

// mergedLog joins the changes of several parts into whole transactions.
type mergedLog struct {
	tracker *freshness.Tracker
	// arrivals is stored after each frame or failure of a part.
	arrivals *watch.Value[struct{}]

	mutex sync.Mutex
	// position is the end of the last result of takeSegment.
	position freshness.CommitIndex
	parts    []*partLog
}

// partLog holds what one part has delivered after mergedLog.position, under mergedLog.mutex.
type partLog struct {
	stream  *partStream
	changes change.Batch
	lineage freshness.Lineage
	// through is the end of changes, and holderPosition the highest index that the holder is known to have.
	through, holderPosition freshness.CommitIndex
	err                     error
	// taken is signaled when changes has shrunk.
	taken chan struct{}
}

// openLog returns after the first frame of each part, which tells how far its holder is.
func (f *mergedFeed) openLog(position freshness.CommitIndex) (*mergedLog, error) {
	l := &mergedLog{tracker: f.GetTracker(), arrivals: watch.NewValue(struct{}{}), position: position}
	var group errgroup.Group
	for _, selected := range f.parts {
		part := &partLog{through: position, taken: make(chan struct{}, 1)}
		l.parts = append(l.parts, part)
		group.Go(func() (err error) {
			request := f.request.narrowTo(selected.slots)
			request.From = position
			if part.stream, err = f.openPart(f.ctx, selected, request); err == nil {
				_, err = l.receiveSegment(part)
			}
			if err == nil {
				go l.receiveSegments(part)
			}
			return err
		})
	}
	return l, group.Wait()
}

func (l *mergedLog) receiveSegments(part *partLog) {
	for {
		isFull, err := l.receiveSegment(part)
		if err != nil {
			return
		}
		for isFull {
			select {
			case <-part.taken:
			case <-part.stream.conn.Closed():
				// The next read reports the cause.
				isFull = false
				continue
			}
			l.mutex.Lock()
			isFull = len(part.changes) >= maxPartBufferBytes
			l.mutex.Unlock()
		}
	}
}

func (l *mergedLog) receiveSegment(part *partLog) (isFull bool, _ error) {
	frame, err := part.stream.readSegment(part.through)
	defer l.arrivals.Store(struct{}{})
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if part.err = err; err != nil {
		return false, err
	}
	part.changes, part.through = append(part.changes, frame.segment.Changes...), frame.segment.Through
	part.lineage, part.holderPosition = part.stream.lineage, max(part.holderPosition, part.through, frame.watermarkIndex)
	return len(part.changes) >= maxPartBufferBytes, nil
}

// readSegment returns the next update, with the changes of its kindPart frames. It must start at position.
func (p *partStream) readSegment(position freshness.CommitIndex) (update, error) {
	var pieces [][]byte
	for len(pieces) <= maxSegmentBytes/targetFrameBytes {
		kind, frame, err := p.readUpdate(kindUpdate, kindPart)
		if err != nil {
			return update{}, err
		} else if frame.segment.From != position {
			return update{}, p.describeFailure(fmt.Errorf("segment from=%d, expected %d", frame.segment.From, position))
		}
		if pieces = append(pieces, frame.segment.Changes); kind == kindUpdate {
			frame.segment.Changes = bytes.Join(pieces, nil)
			return frame, p.describeFailure(frame.segment.Validate())
		}
	}
	return update{}, p.describeFailure(codec.ErrMalformed)
}

// limitProgress lowers the position of local to what has arrived. It lowers the watermark to that of the holder which
// is furthest behind, so that the subscriber measures that holder's lag.
func (l *mergedLog) limitProgress(
	local *freshness.Progress, changed <-chan struct{},
) (*freshness.Progress, <-chan struct{}, error) {
	_, arrived := l.arrivals.Watch()
	limited := *local
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for _, part := range l.parts {
		// The subscriber must reach a gap in a part's log, because only a subscription that starts there gets a reset.
		if part.err != nil && part.through <= l.position {
			return nil, nil, part.err
		}
		if part.through < limited.Position {
			limited.Position, changed = part.through, arrived
		}
		if part.holderPosition < limited.Newest.Index {
			limited.Newest = l.tracker.FindWatermark(part.holderPosition)
		}
	}
	return &limited, changed, nil
}

// transactionPiece is what one part has of a transaction.
type transactionPiece struct {
	index   freshness.CommitIndex
	changes change.Batch
}

// takeSegment removes the transactions that the local store and every part have reached.
func (l *mergedLog) takeSegment(after freshness.CommitIndex) (change.Segment, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if after != l.position {
		return change.Segment{}, fmt.Errorf("merged log read after index=%d, expected %d", after, l.position)
	}
	merged := change.Segment{From: after, Through: max(after, l.tracker.Load().Position)}
	for _, part := range l.parts {
		merged.Through = min(merged.Through, part.through)
	}
	var pieces []transactionPiece
	for i, part := range l.parts {
		if err := part.stream.checkLineage(part.lineage, merged.Through); err != nil {
			return change.Segment{}, err
		}
		// Every part has the status rows. They precede the rows of their transaction, so the first part supplies them.
		pieces = part.takePieces(pieces, merged.Through, i == 0)
	}
	slices.SortStableFunc(pieces, func(a, b transactionPiece) int { return cmp.Compare(a.index, b.index) })
	for _, piece := range pieces {
		merged.Changes = append(merged.Changes, piece.changes...)
	}
	l.position = merged.Through
	return merged, nil
}

func (p *partLog) takePieces(
	pieces []transactionPiece, through freshness.CommitIndex, includesStatuses bool,
) []transactionPiece {
	defer watch.SendSignal(p.taken)
	for len(p.changes) > 0 {
		first, remaining := p.changes.CutFirst()
		if first.Index > through {
			break
		}
		if _, isStatus := keyspace.CutTableStatusKey(first.Key); includesStatuses || !isStatus {
			pieces = append(pieces, transactionPiece{index: first.Index, changes: p.changes[:len(p.changes)-len(remaining)]})
		}
		p.changes = remaining
	}
	return pieces
}
