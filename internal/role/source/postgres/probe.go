package postgres

import (
	"context"
	"errors"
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
	// Only a new connection notices that an address has moved to another server. A sole address is expected to.
	hostRedialInterval        = 5 * time.Second
	soleAddressRedialInterval = time.Second
	failedRedialInterval      = 500 * time.Millisecond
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

// startProbes returns once each host has been asked. The probes end with ctx.
func (c *Connector) startProbes(ctx context.Context, probes *sync.WaitGroup) {
	firstCtx, cancel := context.WithTimeout(ctx, firstProbeTimeout)
	defer cancel()
	var attempts []context.Context
	for index := range c.hosts {
		attemptCtx, endAttempt := context.WithCancel(firstCtx)
		attempts = append(attempts, attemptCtx)
		probes.Go(func() { c.probeHost(ctx, index, endAttempt) })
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

// probeHost asks the host with index for its timeline until ctx ends. It calls onAttempt after each answer or failure. It
// keeps a connection until the next one has answered, because the server may accept no new ones.
func (c *Connector) probeHost(ctx context.Context, index int, onAttempt func()) {
	address, dialed, lost := FormatAddress(c.hosts[index]), make(chan *pgx.Conn), make(chan struct{}, 1)
	var dialer sync.WaitGroup
	defer dialer.Wait()
	dialer.Go(func() { c.dialRepeatedly(ctx, index, dialed, lost, onAttempt) })
	var conn *pgx.Conn
	replaceConn := func(next *pgx.Conn) {
		if conn != nil {
			_ = conn.Close(ctx)
		}
		conn = next
	}
	defer replaceConn(nil)
	for due := (<-chan time.Time)(nil); ; onAttempt() {
		select {
		case <-ctx.Done():
			return
		case next := <-dialed:
			replaceConn(next)
		case <-due:
		}
		moment := freshness.NewMoment(c.env.Clock.Now())
		report, err := readTimelineReport(ctx, conn)
		switch {
		case err != nil:
			replaceConn(nil)
			watch.SendSignal(lost)
			moment, due = freshness.UnknownMoment, nil
		case report.IsPrimary:
			moment, due = freshness.UnknownMoment, time.After(probeInterval)
		default:
			due = time.After(standbyProbeInterval)
		}
		if err == nil {
			c.fence.recordServer(address, report, false)
		}
		c.fence.standbyMoments[index].Store(int64(moment))
	}
}

// dialRepeatedly sends each new connection to the host with index to dialed. A signal on lost brings the next one forward.
func (c *Connector) dialRepeatedly(ctx context.Context, index int, dialed chan<- *pgx.Conn, lost <-chan struct{}, onFailure func()) {
	redialInterval := hostRedialInterval
	if len(c.hosts) == 1 {
		redialInterval = soleAddressRedialInterval
	}
	for hasFailed := false; ctx.Err() == nil; {
		conn, err := c.dialProbe(ctx, c.hosts[index])
		if err != nil && !hasFailed && ctx.Err() == nil {
			c.env.Logger.Warn("the connector cannot open a connection for its probes", "host", FormatAddress(c.hosts[index]), "error", err)
		}
		if hasFailed = err != nil; hasFailed {
			onFailure()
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

// dialProbe returns a connection that has answered.
func (c *Connector) dialProbe(ctx context.Context, host *pgx.ConnConfig) (*pgx.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	settings, dialedAt := copyWithIdleTimeout(host), time.Now()
	settings.RuntimeParams["application_name"] = formatSlotName(c.name, c.env.Self.Name) + " probe"
	conn, err := pgx.ConnectConfig(ctx, settings)
	if err != nil {
		return nil, err
	}
	report, err := readTimelineReport(ctx, conn)
	if err != nil {
		return nil, errors.Join(err, conn.Close(ctx))
	}
	c.fence.recordDial(FormatAddress(host), report, dialedAt)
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
