package postgres

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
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
	env *environment.Environment
	// name is config.Postgres.Name.
	name     string
	settings Settings
	hosts    []*pgx.ConnConfig
	metrics  metrics
	fence    *fence
	observer observer
	// loadSilenceTimeout bounds each wait for data while a snapshot or a loader reads tables, and streamSilenceTimeout
	// each wait for data of the stream.
	loadSilenceTimeout, streamSilenceTimeout time.Duration
	// slotStallTimeout is that of the next call of detectSenderStall.
	slotStallTimeout time.Duration
	// yieldCount counts the sessions that yieldToWaitingPeer has ended since the last watermark.
	yieldCount int
	// dialGrace is that of checkObservations.
	dialGrace time.Duration

	// checkpoint describes the content of the Store. It is nil while that is empty.
	checkpoint atomic.Pointer[checkpoint]
	// isServing says that a watermark has confirmed the content of the Store since it was opened or replaced.
	isServing atomic.Bool
	// published is at or after every commit that this node has published. checkpoint can be behind it, because
	// the disk may be old and the Store is synced after publication. It is nil until the first watermark after a reboot.
	published atomic.Pointer[checkpoint]
	// volatileWarning logs the first failure to save published.
	volatileWarning sync.Once
	// connection is that of the last session.
	connection atomic.Pointer[connection]
	// streaming is the session that streams, or nil.
	streaming *watch.Value[*session]
	activity  atomic.Pointer[string]
	// tables is as of the Store's position.
	tables     *watch.Value[map[string]*tableState]
	failedRows failedRows
	// viewCheck is that of the last inspection whose records are committed.
	viewCheck *watch.Value[*catalog.ViewCheck]
	// warnings are from the last primary that has answered. They outlast a session, since their cause can end it.
	warnings atomic.Pointer[catalog.ServerWarnings]
	// loadDelayCauses describes, by load ID, what keeps this connector's load of a table from ending.
	loadDelayCauses sync.Map
	// invalidation is a reason for a new snapshot that the next session must record in the database.
	invalidation *invalidation
	// missingWALAt is where the last stream ended for which the server lacked a WAL segment.
	missingWALAt streamPosition
	// commitMutex is held by the one commit of a system row in progress.
	commitMutex sync.Mutex
}

type metrics struct {
	retainedBytes *prometheus.GaugeVec
	loadCount     *prometheus.CounterVec
	reloadCount   *prometheus.CounterVec
	scanCount     *prometheus.CounterVec
	changeCount   prometheus.Counter
	failureCount  prometheus.Counter
	// heartbeatSeconds runs from a heartbeat's moment to the end of each stage.
	heartbeatSeconds *prometheus.HistogramVec
}

