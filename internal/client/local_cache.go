package client

import (
	"slices"
	"strings"

	"github.com/maypok86/otter/v2"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// localEntryOverheadBytes is the memory of a localEntry and of its node in the cache.
const localEntryOverheadBytes = 256

// LocalCache keeps fresh answers in the process. An entry keeps the stamp of its read and is never
// renewed, so it serves only while that age is within the budget and that as-of meets the session's floor.
type LocalCache struct {
	entries *otter.Cache[string, *localEntry]
}

type localEntry struct {
	answer lookup.Answer
	// table is the key's table when the answer was read.
	table *discovery.Table
}

// matchesTable reports whether table still has the entry's definition, and needs the same access.
func (e *localEntry) matchesTable(table *discovery.Table) bool {
	return e.table == table ||
		e.table.Definition == table.Definition && e.table.Path == table.Path && slices.Equal(e.table.ExposedPaths, table.ExposedPaths)
}

// NewLocalCache returns an empty cache that holds at most maxBytes.
func NewLocalCache(maxBytes int64) *LocalCache {
	return &LocalCache{entries: otter.Must(&otter.Options[string, *localEntry]{
		MaximumWeight: uint64(maxBytes),
		Weigher: func(key string, entry *localEntry) uint32 {
			return uint32(localEntryOverheadBytes + len(key) + len(entry.answer.Value))
		},
	})}
}

// AnswerItem answers item, with a value of its own, if the key has an entry that the read may use.
func (c *LocalCache) AnswerItem(
	item *lookup.Item, key string, table *discovery.Table, batch *lookup.Batch, now clock.Time,
) bool {
	entry, isFound := c.entries.GetIfPresent(key)
	if !isFound || entry.answer.AsOf < item.Floor || !table.AllowsLocalAnswer(item.Floor, entry.answer.AsOf) || !entry.matchesTable(table) {
		return false
	}
	// An entry from before a restore or an epoch can hold a lost row, and would give the session a lost floor.
	if entry.answer.AsOf < table.MinLocalFloor {
		return false
	}
	// Only a cache knows which of the written tables the view reads.
	if table.Definition != "" && slices.ContainsFunc(batch.WriteFloors, func(floor lookup.WriteFloor) bool { return entry.answer.AsOf < floor.Index }) {
		return false
	}
	answer := entry.answer
	answer.Limits = answer.Limits.TightenBudget(table.Budget).TightenBudget(batch.Budget)
	if status, _ := answer.Classify(now, batch.Reserve); status != freshness.StatusFresh {
		return false
	}
	answer.Value = slices.Clone(answer.Value)
	item.Answer = answer
	return true
}

// StoreAnswer keeps a copy of answer if it is fresh.
func (c *LocalCache) StoreAnswer(key string, table *discovery.Table, answer lookup.Answer, now clock.Time) {
	if status, _ := answer.Classify(now, RequestedReserve); status == freshness.StatusFresh {
		answer.Value = slices.Clone(answer.Value)
		c.entries.Set(strings.Clone(key), &localEntry{answer: answer, table: table})
	}
}

// RemoveEntry removes the entry of key, if there is one.
func (c *LocalCache) RemoveEntry(key string) { c.entries.Invalidate(key) }
