package viewtest

import (
	"maps"
	"sort"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// History holds the expected view rows at every index. It is safe for concurrent use.
type History struct {
	mutex   sync.Mutex
	state   State
	entries []historyEntry
	keys    map[string]bool
}

type historyEntry struct {
	index freshness.CommitIndex
	// getRows evaluates the views on first use.
	getRows func() map[string]string
}

// NewHistory returns the History of empty tables.
func NewHistory() *History {
	h := &History{state: State{}, keys: map[string]bool{}}
	h.AddTransaction(0, nil)
	return h
}

// AddTransaction records changes, which were committed at index.
func (h *History) AddTransaction(index freshness.CommitIndex, changes change.Batch) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.state.ApplyChanges(changes)
	state := maps.Clone(h.state)
	h.entries = append(h.entries, historyEntry{index: index, getRows: sync.OnceValue(func() map[string]string {
		rows := Evaluate(state)
		for key := range rows {
			h.keys[key] = true
		}
		return rows
	})})
}

// GetState returns a copy of the base tables.
func (h *History) GetState() State {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return maps.Clone(h.state)
}

// GetKeys returns the view keys of the newest index and of every index that has been checked.
func (h *History) GetKeys() map[string]bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.entries[len(h.entries)-1].getRows()
	return maps.Clone(h.keys)
}

func (h *History) findEntry(index freshness.CommitIndex) int {
	return sort.Search(len(h.entries), func(i int) bool { return h.entries[i].index > index }) - 1
}

// GetRows returns the rows of all views at index. They must not be modified.
func (h *History) GetRows(index freshness.CommitIndex) map[string]string {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.entries[h.findEntry(index)].getRows()
}

// CheckRow requires that key held value at every index from version through asOf, or that it was
// absent at asOf if version is zero.
func (h *History) CheckRow(t testing.TB, key string, value []byte, version, asOf freshness.CommitIndex) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	from := version
	if version == 0 {
		from = asOf
	}
	if from > asOf {
		require.Fail(t, "version is above as_of", "key=%q version=%d as_of=%d", key, version, asOf)
	}
	for _, entry := range h.entries[h.findEntry(from) : h.findEntry(asOf)+1] {
		if expected, isFound := entry.getRows()[key]; expected != NormalizeRow(value) || isFound != (version != 0) {
			require.Fail(t, "wrong row", "key=%q version=%d as_of=%d: actual=%s, but at index=%d expected=%s", key, version, asOf, value, entry.index, expected)
		}
	}
}
