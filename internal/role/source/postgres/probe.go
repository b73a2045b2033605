package postgres

import (
	"context"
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
		CASE WHEN is_standby THEN coalesce(pg_last_xact_replay_timestamp(), 'epoch') ELSE now() END, pg_postmaster_start_time(), now()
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
		probes.Go(func() {
			for delay := time.Duration(0); watch.Sleep(ctx, delay); endAttempt() {
				var err error
				if delay, err = c.probeHost(ctx, index, endAttempt); err != nil {
					c.fence.standbyMoments[index].Store(int64(freshness.UnknownMoment))
					delay = failedRedialInterval
				}
			}
		})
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

// probeHost asks the host with index for its timeline, until it must be dialed again after redialDelay. It calls
// onReport after each answer.
func (c *Connector) probeHost(ctx context.Context, index int, onReport func()) (redialDelay time.Duration, err error) {
	redialInterval := hostRedialInterval
	if len(c.hosts) == 1 {
		redialInterval = soleAddressRedialInterval
	}
	settings := copyWithIdleTimeout(c.hosts[index])
	settings.RuntimeParams["application_name"] = formatSlotName(c.name, c.env.Self.Name) + " probe"
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := pgx.ConnectConfig(connectCtx, settings)
	if err != nil {
		return 0, err
	}
	defer func() { _ = conn.Close(ctx) }()
	for connectedAt := time.Now(); ; {
		moment := freshness.NewMoment(c.env.Clock.Now())
		report, err := readTimelineReport(ctx, conn)
		if err != nil {
			return 0, err
		}
		c.fence.recordServer(FormatAddress(settings), report, false)
		onReport()
		interval := standbyProbeInterval
		if report.IsPrimary {
			moment, interval = freshness.UnknownMoment, probeInterval
		}
		c.fence.standbyMoments[index].Store(int64(moment))
		if report.IsPrimary && len(c.hosts) == 1 {
			return redialInterval, nil
		}
		if time.Since(connectedAt) > redialInterval {
			return 0, nil
		}
		watch.Sleep(ctx, interval)
	}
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
