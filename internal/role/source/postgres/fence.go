package postgres

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// maxProbeLag bounds the age that a distant or silent standby adds to a watermark.
	maxProbeLag = 50 * time.Millisecond
	// runningTimeout is how long a server counts as running after an answer. It covers a probe and its forwarding.
	runningTimeout = 1500 * time.Millisecond

	// acceptanceRowName names the system row with the time at which an operator declared the server to be the only primary.
	acceptanceRowName = "accepted"
)

// timelineReport says that a timeline of a database was in use at UsedAt, by the clock of its primary. Connectors
// exchange those of servers as JSON.
type timelineReport struct {
	SystemID string
	Timeline uint64
	UsedAt   time.Time

	// StartedAt identifies a server, and ProbedAt is the time of its answer by its own clock.
	IsPrimary           bool
	StartedAt, ProbedAt time.Time
	// answeredAt is the time of the answer by this connector's monotonic clock, and a lower bound if it was forwarded.
	answeredAt, receivedAt time.Time
	// ReplacesPrevious says that the report comes from a data directory. answeredAt is then the time of that read.
	ReplacesPrevious bool

	// IsPublished says that a connector has published commits of the timeline, and HasQuorum that it had a quorum then.
	IsPublished, HasQuorum bool
	// Offset is that of a connector's checkpoint. StartedAt is then that of the server from which it streams.
	Offset uint64

	// IsReplaced says that the address of the server reached another primary at UsedAt.
	IsReplaced bool
	// IsOneOfSeveral says that the server was reached through a host name with several addresses.
	IsOneOfSeveral bool
	// Address is the one that has answered, or "" if the URL has no other. With IsReplaced, it is that of the other primary.
	Address string `json:",omitempty"`
	// ForeignNode is a node that had, at UsedAt, a commit which the history of the snapshot with Offset lacks.
	ForeignNode string `json:",omitempty"`
}

// hasSameState ignores the times of the answers.
func (r timelineReport) hasSameState(other timelineReport) bool {
	return r.SystemID == other.SystemID && r.Timeline == other.Timeline && r.IsPrimary == other.IsPrimary &&
		r.StartedAt.Equal(other.StartedAt) && r.IsPublished == other.IsPublished && r.HasQuorum == other.HasQuorum && r.Offset == other.Offset
}

// forwardedReport carries the time since answeredAt, because the clocks of connectors are not comparable.
type forwardedReport struct {
	timelineReport
	Age time.Duration
}

// isNewerThan compares two reports of one address. It avoids ordering them by ProbedAt, since a server's clock can step.
func (r timelineReport) isNewerThan(known timelineReport) bool {
	if r.StartedAt.Equal(known.StartedAt) {
		// A primary becomes a standby only through a restart.
		if r.IsPrimary != known.IsPrimary {
			return r.IsPrimary
		}
		if r.ProbedAt.Equal(known.ProbedAt) {
			return false
		}
	}
	isLater := r.answeredAt.After(known.answeredAt)
	if isLater && r.ReplacesPrevious || !isLater && known.ReplacesPrevious {
		return r.ProbedAt.After(known.ProbedAt)
	}
	return isLater
}

// fence holds what the connector knows about servers other than that of its session. The quorum alone stops a deposed
// primary only if every commit of the new one needs a majority, which any transaction can waive.
type fence struct {
	mutex sync.Mutex
	// servers and connectors hold the last report by address and by name. A server that can no longer be reached keeps
	// its report, since it may still be acknowledging writes.
	servers, connectors map[string]timelineReport
	// dialedPrimaries holds, by address, the last primary that a new connection of this connector has reached.
	dialedPrimaries map[string]timelineReport
	// standbyMoments holds, for each probe, the last freshness.Moment at which its server was a standby.
	standbyMoments sync.Map
	hostCount      int

	// isUnsaved says that the data directory lacks a report that matters. saveMutex orders the saves, and guards hasSaveFailed.
	isUnsaved     bool
	saveMutex     sync.Mutex
	hasSaveFailed bool
}

func newFence(hostCount int) *fence {
	return &fence{
		servers: map[string]timelineReport{}, connectors: map[string]timelineReport{}, dialedPrimaries: map[string]timelineReport{},
		hostCount: hostCount,
	}
}

// recordServer ignores a report that is older than the known one.
func (f *fence) recordServer(address string, report timelineReport, isForwarded bool) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.recordServerLocked(address, report, isForwarded)
}

