package verify

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	settingsInterval = 2 * time.Second
	// surveyInterval is the least time between two surveys of the fleet, which describe violations.
	surveyInterval = 10 * time.Second
	// tokenBytes of a reply count as one row toward Options.Rate.
	tokenBytes = 1 << 10
)

// Options configure Run.
type Options struct {
	// Document is the cluster's present settings. Run follows their changes.
	Document *settings.Document
	// Rate bounds the rows read from all caches, per second.
	Rate int
	// MaxMemory bounds the references of all tables, in bytes.
	MaxMemory int
	// CanaryTable, unless it is empty, is the base table in which Run keeps one row of its own.
	CanaryTable string
	// PostgresURL, unless it is empty, lets Run compare the connectors' rows with SQL.
	PostgresURL string
	// Metrics may be nil.
	Metrics prometheus.Registerer
	// OnViolation, if set, receives each of Report.Violations when it is found, on any goroutine.
	OnViolation func(Violation)
}

// verifier holds what outlasts a change of the configuration.
type verifier struct {
	Options
	*recorder
	clock      clock.Clock
	endpoint   *wire.Endpoint
	pool       *routing.Pool
	httpClient *http.Client
	limiter    *rate.Limiter
	// sqlLimiter spaces the comparisons of all tables with SQL.
	sqlLimiter *rate.Limiter
	// canary is nil without CanaryTable.
	canary *canary
	// diagnoses holds the goroutines of reportViolation.
	diagnoses sync.WaitGroup
}

