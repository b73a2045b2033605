package embedded

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus"
)

// origin is the term and the proposerID of an entry. Zero makes it one of the log's own.
type origin struct{ term, proposerID uint64 }

func (m *testMachine) applyOrigins(origins ...origin) freshness.Lineage {
	var entries []consensus.Entry
	for i, next := range origins {
		entries = append(entries, consensus.Entry{Index: m.GetAppliedIndex() + uint64(i) + 1, Term: next.term})
		if next.proposerID != 0 {
			entries[i].Data = (&entry{proposerID: next.proposerID}).appendTo(nil)
		}
	}
	require.NoError(m.t, m.Apply(entries))
	return m.store.GetTracker().GetLineage()
}

func computeLineage(t *testing.T, origins ...origin) freshness.Lineage {
	machine := openMachine(t, vfs.NewMem())
	defer machine.closeStore()
	return machine.applyOrigins(origins...)
}

func TestLineageTellsHistoriesApart(t *testing.T) {
	histories := [][]origin{
		{{2, 7}, {2, 7}, {2, 7}},
		{{2, 7}, {3, 0}, {3, 0}},
		{{2, 7}, {3, 0}, {3, 8}},
		{{2, 7}, {3, 0}, {3, 9}},
		{{2, 7}, {3, 0}, {4, 0}},
		{{2, 7}, {2, 7}, {4, 0}},
		{{2, 0}, {2, 0}, {4, 0}},
	}
	ids := map[uint64]bool{}
	for _, origins := range histories {
		ids[computeLineage(t, origins...).GetLast().ID] = true
	}
	require.Len(t, ids, len(histories))
}

func TestLineageDependsOnlyOnTheLog(t *testing.T) {
	var origins []origin
	for term := range uint64(maxLineageLength) {
		origins = append(origins, origin{term, 0}, origin{term, term % 3}, origin{term, 0})
	}
	expected := computeLineage(t, origins...)
	require.Len(t, expected, maxLineageLength)
	machine := openMachine(t, vfs.NewMem())
	machine.applyOrigins(origins[:2]...)
	machine = machine.restart()
	machine.applyOrigins(origins[2:101]...)
	machine = machine.restart()
	machine.applyOrigins(origins[101:200]...)
	machine = machine.moveBySnapshot()
	defer machine.closeStore()
	require.Equal(t, expected, machine.applyOrigins(origins[200:]...))
}

// The lineage resets a new subscription, and the truncation ends an open one.
func TestChangeLogAndLineageStartAtEpoch(t *testing.T) {
	machine := openMachine(t, vfs.NewMem())
	defer machine.closeStore()
	machine.applyOrigins(origin{2, 7}, origin{2, 7})
	database := &Database{Store: machine.store}
	database.machine.store, database.machine.onApplied = machine.store, machine.onApplied
	require.NoError(t, errors.Join(database.machine.load(), database.machine.StartEpoch(1000, 1)))
	start, visitAll := database.GetPosition(), func(change.Segment) bool { return true }
	require.ErrorIs(t, database.ReadChanges(2, visitAll), change.ErrTruncated)
	require.NoError(t, database.ReadChanges(start, visitAll))
	require.Equal(t, start, database.GetTracker().GetLineage().GetStart())
	gaps, err := database.ReadEpochGaps()
	require.NoError(t, err)
	require.Equal(t, config.IndexGaps{{After: 1, Before: start}}, gaps)
}
