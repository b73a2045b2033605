package postgres

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// URLVariable is the environment variable that holds the database's URL.
	URLVariable = "FRESHPATH_POSTGRES_URL"

	connectTimeout = 10 * time.Second
	reconnectDelay = 250 * time.Millisecond
	// setupRetryDelay is added while the database lacks something that only an operator can supply.
	setupRetryDelay = time.Second
	// idleTimeout releases the advisory locks of a connector that is paused or cut off.
	idleTimeout = "10s"
)

var (
	errStandby        = errors.New("it is a standby")
	invalidSlotLetter = regexp.MustCompile(`[^a-z0-9]`)
)

// ParseHosts returns one configuration for each host of url. No error contains any part of url, which
// may hold a password.
func ParseHosts(url string) ([]*pgx.ConnConfig, error) {
	if url == "" {
		return nil, fmt.Errorf("the configuration has a postgres section, so the database's URL is required in %s or --postgres", URLVariable)
	}
	parsed, err := pgx.ParseConfig(url)
	if err != nil {
		return nil, errors.New("the PostgreSQL URL is invalid, or a file that it names is unreadable; expected postgres://user:password@host:5432,host:5432/database")
	}
	// The server matches the names of settings in any letter case.
	for name := range sessionSettings {
		maps.DeleteFunc(parsed.RuntimeParams, func(given, _ string) bool { return strings.EqualFold(given, name) })
	}
	maps.Copy(parsed.RuntimeParams, sessionSettings)
	parsed.ValidateConnect = nil
	var hosts []*pgx.ConnConfig
	// One host can have two entries, with and without TLS.
	for _, entry := range append([]*pgconn.FallbackConfig{{Host: parsed.Host, Port: parsed.Port, TLSConfig: parsed.TLSConfig}}, parsed.Fallbacks...) {
		if index := slices.IndexFunc(hosts, func(host *pgx.ConnConfig) bool { return host.Host == entry.Host && host.Port == entry.Port }); index >= 0 {
			hosts[index].Fallbacks = append(hosts[index].Fallbacks, entry)
			continue
		}
		host := parsed.Copy()
		host.Host, host.Port, host.TLSConfig, host.Fallbacks = entry.Host, entry.Port, entry.TLSConfig, nil
		hosts = append(hosts, host)
	}
	return hosts, nil
}

// copyWithCurrentCredentials reads the password file and the certificates of the URL again, since they may have been rotated.
// It keeps those of host while a certificate is unreadable.
func copyWithCurrentCredentials(host *pgx.ConnConfig) *pgx.ConnConfig {
	settings := host.Copy()
	currentHosts, _ := ParseHosts(host.ConnString())
	for _, current := range currentHosts {
		if FormatAddress(current) == FormatAddress(host) {
			settings.Password, settings.TLSConfig, settings.Fallbacks = current.Password, current.TLSConfig, current.Fallbacks
		}
	}
	return settings
}

func setIdleTimeout(settings *pgx.ConnConfig) {
	settings.RuntimeParams["idle_session_timeout"], settings.RuntimeParams["idle_in_transaction_session_timeout"] = idleTimeout, idleTimeout
	settings.RuntimeParams["tcp_user_timeout"] = idleTimeout
}

func copyWithIdleTimeout(host *pgx.ConnConfig) *pgx.ConnConfig {
	settings := host.Copy()
	setIdleTimeout(settings)
	return settings
}

// FormatAddress returns host:port.
func FormatAddress(host *pgx.ConnConfig) string {
	return net.JoinHostPort(host.Host, strconv.Itoa(int(host.Port)))
}

// FormatSlotPrefix returns the start of the name of every slot that belongs to name.
func FormatSlotPrefix(name string) string { return name + "__" }

// formatSlotName keeps the slots of two nodes apart even if their names differ only in what it drops.
func formatSlotName(name, node string) string {
	readable := invalidSlotLetter.ReplaceAllString(strings.ToLower(node), "_")
	return fmt.Sprintf("%s%.15s_%08x", FormatSlotPrefix(name), readable, uint32(xxh3.HashString(node)))
}

// ConnectForReplication opens a connection that accepts replication commands and simple queries.
func ConnectForReplication(ctx context.Context, host *pgx.ConnConfig) (*pgconn.PgConn, error) {
	settings := &copyWithCurrentCredentials(host).Config
	settings.RuntimeParams["replication"], settings.OnNotice = "database", nil
	settings.DialFunc = wrapWithBatching(settings.DialFunc)
	addSessionSetup(settings)
	return pgconn.ConnectConfig(ctx, settings)
}