// replaceEarlierRuns stores report, which is not forwarded, in place of those from before its server restarted as a standby. Peers
// would bring back a deleted one. A standby that had already started is another server, to which the address has moved.
func (f *fence) replaceEarlierRuns(report timelineReport) {
	if report.IsPrimary || report.Address == "" {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for name, known := range f.servers {
		if known.Address == report.Address && known.SystemID == report.SystemID && report.StartedAt.After(known.ProbedAt) {
			f.recordServerLocked(name, report, false)
		}
	}
}

func (f *fence) recordServerLocked(address string, report timelineReport, isForwarded bool) {
	report.receivedAt = time.Now()
	if !isForwarded {
		report.answeredAt = report.receivedAt
	}
	known := f.servers[address]
	// Two addresses can reach one server, and their answers can overtake each other.
	if (isForwarded || report.IsOneOfSeveral) && !report.isNewerThan(known) {
		return
	}
	// An address can move, which says nothing about the server that it has left. Only a listed host that has become
	// a standby on an earlier timeline has given up its own.
	isSameSystem, isSoleAddress := report.SystemID == known.SystemID, f.hostCount == 1 && !report.IsOneOfSeveral
	if known.Timeline > 1 && (!isSameSystem || report.Timeline < known.Timeline && (report.IsPrimary || isSoleAddress)) {
		f.storeReportLocked(f.servers, fmt.Sprintf("%s (formerly, with timeline=%d)", address, known.Timeline), known)
	}
	// A server that restarts in recovery no longer knows when it was last used.
	if isSameSystem && report.Timeline == known.Timeline && !report.IsPrimary && known.UsedAt.After(report.UsedAt) {
		report.UsedAt = known.UsedAt
	}
	f.storeReportLocked(f.servers, address, report)
}

func (f *fence) storeReportLocked(reports map[string]timelineReport, name string, report timelineReport) {
	f.isUnsaved = f.isUnsaved || !report.hasSameState(reports[name])
	reports[name] = report
	if report.IsReplaced {
		f.pruneReportsLocked(maxReplacedCount, func(stored timelineReport) bool { return stored.IsReplaced })
	} else if report.IsOneOfSeveral && len(reports) > maxOneOfSeveralCount {
		f.pruneReportsLocked(maxOneOfSeveralCount, func(stored timelineReport) bool { return stored.IsOneOfSeveral })
	}
}

// recordConnector takes the serverStart of the connector's streaming session, or zero.
func (f *fence) recordConnector(name string, p *checkpoint, serverStart int64) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	isPublished := p.last.xid != 0
	f.storeReportLocked(f.connectors, name, timelineReport{
		SystemID: p.systemID, Timeline: p.timeline, UsedAt: time.UnixMicro(p.last.microseconds), IsPublished: isPublished, HasQuorum: isPublished && p.hasQuorum,
		Offset: p.offset, StartedAt: time.UnixMicro(serverStart), receivedAt: time.Now(),
	})
}

func (f *fence) encodeServers() ([]byte, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	servers := make(map[string]forwardedReport, len(f.servers))
	for address, report := range f.servers {
		servers[address] = forwardedReport{timelineReport: report, Age: time.Since(report.answeredAt)}
	}
	return json.Marshal(servers)
}

// mergeServers takes a result of a peer's encodeServers. Ages count back from requestedAt, the start of the call, so that
// forwarding never makes a report newer.
func (f *fence) mergeServers(encoded []byte, requestedAt time.Time) error {
	var servers map[string]forwardedReport
	if err := json.Unmarshal(encoded, &servers); err != nil {
		return err
	}
	for address, report := range servers {
		report.answeredAt = requestedAt.Add(-report.Age)
		f.recordServer(address, report.timelineReport, true)
	}
	return nil
}

// limitMoment returns the last moment, up to moment, at which no nearby standby had been promoted. checkFence must follow.
func (f *fence) limitMoment(moment freshness.Moment) freshness.Moment {
	limited := moment
	for _, stored := range f.standbyMoments.Range {
		if probed := stored.(freshness.Moment); probed != freshness.UnknownMoment && time.Duration(moment-probed) < maxProbeLag {
			limited = min(limited, probed)
		}
	}
	return limited
}

