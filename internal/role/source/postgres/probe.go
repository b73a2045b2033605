package postgres

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// standbyProbeInterval is about what the probes add to the age of a watermark. probeInterval is for primaries and peers.
	standbyProbeInterval = 20 * time.Millisecond
	probeInterval        = 250 * time.Millisecond
	// Only a new connection notices that an address has moved to another server.
	redialInterval       = time.Second
	failedRedialInterval = 500 * time.Millisecond
	// firstProbeTimeout bounds the delay that an unreachable host adds to a connector's start.
	firstProbeTimeout = time.Second

	// probeSQL selects the fields of a timelineReport. The control file of a standby shows a new timeline late.
	probeSQL = `SELECT NOT is_standby, (pg_control_system()).system_identifier,
		CASE WHEN is_standby THEN greatest((pg_control_checkpoint()).timeline_id, (pg_control_recovery()).min_recovery_end_timeline)
			ELSE ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::integer END,
		CASE WHEN is_standby THEN greatest(pg_last_xact_replay_timestamp(), (pg_control_checkpoint()).checkpoint_time) ELSE now() END,
		pg_postmaster_start_time(), now()
		FROM pg_is_in_recovery() AS is_standby`
)

// probe asks one address of a host for its timeline.
type probe struct {
	*Connector
	// host dials only address, unless that is anyAddress.
	host, unresolvedHost *pgx.ConnConfig
	address              string
	// owners holds, by the name of its report, the one probe of the host that stays connected to a server.
	owners *sync.Map
	// onAttempt is called after each answer or failure.
	onAttempt func()
}

// startProbes returns once each host has been asked. The probes end with ctx.
func (c *Connector) startProbes(ctx context.Context, probes *sync.WaitGroup) {
	firstCtx, cancel := context.WithTimeout(ctx, firstProbeTimeout)
	defer cancel()
	var attempts []context.Context
	for _, host := range c.hosts {
		attemptCtx, endAttempt := context.WithCancel(firstCtx)
		attempts = append(attempts, attemptCtx)
		probes.Go(func() { c.probeHost(ctx, host, endAttempt) })
	}
	probes.Go(func() { c.probePeers(ctx) })
	probes.Go(func() {
		for isRunning := true; isRunning; c.saveFence() {
			isRunning = watch.Sleep(ctx, probeInterval)
		}
	})
	for _, attemptCtx := range attempts {
		<-attemptCtx.Done()
	}
}

// formatReportAddress returns timelineReport.Address. A sole address follows the primary, so it identifies no machine.
func (c *Connector) formatReportAddress(host *pgx.ConnConfig, address string) string {
	if len(c.hosts) == 1 && address == anyAddress {
		return ""
	}
	return formatResolvedAddress(host, address)
}

// probeHost keeps a probe for each address of host until ctx ends. It calls onAttempts once each has had an answer or a failure.
func (c *Connector) probeHost(ctx context.Context, host *pgx.ConnConfig, onAttempts func()) {
	var owners sync.Map
	runForEachAddress(ctx, host, redialInterval, onAttempts, func(ctx context.Context, address string, onAttempt func()) {
		(&probe{Connector: c, host: copyWithAddress(host, address), unresolvedHost: host, address: address, owners: &owners, onAttempt: onAttempt}).run(ctx)
	})
}

