package serving

import (
	"cmp"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// tableStatus is the status row of one base table, read at the same index as the keys that depend on it.
type tableStatus struct {
	table string
	// isRead is false if a CachedDataset has skipped the row.
	isRead, isFound bool
	tablestatus.Status
	version freshness.CommitIndex
}

var restoreStatusKey = keyspace.AppendTableStatusKey(nil, keyspace.AllTables)

// addStatusKeys appends the status key of each base table on which g's keys depend, if the source has such rows.
func (g *keyGroup) addStatusKeys(cfg *config.Config) {
	if cfg.Postgres == nil {
		// After a rollback into a restore, the partial rows can reach a cache before the settings that hide them.
		if cfg.Restore.IsRunning || cfg.Restore.Floor != 0 {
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
	status.Status = tablestatus.Decode(value)
	return true
}

func (g *keyGroup) hasReadStatuses() bool {
	return !slices.ContainsFunc(g.statuses, func(status tableStatus) bool { return !status.isRead })
}

// applyStatuses refuses item unless each table on which it depends has a status row that allows the read. An item is
// valid only since the last change of those rows.
func (g *keyGroup) applyStatuses(item *lookup.Item) {
	var outdated *tableStatus
	var valid tablestatus.Interval
	for i := range g.statuses {
		status := &g.statuses[i]
		// Without config, the only status is that of a restore.
		if g.config == nil {
			if status.isFound {
				item.Refuse(config.RestoringReason)
			}
			return
		}
		baseTables := g.listBaseTables(item.Key)
		if !slices.Contains(baseTables, status.table) {
			continue
		}
		if !status.isFound || status.IsRefused() {
			item.RefuseWithCode(lookup.CodeTableUnavailable, status.describeRefusal())
			return
		}
		if item.BlockedViews = status.BlockedViews; item.Found && string(keyspace.GetTable(item.Key)) == status.table {
			status.resolveItem(item)
		}
		if status.LastValid.IsSet() {
			outdated, valid = status, valid.Intersect(status.LastValid)
			valid.IsIntact = status.LastValid.IsIntact && len(baseTables) == 1
		} else {
			valid.From = max(valid.From, min(status.version, item.AsOf))
		}
	}
	if outdated == nil {
		item.ValidFrom = max(item.ValidFrom, valid.From)
	} else {
		g.limitItem(item, valid, outdated)
	}
}

func (s *tableStatus) resolveItem(item *lookup.Item) {
	row := s.ResolveForCache(tablestatus.Row{Value: item.Value, IsFound: true, Version: item.Version})
	if item.Found, item.Value = row.IsFound, row.Value; row.Version != item.Version {
		item.Version, item.ValidFrom = row.Version, row.Version
	}
	if !row.IsFound {
		item.Value, item.Version = nil, 0
	}
}

// limitItem answers item as of the last index at which its tables were valid, with the age of that index.
func (g *keyGroup) limitItem(item *lookup.Item, valid tablestatus.Interval, outdated *tableStatus) {
	if valid.IsIntact {
		item.ValidFrom, item.Version = min(item.ValidFrom, valid.Through), min(item.Version, valid.Through)
	}
	switch item.ValidFrom = max(item.ValidFrom, valid.From); {
	case item.ValidFrom > valid.Through:
		item.RefuseWithCode(lookup.CodeTableUnavailable, outdated.describeRefusal())
	case item.Floor > valid.Through:
		item.RefuseWithCode(lookup.CodeFloorNotReached, outdated.describeRefusal())
	default:
		item.AsOf, item.ValidThrough, item.IsOutdated = valid.Through, valid.Through, true
		item.Moment = min(item.Moment, g.dataset.GetTracker().FindWatermark(valid.Through).Moment)
	}
}

func (s *tableStatus) describeRefusal() string {
	return lookup.DescribeTableRefusal(s.table, cmp.Or(s.Cause, "it is not loaded yet"))
}

// DescribeTableRefusal returns why table, whose status row holds value, is not current, or "" if it is.
func DescribeTableRefusal(table string, isFound bool, value []byte) string {
	status := tableStatus{table: table, Status: tablestatus.Decode(value)}
	if isFound && status.Cause == "" {
		return ""
	}
	return status.describeRefusal()
}