// connectToPrimary tries every address of every host at once, until one has committed a transaction. A primary that is
// cut off from its standbys cannot, however writable it claims to be.
func (c *Connector) connectToPrimary(ctx context.Context) (*session, error) {
	raceCtx, endRace := context.WithCancel(ctx)
	defer endRace()
	var (
		attempts sync.WaitGroup
		mutex    sync.Mutex
		winner   *session
	)
	// Every role can read an application name, so it must not reveal the nonce.
	slot := formatSlotName(c.name, c.env.Self.Name)
	// failures holds the last one of each address, or "".
	failures, applicationName := map[string]string{}, fmt.Sprintf("%s:%08x", slot, rand.Uint32())
	connectRepeatedly := func(ctx context.Context, host *pgx.ConnConfig, address string, onAttempt func()) {
		name := formatResolvedAddress(host, address)
		mutex.Lock()
		failures[name] = ""
		mutex.Unlock()
		defer func() {
			mutex.Lock()
			defer mutex.Unlock()
			delete(failures, name)
		}()
		for ctx.Err() == nil {
			s := &session{Connector: c, host: copyWithAddress(host, address), reportAddress: c.formatReportAddress(host, address), nonce: rand.Uint64(), slot: slot, schema: catalog.QuoteName(c.name)}
			s.host.RuntimeParams["application_name"] = applicationName
			err := s.connect(ctx)
			mutex.Lock()
			if err == nil && winner == nil {
				winner = s
				endRace()
			} else if err != nil && ctx.Err() == nil {
				failures[name] = fmt.Sprintf("%s: %v; ", name, err)
				if sorted := slices.Sorted(maps.Values(failures)); !errors.Is(err, errStandby) || sorted[0] != "" && len(sorted) >= len(c.hosts) {
					c.reportFailure(errors.New(strings.TrimSuffix(strings.Join(sorted, ""), "; ")))
				}
			}
			isWinner := winner == s
			mutex.Unlock()
			onAttempt()
			if !isWinner {
				s.close()
				if s.catalog != nil && s.catalog.GetError() != nil || errors.Is(err, errForeignSettings) {
					watch.Sleep(ctx, setupRetryDelay)
				}
				watch.Sleep(ctx, reconnectDelay)
			}
		}
	}
	for _, host := range c.hosts {
		attempts.Go(func() {
			runForEachAddress(raceCtx, host, redialInterval, func() {}, func(ctx context.Context, address string, onAttempt func()) {
				connectRepeatedly(ctx, host, address, onAttempt)
			})
		})
	}
	attempts.Wait()
	if winner == nil {
		return nil, ctx.Err()
	}
	return winner, nil
}

