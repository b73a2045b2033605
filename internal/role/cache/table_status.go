package cache

import (
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache"
)

// isViewBlocked reports whether the route is that of a view among views, or of its inputs.
func (r *tableRoute) isViewBlocked(views *keyspace.ViewSet) bool {
	return r.View != nil && views.Contains(r.View.Fingerprint)
}

func (r *tableRoute) describeBlockedView() string {
	return lookup.DescribeTableRefusal(r.Name,
		"this view, or one below it, does not fit the types or the enum labels of its columns, or waits for the load "+
			"of a new mapping; `freshpath status` names them")
}

// refuseIfUnavailable reports whether it has refused item, and updates s.status. It must follow the lookup of
// the item's entry, which can be later than s.progress.
func (s *tableState) refuseIfUnavailable(item *lookup.Item) bool {
	statuses := s.route.dataset.rows.LoadStatuses()
	return statuses != nil && s.applyStatuses(statuses, item)
}

// combineStatuses updates s.status.
func (s *tableState) combineStatuses(statuses *rowcache.TableStatuses) {
	if statuses == s.statuses {
		return
	}
	combined := statuses.CombineTables(s.route.BaseTables)
	s.statusCode = lookup.CodeTableUnavailable
	if view := s.route.View; !combined.IsRefused() && view != nil && statuses.BlocksView(view.Fingerprint) {
		s.statusCode, combined = lookup.CodeRowFailed, rowcache.TableStatus{Reason: s.route.describeBlockedView()}
	}
	// The status row of an outdated table is valid for its interval, also from before this stream.
	if !combined.LastValid.IsSet() || len(s.route.BaseTables) > 1 {
		combined.Index = max(combined.Index, s.status.Index)
	}
	s.statuses, s.status = statuses, combined
}

func (s *tableState) applyStatuses(statuses *rowcache.TableStatuses, item *lookup.Item) bool {
	if s.combineStatuses(statuses); !s.status.IsRefused() {
		return false
	}
	item.RefuseWithCode(s.statusCode, s.status.Reason)
	s.route.counters.add(0, counterRefusals+int(s.statusCode), 1)
	return true
}
