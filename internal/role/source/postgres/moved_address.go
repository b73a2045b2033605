package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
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
		// Only a second primary at another address can give up its role. An address that has moved says nothing about that.
		if report.Address == previous.Address {
			report.Address = ""
		}
		f.storeReportLocked(f.servers, fmt.Sprintf("%s (started at %d)", address, previous.StartedAt.UnixMicro()), timelineReport{
			IsReplaced: true, SystemID: previous.SystemID, StartedAt: previous.StartedAt,
			Address: report.Address, UsedAt: report.UsedAt, ProbedAt: report.ProbedAt, answeredAt: report.answeredAt,
		})
	}
}

// connection says how a session has reached its server. address is that of the URL.
type connection struct {
	address, remoteAddress string
	serverStart            int64
	dialedAt               time.Time
	end                    context.CancelCauseFunc
	// otherPrimaries is the argument of detectAbandonment.
	otherPrimaries chan string
}

// usesAddress takes a result of resolveAddresses.
func (c *connection) usesAddress(resolved string) bool {
	remoteHost, _, _ := net.SplitHostPort(c.remoteAddress)
	return resolved == anyAddress || resolved == remoteHost || resolved == c.remoteAddress
}

// endMovedSession takes the same arguments as recordDial. The application follows the address, also to an earlier timeline,
// so a session must too. Nothing is stored, because a resolver can return the deposed primary briefly after a failover.
func (p *probe) endMovedSession(ctx context.Context, report timelineReport, dialedAt time.Time) {
	current := p.connection.Load()
	if current == nil || !report.IsPrimary || report.StartedAt.UnixMicro() == current.serverStart || dialedAt.Before(current.dialedAt) {
		return
	}
	if p.replacesAddressOf(ctx, current) {
		current.end(fmt.Errorf("address %s has moved to another primary, with timeline=%d", current.address, report.Timeline))
		return
	}
	select {
	case current.otherPrimaries <- formatResolvedAddress(p.host, p.address):
	default:
	}
}

// replacesAddressOf reports whether the probe dials the address of current, or another of a host name that has lost it.
func (p *probe) replacesAddressOf(ctx context.Context, current *connection) bool {
	if isSameHost := current.address == FormatAddress(p.host); !isSameHost || current.usesAddress(p.address) {
		return isSameHost
	}
	addresses, _ := resolveAddresses(ctx, p.unresolvedHost)
	return !slices.ContainsFunc(addresses, current.usesAddress)
}

// detectAbandonment receives the addresses at which a probe has found another primary, until ctx ends. That may be a predecessor that
// has restarted. But the application's new connections reach only that one if the session's address now leads to a standby or
// to nothing, and no other leads to the session's server. Until the search has found one, watermarks do not pass its start.
func (s *session) detectAbandonment(ctx context.Context, otherPrimaries <-chan string) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case address := <-otherPrimaries:
			s.searchMoment.Store(new(freshness.NewMoment(s.env.Clock.Now())))
			searchCtx, cancel := context.WithTimeout(ctx, queryTimeout+s.dialDuration)
			_, err := s.findWorkingHost(searchCtx)
			if cancel(); errors.Is(err, errNoAddress) {
				return fmt.Errorf("%w, and %s reaches another primary", err, address)
			}
			s.searchMoment.Store(nil)
		}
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