// connect gives each step its own timeout, because a distant server takes several round trips for each.
func (s *session) connect(ctx context.Context) error {
	for _, step := range []func(context.Context) error{s.connectControl, s.checkDatabase, s.checkNameOwnership, s.terminateEarlierSession, s.connectStream, s.identifyServer, s.confirmPrimary} {
		stepCtx, cancel := context.WithTimeout(ctx, connectTimeout)
		s.contactedAt = s.env.Clock.Now()
		err := step(stepCtx)
		if cancel(); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) connectControl(ctx context.Context) (err error) {
	settings := copyWithIdleTimeout(s.host)
	settings.OnNotice = func(_ *pgconn.PgConn, notice *pgconn.Notice) {
		// No locale changes the name of the routine. Other warnings, such as that of a wraparound, accompany normal commits.
		if notice.Routine == "SyncRepWaitForLSN" {
			s.warning = notice.Message
		}
	}
	s.dialedAt = time.Now()
	if s.control, err = connectSQL(ctx, settings); err != nil {
		return err
	}
	if getSessionState(s.control.PgConn()).isStandby {
		return errStandby
	}
	s.host, s.dialDuration = copyWithRemoteAddress(s.host, s.control.PgConn()), time.Since(s.dialedAt)
	return nil
}

// checkDatabase changes nothing, since the database may serve another cluster whose nodes have the same names.
func (s *session) checkDatabase(ctx context.Context) (err error) {
	s.hasExternalFencing = s.env.Config.Load().Postgres.HasExternalFencing
	withoutTables := &config.Config{Postgres: &config.Postgres{HasExternalFencing: s.hasExternalFencing}}
	if s.catalog, err = inspectDatabase(ctx, s.control, s.name, withoutTables); err != nil {
		return err
	}
	if err := s.catalog.GetError(); err != nil {
		return err
	}
	if err := s.readWarnings(ctx, &pgx.Batch{}); err != nil {
		return err
	}
	s.contactedAt = s.env.Clock.Now()
	// The node needs the cluster ID of the state table to ask the other nodes for their settings.
	if err := s.readState(ctx); err != nil {
		return err
	}
	return s.checkSettingsOwnership(ctx)
}

// checkNameOwnership fails while the topology lists the node's name at another address, and a connector with that name
// sends statements. A sole connector that has moved passes, because the topology cannot change without it.
func (s *session) checkNameOwnership(ctx context.Context) error {
	listed, isListed := s.env.Topology.Load().FindNode(s.env.Self.Name)
	if !isListed || listed.NodeAddress == s.env.Self.NodeAddress {
		return nil
	}
	var isInUse bool
	err := s.control.QueryRow(ctx, `SELECT EXISTS (SELECT FROM pg_stat_activity WHERE datname = current_database() AND starts_with(application_name, $1)
		AND application_name <> current_setting('application_name') AND query_start BETWEEN now() - interval '5s' AND now() + interval '5s')`, s.slot+":").Scan(&isInUse)
	if err == nil && isInUse {
		return fmt.Errorf("another connector has the name %s, which the topology lists at address=%s", listed.Name, listed.NodeAddress)
	}
	return err
}

// terminateEarlierSession ends backends that can still hold the slot, or wait for a standby without end.
func (s *session) terminateEarlierSession(ctx context.Context) error {
	_, err := s.control.Exec(ctx, `SELECT pg_terminate_backend(pid, 2000) FROM pg_stat_activity WHERE usename = session_user
		AND datname = current_database() AND starts_with(application_name, $1) AND application_name <> current_setting('application_name')`, s.slot+":")
	return err
}

// identifyServer covers an address that reached the session's server only between two dials of the probe.
func (s *session) identifyServer(ctx context.Context) error {
	report, err := readTimelineReport(ctx, s.control)
	if err == nil {
		s.serverStart, report.Address = report.StartedAt.UnixMicro(), s.reportAddress
		s.workingHost.Store(s.copyWithServerCheck(s.host))
		s.fence.recordDial(FormatAddress(s.host), report, s.dialedAt)
	}
	return err
}

func (s *session) confirmPrimary(ctx context.Context) error {
	if err := s.readAcceptance(ctx); err != nil {
		return err
	}
	if err := s.checkFence(); err != nil {
		return err
	}
	var batch pgx.Batch
	batch.Queue("SELECT pg_logical_emit_message(true, $1, ''::text)", s.name)
	if err := s.commitWithQuorum(ctx, &batch); err != nil {
		return err
	}
	var standbyNames string
	if err := s.query(ctx, "SELECT current_setting('synchronous_standby_names')", nil, &standbyNames); err != nil {
		return err
	}
	return s.checkStandbyNames(standbyNames)
}

// connectStream requires that both connections reach the same run of the same server: behind one
// address, they could reach a new primary and a deposed one. Only then do they share a lock table.
func (s *session) connectStream(ctx context.Context) (err error) {
	settings := s.host.Copy()
	s.streamReader = &silenceReader{}
	settings.BuildFrontend = s.streamReader.buildFrontend
	if s.stream, err = ConnectForReplication(ctx, settings); err != nil {
		return err
	}
	if s.encoding, err = disableConversion(ctx, s.stream); err != nil {
		return err
	}
	lockKey := rand.Int64()
	if err := s.stream.Exec(ctx, fmt.Sprintf("SELECT pg_advisory_lock(%d)", lockKey)).Close(); err != nil {
		return err
	}
	var isFree bool
	if err := s.control.QueryRow(ctx, "SELECT pg_try_advisory_lock($1)", lockKey).Scan(&isFree); err != nil {
		return err
	} else if isFree {
		return errors.New("two connections to this address reached different servers")
	}
	system, err := pglogrepl.IdentifySystem(ctx, s.stream)
	s.systemID, s.timeline = system.SystemID, uint64(system.Timeline)
	return err
}

// reconnectIdleStream replaces the connection of the stream if a proxy has closed it during a load.
func (s *session) reconnectIdleStream(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	pingCtx, cancelPing := context.WithTimeout(ctx, queryTimeout)
	defer cancelPing()
	if _, err := pglogrepl.IdentifySystem(pingCtx, s.stream); err == nil {
		return nil
	}
	_ = s.stream.Close(pingCtx)
	return s.connectStream(ctx)
}
