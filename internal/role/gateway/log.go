package gateway

import (
	"errors"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// maxLogBytes holds over a minute of 30,000 changes per second. Replicas serve older changes from their disks.
const maxLogBytes = 256 << 20

var errNoRows = errors.New("a gateway holds no rows")

// recentLog is a stream.Sink and a stream.Feed that keeps the newest changes in memory.
type recentLog struct {
	*change.Tail
	tracker *freshness.Tracker
}

func (l *recentLog) GetTracker() *freshness.Tracker { return l.tracker }

func (*recentLog) OpenSnapshot(change.Filter) (change.Snapshot, error) { return nil, errNoRows }

func (l *recentLog) ApplySegment(segment change.Segment) error {
	l.Append(segment)
	return nil
}

func (l *recentLog) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	return logReset{tail: l.Tail, index: index}, nil
}

// logReset is a change.Restore that restarts the log at index.
type logReset struct {
	tail  *change.Tail
	index freshness.CommitIndex
}

func (logReset) AddRows(change.Batch) error { return errNoRows }

func (r logReset) Commit() error {
	r.tail.Reset(r.index)
	return nil
}

func (logReset) Abort() {}