// Run audits the cluster until ctx ends. ctx carries the access, which on a secured cluster must be a node's.
func Run(ctx context.Context, options Options) (Report, error) {
	access := security.GetAccess(ctx)
	if access.TLSConfig != nil && access.Token != "" {
		return Report{}, errors.New("a token cannot subscribe to the source of a secured cluster: pass --identity-dir")
	}
	transport := &http.Transport{MaxIdleConnsPerHost: 4, IdleConnTimeout: time.Minute}
	defer transport.CloseIdleConnections()
	v := &verifier{
		Options: options, recorder: newRecorder(options.Metrics), clock: clock.NewSystem(),
		endpoint: access.NewEndpoint(wire.TCP{}), limiter: rate.NewLimiter(rate.Limit(options.Rate), batchRowCount),
		sqlLimiter: rate.NewLimiter(rate.Every(sqlInterval), 1),
		httpClient: &http.Client{
			Transport:     access.WrapTransport(transport),
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
	v.pool = routing.NewPool(v.endpoint, wire.ServiceRead, v.clock)
	defer v.pool.Close()
	startedAt := v.clock.Now()
	err := v.endpoint.AdoptExpectedClusterID(ctx)
	for err == nil && ctx.Err() == nil {
		err = v.runAudit(ctx)
	}
	duration := v.clock.Now().Sub(startedAt)
	v.canary.removeRow(ctx, v.recorder)
	v.diagnoses.Wait()
	report := v.buildReport()
	report.DurationMilliseconds = duration.Milliseconds()
	return report, err
}

// DialStream implements stream.Dialer.
func (v *verifier) DialStream(ctx context.Context, upstream topology.Node) (*wire.Conn, error) {
	return v.endpoint.Dial(ctx, upstream.NodeAddress, wire.ServiceStream)
}

// GetCaller implements stream.Dialer.
func (v *verifier) GetCaller(upstream topology.Node) stream.Caller {
	return v.pool.GetPeer(upstream.NodeAddress)
}

// waitForTokens consumes tokens for rows that have been read. It reports false if ctx ends first.
func (v *verifier) waitForTokens(ctx context.Context, tokenCount int) bool {
	for ; tokenCount > 0 && ctx.Err() == nil; tokenCount -= batchRowCount {
		watch.Sleep(ctx, v.limiter.ReserveN(time.Now(), min(tokenCount, batchRowCount)).Delay())
	}
	return ctx.Err() == nil
}

// audit is the work under one configuration, one topology and one history of the source.
type audit struct {
	*verifier
	document *settings.Document
	config   *config.Config
	caches   []*cacheNode
	commits  timeline
	// endAudit starts the next audit.
	endAudit context.CancelFunc
	conflict sync.Once

	surveyMutex sync.Mutex
	survey      *diagnosis.Fleet
}

func (v *verifier) runAudit(ctx context.Context) error {
	cfg, err := v.Document.ParseConfig()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	placement := v.Document.Topology
	a := &audit{verifier: v, document: v.Document, config: cfg, endAudit: cancel}
	// A drained cache still answers its clients.
	for _, member := range placement.ListAllNodes() {
		if member.Role == topology.RoleCache && member.State != topology.StateJoining {
			a.caches = append(a.caches, &cacheNode{Node: member, client: v.httpClient, clock: v.clock})
		}
	}
	v.requireCaches(a.caches)
	var tasks sync.WaitGroup
	if v.CanaryTable != "" {
		table, err := a.openCanary()
		if err != nil {
			return err
		}
		tasks.Go(func() { a.writeCanary(ctx) })
		tasks.Go(func() { a.readCanary(ctx, table) })
	}
	for _, table := range cfg.Tables {
		tasks.Go(func() { a.auditTable(ctx, table) })
	}
	for watch.Sleep(ctx, settingsInterval) {
		v.Document = fleet.FetchLaterDocument(ctx, v.Document)
		if err = a.checkClusterIsSame(); err != nil || v.Document.ConfigVersion != a.document.ConfigVersion || v.Document.Topology.Version != placement.Version ||
			v.Document.GetClusterVersion() != a.document.GetClusterVersion() {
			cancel()
		}
	}
	tasks.Wait()
	return err
}

// checkClusterIsSame fails if a cache belongs to another cluster, as after a restore, and none to the audited one.
func (a *audit) checkClusterIsSame() (err error) {
	for _, cache := range a.caches {
		if reply := cache.foreignReply.Load(); reply != nil {
			err = fmt.Errorf("another cluster has replaced the audited one, so start verify again: cache=%s: %w", cache.Name, reply)
		} else if cache.hasConfig.Load() {
			return nil
		}
	}
	return err
}

// checkConfig fails unless cache serves with the budgets and views of a.
func (a *audit) checkConfig(ctx context.Context, cache *cacheNode) error {
	status, err := node.FetchStatus(ctx, cache.HTTPAddress)
	if err == nil && status.Config != a.document.ConfigVersion {
		err = fmt.Errorf("the cache has config_version=%d, expected %d", status.Config, a.document.ConfigVersion)
	}
	cache.hasConfig.Store(err == nil)
	reply, _ := errors.AsType[*node.HTTPError](err)
	if reply != nil && reply.StatusCode != http.StatusMisdirectedRequest {
		reply = nil
	}
	cache.foreignReply.Store(reply)
	return err
}

// isConfigUnchanged also reads the settings, because a status shows a new version only once the cache has saved it.
func (a *audit) isConfigUnchanged(ctx context.Context, cache *cacheNode) bool {
	document, err := node.FetchSettings(ctx, cache.HTTPAddress)
	return a.checkConfig(ctx, cache) == nil && err == nil && document.ConfigVersion == a.document.ConfigVersion
}

// confirmViolations reports violations if cache has had the configuration of a both before and after its answer.
func (a *audit) confirmViolations(
	ctx context.Context, table *config.Table, cache *cacheNode, violations []*Violation,
) bool {
	if len(violations) > 0 && !a.isConfigUnchanged(context.WithoutCancel(ctx), cache) {
		return false
	}
	for _, violation := range violations {
		violation.Cache = cache.Name
		a.reportViolation(ctx, table, *violation)
	}
	return true
}

// reportViolation does not wait for the diagnosis.
func (a *audit) reportViolation(ctx context.Context, table *config.Table, violation Violation) {
	violation.Time, violation.Path, violation.Table = time.Now().UTC(), table.Path.Name, table.Name
	if !a.countViolation(table, &violation) {
		return
	}
	a.diagnoses.Go(func() {
		a.addDiagnosis(context.WithoutCancel(ctx), table, &violation)
		a.updateTotals(func(report *Report) { report.Violations = append(report.Violations, violation) })
		if a.OnViolation != nil {
			a.OnViolation(violation)
		}
	})
}

func (a *audit) addDiagnosis(ctx context.Context, table *config.Table, violation *Violation) {
	if violation.Cache == "" {
		return
	}
	a.surveyMutex.Lock()
	defer a.surveyMutex.Unlock()
	if a.survey == nil || time.Since(a.survey.SurveyedAt) > surveyInterval {
		a.survey, _ = node.SurveyFleet(ctx, a.config, a.document.Topology.ListAllNodes())
	}
	cache := a.survey.FindNode(violation.Cache)
	for _, hop := range a.survey.TraceRoute(cache, table) {
		violation.Route = append(violation.Route, fmt.Sprintf("%s age=%s", hop.Node.Name, hop.Age))
	}
	for _, finding := range a.survey.SelectFindings(cache.Region, table) {
		violation.Findings = append(violation.Findings, fmt.Sprintf("%s: %s", finding.Cause, finding.Detail))
	}
}
