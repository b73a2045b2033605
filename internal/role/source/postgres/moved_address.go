package postgres

import (
	"fmt"
	"maps"
	"slices"
	"time"
)

// These bound the reports with IsReplaced and with IsOneOfSeveral, since each restart of a server leaves one.
const (
	maxReplacedCount     = 16
	maxOneOfSeveralCount = 64
)

// recordDial takes the first report of a connection that was begun at dialedAt. If the address has left a primary for one
// that no timeline orders against it, as a restored dump, the application may have left it too. Other connectors may
// resolve the address otherwise for a time, so their reports do not count here.
func (f *fence) recordDial(address string, report timelineReport, dialedAt time.Time) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	previous, isKnown := f.dialedPrimaries[address]
	isSame := previous.SystemID == report.SystemID && previous.StartedAt.Equal(report.StartedAt)
	if !report.IsPrimary || !isSame && dialedAt.Before(previous.answeredAt) {
		return
	}
	report.answeredAt = time.Now()
	f.dialedPrimaries[address] = report
	if isKnown && !isSame && (previous.SystemID != report.SystemID || previous.Timeline == report.Timeline) {
		f.storeReportLocked(f.servers, fmt.Sprintf("%s (started at %d)", address, previous.StartedAt.UnixMicro()), timelineReport{
			IsReplaced: true, SystemID: previous.SystemID, StartedAt: previous.StartedAt, UsedAt: report.UsedAt, ProbedAt: report.ProbedAt, answeredAt: report.answeredAt,
		})
	}
}

// pruneReportsLocked deletes the oldest of the reports that isCounted selects, if there are more than maxCount.
func (f *fence) pruneReportsLocked(maxCount int, isCounted func(timelineReport) bool) {
	names := slices.DeleteFunc(slices.Collect(maps.Keys(f.servers)), func(name string) bool { return !isCounted(f.servers[name]) })
	if len(names) > maxCount {
		delete(f.servers, slices.MinFunc(names, func(a, b string) int { return f.servers[a].UsedAt.Compare(f.servers[b].UsedAt) }))
	}
}

// isAbandonedBy reports whether report is of a connector that has published a later snapshot from another server, as after a
// change of its URL. A restored database lacks that snapshot too, but no connector then streams or has stayed with its system.
func (s *session) isAbandonedBy(report timelineReport) bool {
	if !report.IsPublished || report.Offset <= s.offset {
		return false
	}
	if serverStart := report.StartedAt.UnixMicro(); serverStart != 0 && serverStart != s.serverStart && time.Since(report.receivedAt) < runningTimeout {
		return true
	}
	own := s.checkpoint.Load()
	return report.SystemID != s.systemID && own != nil && own.systemID == s.systemID
}
