package serving

import (
	"cmp"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// tableStatus is the status row of one base table, read at the same index as the keys that depend on it.
type tableStatus struct {
	table string
	// isRead is false if a CachedDataset has skipped the row.
	isRead, isFound bool
	// cause is empty unless the row forbids reads.
	cause        string
	blockedViews *keyspace.ViewSet
	version      freshness.CommitIndex
}

var restoreStatusKey = keyspace.AppendTableStatusKey(nil, keyspace.AllTables)

// addStatusKeys appends the status key of each base table on which g's keys depend, if the source has such rows.
func (g *keyGroup) addStatusKeys(cfg *config.Config) {
	if cfg.Postgres == nil {
		// After a rollback into a restore, the partial rows can reach a cache before the settings that hide them.
		if cfg.Restore != (config.Restore{}) {
			g.statuses, g.keys = append(g.statuses, tableStatus{table: keyspace.AllTables}), append(g.keys, restoreStatusKey)
		}
		return
	}
	g.config = cfg
	for _, key := range g.keys {
		for _, name := range g.listBaseTables(key) {
			if !slices.ContainsFunc(g.statuses, func(status tableStatus) bool { return status.table == name }) {
				g.statuses, g.keys = append(g.statuses, tableStatus{table: name}), append(g.keys, keyspace.AppendTableStatusKey(nil, name))
			}
		}
	}
}

// listBaseTables takes an unknown table for a base table, because a cache can have a new configuration first.
func (g *keyGroup) listBaseTables(key []byte) []string {
	if table := g.config.FindTable(keyspace.GetTable(key)); table != nil {
		return table.BaseTables
	}
	return []string{string(keyspace.GetTable(key))}
}

// recordStatus reports whether position is that of a status key.
func (g *keyGroup) recordStatus(position int, value []byte, version freshness.CommitIndex) bool {
	if position < len(g.itemIndexes) {
		return false
	}
	status := &g.statuses[position-len(g.itemIndexes)]
	status.isRead, status.isFound, status.version = true, version != 0, version
	status.cause, status.blockedViews = keyspace.ParseTableStatus(string(value))
	return true
}

func (g *keyGroup) hasReadStatuses() bool {
	return !slices.ContainsFunc(g.statuses, func(status tableStatus) bool { return !status.isRead })
}

// applyStatuses refuses item unless each table on which it depends has a status row without a cause. An item is
// valid only since the last change of those rows.
func (g *keyGroup) applyStatuses(item *lookup.Item) {
	for _, status := range g.statuses {
		// Without config, the only status is that of a restore.
		if g.config == nil {
			if status.isFound {
				item.Refuse(config.RestoringReason)
			}
			return
		}
		if !slices.Contains(g.listBaseTables(item.Key), status.table) {
			continue
		}
		if reason := DescribeTableRefusal(status.table, status.isFound, status.cause); reason != "" {
			item.RefuseWithCode(lookup.CodeTableUnavailable, reason)
			return
		}
		item.ValidFrom = max(item.ValidFrom, min(status.version, item.AsOf))
		item.BlockedViews = status.blockedViews
	}
}

// DescribeTableRefusal returns why the status row of table, which holds value, forbids reads, or "" if it allows them.
func DescribeTableRefusal(table string, isFound bool, value string) string {
	cause, _ := keyspace.ParseTableStatus(value)
	if isFound && cause == "" {
		return ""
	}
	return lookup.DescribeTableRefusal(table, cmp.Or(cause, "it is not loaded yet"))
}