// checkFence fails if another server than the session's may be acknowledging writes.
func (s *session) checkFence() error {
	if own, _ := s.getReport(); own != nil {
		s.fence.recordConnector(s.env.Self.Name, own, 0)
	}
	err := s.checkTimelineReports()
	if err != nil {
		s.saveFence()
	}
	return err
}

func (s *session) checkTimelineReports() (err error) {
	s.fence.mutex.Lock()
	defer s.fence.mutex.Unlock()
	for name, report := range s.fence.connectors {
		s.isFollowed = s.isFollowed || report.IsPublished && report.SystemID == s.systemID && report.Timeline == s.timeline
		err = cmp.Or(err, s.checkTimelineReport("connector", name, report))
	}
	for address, report := range s.fence.servers {
		err = cmp.Or(s.checkTimelineReport("server", address, report), err)
		// Without a quorum nothing shows that the application has left a primary that still runs: the session's
		// server may be a copy. One that connectors have followed stays the primary if its predecessor returns.
		if s.isRivaledBy(report) && report.Timeline < s.timeline && !s.isFollowed && time.Since(report.receivedAt) < runningTimeout {
			err = cmp.Or(err, fmt.Errorf("it has no synchronous standby, and server %s is still a primary; stop the one that the application does not use", address))
		}
	}
	// A refusal also depends on the times of the answers.
	s.fence.isUnsaved = s.fence.isUnsaved || err != nil
	return err
}

// isRivaledBy reports whether the session's server has no quorum, and report is of another primary that has run beside it.
func (s *session) isRivaledBy(report timelineReport) bool {
	return !s.catalog.HasQuorum && report.IsPrimary && report.SystemID == s.systemID &&
		report.StartedAt.UnixMicro() != s.serverStart && report.UsedAt.UnixMicro() > s.serverStart
}

// checkTimelineReport takes the kind and the name of the report's source.
func (s *session) checkTimelineReport(kind, name string, report timelineReport) error {
	var problem string
	switch {
	case report.UsedAt.Before(s.acceptedAt):
		return nil
	case s.isAbandonedBy(report):
		problem = fmt.Sprintf("connector %s has moved to another server, which has a later snapshot", name)
	case report.SystemID != s.systemID:
		return nil
	case report.ForeignNode != "" && report.Offset == s.offset:
		problem = fmt.Sprintf("node %s has commits that it lacks, from before a restore or from another primary", report.ForeignNode)
	case report.IsReplaced && report.StartedAt.UnixMicro() == s.serverStart:
		problem = "its address has moved to another primary"
	case report.Timeline > s.timeline:
		problem = fmt.Sprintf("it is a deposed primary: its timeline=%d is below timeline=%d of %s %s", s.timeline, report.Timeline, kind, name)
	case report.Timeline == s.timeline && report.HasQuorum && !s.catalog.HasQuorum && !s.hasExternalFencing:
		problem = "its synchronous_standby_names has been cleared, so a standby may have replaced it"
	case report.Timeline == s.timeline && s.isRivaledBy(report):
		problem = fmt.Sprintf("it has no synchronous standby, and server %s has been another primary with timeline=%d", name, s.timeline)
	default:
		return nil
	}
	return fmt.Errorf("%s; if no other server is or becomes the primary, run on it `%s`", problem, s.formatAcceptanceSQL())
}

// checkStandbyNames takes the setting from after a commit, whose wait for the standbys also ends if it is cleared.
func (s *session) checkStandbyNames(actual string) error {
	if actual != s.catalog.StandbyNames {
		return fmt.Errorf("synchronous_standby_names has changed from %q to %q", s.catalog.StandbyNames, actual)
	}
	return nil
}

func (s *session) formatAcceptanceSQL() string {
	return fmt.Sprintf("INSERT INTO %s.system_rows VALUES ('%s', timestamptz_send(now())) ON CONFLICT (name) DO UPDATE SET value = excluded.value", s.schema, acceptanceRowName)
}

// readAcceptance sets s.acceptedAt. It leaves the zero time for a row that is absent or malformed.
func (s *session) readAcceptance(ctx context.Context) error {
	var encoded []byte
	if err := s.control.QueryRow(ctx, s.formatSystemRowSQL(), acceptanceRowName).Scan(&encoded); err != nil {
		return err
	}
	_ = s.control.TypeMap().Scan(pgtype.TimestamptzOID, pgtype.BinaryFormatCode, encoded, &s.acceptedAt)
	return nil
}