// run works until ctx ends. It keeps a connection until the next one has answered, because the server may accept no new ones.
func (p *probe) run(ctx context.Context) {
	defer p.fence.standbyMoments.Delete(p)
	dialed, lost := make(chan *pgx.Conn), make(chan struct{}, 1)
	var dialer sync.WaitGroup
	defer dialer.Wait()
	dialer.Go(func() { p.dialRepeatedly(ctx, dialed, lost) })
	var conn *pgx.Conn
	var reportName string
	replaceConn := func(next *pgx.Conn) {
		if conn != nil {
			_ = conn.Close(ctx)
		}
		conn = next
		p.owners.CompareAndDelete(reportName, p)
	}
	defer replaceConn(nil)
	for due := (<-chan time.Time)(nil); ; p.onAttempt() {
		select {
		case <-ctx.Done():
			return
		case next := <-dialed:
			replaceConn(next)
		case <-due:
		}
		moment := freshness.NewMoment(p.env.Clock.Now())
		report, err := readTimelineReport(ctx, conn)
		var owner any
		if err == nil {
			reportName = p.recordReport(report)
			owner, _ = p.owners.LoadOrStore(reportName, p)
		} else {
			watch.SendSignal(lost)
		}
		switch {
		case owner != p:
			replaceConn(nil)
			moment, due = freshness.UnknownMoment, nil
		case report.IsPrimary:
			moment, due = freshness.UnknownMoment, time.After(probeInterval)
		default:
			due = time.After(standbyProbeInterval)
		}
		p.fence.standbyMoments.Store(p, moment)
	}
}

// recordReport returns the name under which it has stored report. The addresses of a load balancer change, and share
// servers, so the name of a report from one of several is that of the server.
func (p *probe) recordReport(report timelineReport) (name string) {
	name, report.Address = FormatAddress(p.host), p.formatReportAddress(p.host, p.address)
	if report.IsOneOfSeveral = p.address != anyAddress; report.IsOneOfSeveral {
		name = fmt.Sprintf("%s (the one with start_time=%s)", name, report.StartedAt.UTC().Format(time.RFC3339Nano))
	}
	p.fence.recordServer(name, report, false)
	p.fence.replaceEarlierRuns(report)
	return name
}

// dialRepeatedly sends each new connection to dialed. A signal on lost brings the next one forward.
func (p *probe) dialRepeatedly(ctx context.Context, dialed chan<- *pgx.Conn, lost <-chan struct{}) {
	for hasFailed := false; ctx.Err() == nil; {
		conn, err := p.dialServer(ctx)
		if err != nil && !hasFailed && ctx.Err() == nil {
			p.env.Logger.Warn("the connector cannot open a connection for its probes", "host", formatResolvedAddress(p.host, p.address), "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			p.onAttempt()
			watch.Sleep(ctx, failedRedialInterval)
			continue
		}
		select {
		case dialed <- conn:
		case <-ctx.Done():
			_ = conn.Close(ctx)
		}
		select {
		case <-time.After(redialInterval):
		case <-lost:
			watch.Sleep(ctx, failedRedialInterval)
		case <-ctx.Done():
		}
	}
}

// dialServer returns a connection that has answered.
func (p *probe) dialServer(ctx context.Context) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	settings, dialedAt := copyWithIdleTimeout(p.host), time.Now()
	settings.RuntimeParams["application_name"] = formatSlotName(p.name, p.env.Self.Name) + " probe"
	conn, err := connectSQL(ctx, settings)
	if err != nil {
		return nil, err
	}
	report, err := readTimelineReport(ctx, conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	report.Address = p.formatReportAddress(p.host, p.address)
	p.fence.recordDial(FormatAddress(p.host), report, dialedAt)
	p.endMovedSession(ctx, report, dialedAt)
	if err := p.dropFormerSlots(ctx, conn, report); err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	return conn, nil
}

func readTimelineReport(ctx context.Context, conn *pgx.Conn) (report timelineReport, err error) {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	var systemID int64
	err = conn.QueryRow(ctx, probeSQL).Scan(&report.IsPrimary, &systemID, &report.Timeline, &report.UsedAt, &report.StartedAt, &report.ProbedAt)
	report.SystemID = strconv.FormatUint(uint64(systemID), 10)
	return report, err
}

// probePeers collects the reports of the other connectors, which may reach a host that this one cannot.
func (c *Connector) probePeers(ctx context.Context) {
	var calls peerCalls
	for ; ctx.Err() == nil; watch.Sleep(ctx, probeInterval) {
		// An empty connector must learn the cluster ID from the database. A dial would adopt the peer's.
		if c.env.Endpoint.GetClusterID() != "" {
			c.fetchPeers(ctx, &calls)
		}
	}
}
