package postgres

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/forwarding"
	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	// tailBytes holds about 5 s of a bulk feed in memory, for bypass streams.
	tailBytes = 96 << 20
	// A failed session is retried after minRetryDelay. The delay doubles while none reaches the stream,
	// because a snapshot that fails again and again loads the database.
	minRetryDelay = 50 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// Connector follows a PostgreSQL database into a Store, which serves reads and changes.
type Connector struct {
	*storage.Store
	env     *environment.Environment
	cfg     *config.Postgres
	hosts   []*pgx.ConnConfig
	metrics metrics

	// checkpoint describes the content of the Store. It is nil while that is empty.
	checkpoint atomic.Pointer[checkpoint]
	// isServing says that a watermark has confirmed the content of the Store since it was opened or replaced.
	isServing atomic.Bool
	// published is at or after every commit that this node has published. checkpoint can be behind it, because
	// the disk may be old and the Store is synced after publication. It is nil until the first watermark after a reboot.
	published atomic.Pointer[checkpoint]
	// streaming is the session that streams, or nil.
	streaming *watch.Value[*session]
	activity  atomic.Pointer[string]
	// invalidation is a reason for a new snapshot that the next session must record in the database.
	invalidation *invalidation
	// commitMutex is held by the one commit of a system row in progress.
	commitMutex sync.Mutex
}

type metrics struct {
	retainedBytes *prometheus.GaugeVec
	loadCount     *prometheus.CounterVec
	changeCount   prometheus.Counter
	failureCount  prometheus.Counter
	// heartbeatSeconds runs from a heartbeat's moment to the end of each stage.
	heartbeatSeconds *prometheus.HistogramVec
}

// Open opens the connector in env.DataDirectory and registers its service. url may list several hosts.
// cfg holds for the connector's lifetime: a live change could not repair a mapping that stops the stream,
// because the settings travel in that stream.
func Open(env *environment.Environment, cfg *config.Postgres, url string) (*Connector, error) {
	hosts, err := ParseHosts(url)
	if err != nil {
		return nil, err
	}
	c := &Connector{env: env, cfg: cfg, hosts: hosts, streaming: watch.NewValue[*session](nil)}
	directory := env.FileSystem.PathJoin(env.DataDirectory, "postgres-rows")
	if c.Store, err = storage.Open(storage.Options{
		FileSystem: env.FileSystem, Directory: directory, Logger: env.Logger, TailBytes: tailBytes, CacheBytes: env.Config.Load().Storage.CacheMemory,
	}); err != nil {
		return nil, err
	}
	if err := errors.Join(c.loadCheckpoint(), c.loadPublished()); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	factory := promauto.With(env.Metrics)
	c.metrics = metrics{
		retainedBytes: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "freshpath_postgres_retained_wal_bytes", Help: "WAL that each connector's slot keeps PostgreSQL from removing."}, []string{"slot"}),
		loadCount:     factory.NewCounterVec(prometheus.CounterOpts{Name: "freshpath_postgres_loads_total", Help: "Complete loads of the rows, from the database or from a peer."}, []string{"origin"}),
		changeCount:   factory.NewCounter(prometheus.CounterOpts{Name: "freshpath_postgres_changes_total", Help: "Changed keys decoded from the stream."}),
		failureCount:  factory.NewCounter(prometheus.CounterOpts{Name: "freshpath_postgres_session_failures_total", Help: "Sessions with the primary that ended in an error."}),
		heartbeatSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "freshpath_postgres_heartbeat_seconds", Help: "Time from sending a heartbeat until it is acknowledged, decoded and published.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}, []string{"stage"}),
	}
	c.setActivity("a connection to PostgreSQL")
	env.Server.Handle(serviceConnector, c.servePeer)
	return c, nil
}

// Run works until ctx ends or the disk fails, and closes the Store.
func (c *Connector) Run(ctx context.Context) error {
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		before := c.GetTracker().Load().Newest
		err := c.runSession(ctx)
		if ctx.Err() != nil || c.GetFailure() != nil {
			return c.Close()
		}
		c.metrics.failureCount.Inc()
		c.reportFailure(err)
		if c.GetTracker().Load().Newest != before || !errors.Is(err, errSnapshotFailed) {
			delay = minRetryDelay
		}
		watch.Sleep(ctx, delay)
	}
}

func (c *Connector) runSession(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-c.Failed():
			cancel()
		case <-ctx.Done():
		}
	}()
	s, err := c.connectToPrimary(ctx)
	if err != nil {
		return err
	}
	defer s.close()
	return s.run(ctx)
}

// CheckConfig refuses a configuration whose mapping the connector does not stream. Unless isForced, it
// also refuses a new table while a node may still call its rows absent within the table's budget.
func (c *Connector) CheckConfig(previous, next *config.Config, isForced bool) error {
	if !reflect.DeepEqual(next.Postgres, c.cfg) {
		return errors.New("source nodes read the postgres section when they start; restart each with this file as its --config, and then apply it")
	}
	var streamedFor time.Duration
	if s := c.streaming.Load(); s != nil {
		streamedFor = time.Since(s.streamingSince)
	}
	for _, table := range next.Tables {
		if remaining := table.Path.Limits.Budget - streamedFor; table.View == nil && previous.FindTable([]byte(table.Name)) == nil && remaining > 0 && !isForced {
			return fmt.Errorf("a lagging node could still report the rows of the new table %s as absent; apply again in %v, or pass --force", table.Name, remaining.Round(time.Second))
		}
	}
	return nil
}

func (c *Connector) observeHeartbeat(stage string, sentAt freshness.Moment) {
	c.metrics.heartbeatSeconds.WithLabelValues(stage).Observe(time.Duration(freshness.NewMoment(c.env.Clock.Now()) - sentAt).Seconds())
}

// setActivity states what the connector waits for, and logs it if it is new.
func (c *Connector) setActivity(format string, arguments ...any) {
	activity := fmt.Sprintf(format, arguments...)
	if previous := c.activity.Swap(&activity); previous != nil && *previous != activity {
		c.env.Logger.Info("the connector waits", "for", activity)
	}
}

func (c *Connector) reportFailure(err error) {
	activity := "PostgreSQL: " + err.Error()
	if *c.activity.Swap(&activity) != activity {
		c.env.Logger.Warn("the connector cannot follow PostgreSQL", "error", err)
	}
}

// GetWaitingFor describes what must happen before the connector serves, or returns "". Through an
// outage of the database it keeps serving, and its age grows.
func (c *Connector) GetWaitingFor() string {
	if c.isServing.Load() {
		return ""
	}
	return *c.activity.Load()
}

// GetDetails returns the fields of the status document that describe the connection.
func (c *Connector) GetDetails() map[string]any {
	s := c.streaming.Load()
	if s == nil {
		return map[string]any{"database": "postgres", "waiting_for": *c.activity.Load()}
	}
	return map[string]any{
		"database": "postgres", "primary": FormatAddress(s.host), "timeline": s.timeline, "slot": s.slot,
		"index_offset": s.offset, "synchronous_standby_names": s.catalog.StandbyNames,
	}
}

// WatchLeadership implements forwarding.Database. Every connector that streams leads, because
// PostgreSQL orders the writes.
func (c *Connector) WatchLeadership() (forwarding.Leadership, <-chan struct{}) {
	s, changed := c.streaming.Watch()
	return forwarding.Leadership{IsLeader: s != nil, Term: 1}, changed
}

// GetBaseLatency implements forwarding.Database. No bulk transaction depends on it here.
func (c *Connector) GetBaseLatency() time.Duration { return 0 }
