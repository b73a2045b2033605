package embedded

import (
	"encoding/json"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus"
	"github.com/betterfield/freshpath/internal/write"
)

const (
	// epochKey holds the epoch, unless that is zero. Its version is the commit index at which the epoch starts.
	epochKey = "\x00epoch"
	// epochGapsKey holds the JSON of config.Restore.EpochGaps. An earlier release neither writes nor reads it.
	epochGapsKey = "\x00epoch_gaps"
	// fallbackEpochGap is the jump of a commit index that is ahead of the clock, as after a restore with --first-index.
	fallbackEpochGap = 1 << 36
)

// epochMachine is the consensus.StateMachine. An epoch follows a recovery that has accepted a loss. It starts
// above every commit index of the lost history, and the change log does not lead into it, so every
// subscriber resets.
type epochMachine struct {
	stateMachine
	// epochStart is the commit index below which the change log counts as truncated.
	epochStart atomic.Uint64
}

// ReadEpoch implements consensus.StateMachine.
func (m *epochMachine) ReadEpoch() (uint64, error) {
	value, version, err := m.store.Get([]byte(epochKey))
	if err != nil || version == 0 {
		return 0, err
	}
	m.epochStart.Store(uint64(version))
	decoder := codec.NewDecoder(value)
	return decoder.ReadUint(), decoder.Finish()
}

// StartEpoch implements consensus.StateMachine. It raises the commit index to microseconds since 1970.
func (m *epochMachine) StartEpoch(epoch uint64, keptIndex freshness.CommitIndex) error {
	position, start := m.store.GetPosition(), freshness.CommitIndex(epoch*uint64(time.Second/time.Microsecond))
	if start <= position {
		start = position + fallbackEpochGap
	}
	gaps, err := m.readEpochGaps()
	if err != nil {
		return err
	}
	encodedGaps, err := json.Marshal(append(gaps, config.IndexGap{After: min(position, keptIndex), Before: start}))
	if err != nil {
		return err
	}
	m.epochStart.Store(uint64(start))
	m.lineage.epochStart = start
	m.lineage.publishLineage(m.store)
	changes := change.Batch{}.AppendSet(start, []byte(epochKey), codec.AppendUint(nil, epoch)).AppendSet(start, []byte(epochGapsKey), encodedGaps)
	return m.store.ApplySegment(change.Segment{From: position, Through: start, Changes: changes})
}

// readEpochGaps ends with an empty gap if an earlier release has started the last epoch.
func (m *epochMachine) readEpochGaps() (gaps config.IndexGaps, err error) {
	// The gaps are read last, so they include this epoch unless an earlier release has started it.
	_, start, err := m.store.Get([]byte(epochKey))
	if err != nil || start == 0 {
		return nil, err
	}
	encodedGaps, version, err := m.store.Get([]byte(epochGapsKey))
	if err == nil && version != 0 {
		err = json.Unmarshal(encodedGaps, &gaps)
	}
	if gaps.GetLimit() < start {
		gaps = append(gaps, config.IndexGap{After: start - 1, Before: start})
	}
	return gaps, err
}

// ReadEpochGaps returns the value for config.Restore.EpochGaps.
func (d *Database) ReadEpochGaps() (config.IndexGaps, error) { return d.machine.readEpochGaps() }

// BoundCommitIndex implements consensus.StateMachine.
func (m *epochMachine) BoundCommitIndex(entries []consensus.Entry) freshness.CommitIndex {
	bound := m.store.GetPosition()
	for _, logEntry := range entries {
		start := bound
		decoded, err := decodeEntry(logEntry.Data)
		for encodedBatch := range write.SplitList(decoded.batches) {
			var batch write.Batch
			if batch.Decode(encodedBatch) != nil {
				return freshness.MaxCommitIndex
			}
			for encodedRequest := range write.SplitList(batch.Requests) {
				if request := (&commit.Request{}); request.Decode(encodedRequest) == nil {
					bound = max(bound+1, getFirstIndex(request))
				}
			}
		}
		if err != nil {
			return freshness.MaxCommitIndex
		}
		bound = max(bound, start+1)
	}
	return bound
}

// ReadChanges implements stream.Feed. A position from before the epoch may be one of the lost history.
func (d *Database) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	isTruncated := false
	err := d.Store.ReadChanges(after, func(segment change.Segment) bool {
		isTruncated = uint64(after) < d.machine.epochStart.Load()
		return !isTruncated && visit(segment)
	})
	if isTruncated {
		return fmt.Errorf("%w: index=%d precedes the source's epoch", change.ErrTruncated, after)
	}
	return err
}