// Open opens the connector in env.DataDirectory and registers its service. url may list several hosts.
func Open(env *environment.Environment, settings Settings, url string) (*Connector, error) {
	hosts, err := ParseHosts(url)
	if err != nil {
		return nil, err
	}
	c := &Connector{
		env: env, name: env.Config.Load().Postgres.Name, settings: settings, hosts: hosts, fence: newFence(len(hosts)),
		loadSilenceTimeout: defaultLoadSilenceTimeout, streamSilenceTimeout: defaultStreamSilenceTimeout,
		slotStallTimeout: initialSlotStallTimeout, dialGrace: defaultDialGrace,
		streaming: watch.NewValue[*session](nil), tables: watch.NewValue(map[string]*tableState{}), viewCheck: watch.NewValue(&catalog.ViewCheck{}),
	}
	directory := env.FileSystem.PathJoin(env.DataDirectory, "postgres-rows")
	if c.Store, err = storage.Open(storage.Options{
		FileSystem: env.FileSystem, Directory: directory, Logger: env.Logger, TailBytes: tailBytes, CacheBytes: env.Config.Load().Storage.CacheMemory,
	}); err != nil {
		return nil, err
	}
	// A crash of an earlier release leaves this directory.
	earlierSorterDirectory := env.FileSystem.PathJoin(env.DataDirectory, "postgres-snapshot")
	if err := errors.Join(c.loadCheckpoint(), c.loadLineage(), c.loadPublished(), c.loadFence(), c.loadTableStates(),
		env.FileSystem.RemoveAll(earlierSorterDirectory)); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	factory := promauto.With(env.Metrics)
	c.metrics = metrics{
		retainedBytes: factory.NewGaugeVec(prometheus.GaugeOpts{Name: "freshpath_postgres_retained_wal_bytes", Help: "WAL that each connector's slot keeps PostgreSQL from removing."}, []string{"slot"}),
		loadCount:     factory.NewCounterVec(prometheus.CounterOpts{Name: "freshpath_postgres_loads_total", Help: "Complete loads of the rows, from the database or from a peer."}, []string{"origin"}),
		reloadCount:   factory.NewCounterVec(prometheus.CounterOpts{Name: "freshpath_postgres_table_reloads_total", Help: "Loads of one table beside the stream."}, []string{"table"}),
		scanCount: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "freshpath_postgres_table_scans_total",
			Help: "Reloads for which this connector has read the whole table with SQL.",
		}, []string{"table"}),
		changeCount: factory.NewCounter(prometheus.CounterOpts{Name: "freshpath_postgres_changes_total",
			Help: "Changed keys decoded from the stream."}),
		failureCount: factory.NewCounter(prometheus.CounterOpts{Name: "freshpath_postgres_session_failures_total",
			Help: "Sessions with the primary that ended in an error."}),
		heartbeatSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "freshpath_postgres_heartbeat_seconds", Help: "Time from sending a heartbeat until it is acknowledged, decoded and published.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}, []string{"stage"}),
	}
	env.Metrics.MustRegister(prometheus.CollectorFunc(c.collectMetrics))
	c.setActivity("a connection to PostgreSQL")
	env.Server.Handle(wire.ServiceConnector, c.servePeer)
	env.Server.OnObservation = c.observer.recordObservation
	return c, nil
}

// Run works until ctx ends or the disk fails, and closes the Store.
func (c *Connector) Run(ctx context.Context) error {
	var probes sync.WaitGroup
	defer probes.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.startProbes(ctx, &probes)
	for delay := minRetryDelay; ; delay = min(2*delay, maxRetryDelay) {
		before := c.GetTracker().Load().Newest
		err := c.runSession(ctx)
		if ctx.Err() != nil || c.GetFailure() != nil {
			return c.Close()
		}
		c.metrics.failureCount.Inc()
		c.reportFailure(err)
		if c.GetTracker().Load().Newest != before {
			c.yieldCount = 0
		}
		if c.GetTracker().Load().Newest != before || !errors.Is(err, errSnapshotFailed) {
			delay = minRetryDelay
		}
		watch.Sleep(ctx, delay)
	}
}

func (c *Connector) runSession(ctx context.Context) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		select {
		case <-c.Failed():
			cancel(nil)
		case <-ctx.Done():
		}
	}()
	s, err := c.connectToPrimary(ctx)
	if err != nil {
		return err
	}
	defer s.close()
	current := &connection{
		address: FormatAddress(s.host), remoteAddress: s.control.PgConn().Conn().RemoteAddr().String(), serverStart: s.serverStart, dialedAt: s.dialedAt,
		end: cancel, otherPrimaries: make(chan string, 1),
	}
	c.connection.Store(current)
	go func() { cancel(s.detectAbandonment(ctx, current.otherPrimaries)) }()
	err = s.run(ctx)
	return cmp.Or(context.Cause(ctx), err)
}

// WatchLeadership implements write.Database. Every connector that streams leads, because
// PostgreSQL orders the writes.
func (c *Connector) WatchLeadership() (write.Leadership, <-chan struct{}) {
	s, changed := c.streaming.Watch()
	return write.Leadership{IsLeader: s != nil, Term: 1}, changed
}

// GetLatencies implements write.Database. No bulk transaction depends on it here.
func (c *Connector) GetLatencies() write.Latencies { return write.Latencies{} }
