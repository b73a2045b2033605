package postgres

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
)

// fallbackDelay is how long a dial waits for one address before the others are tried beside it.
const fallbackDelay = time.Second

var (
	errOtherServer = errors.New("the address has reached another server than that of the stream")
	errNoAddress   = errors.New("no address of the URL reaches the server of the stream")
)

// openConnection returns a further connection to the session's server. An address can keep its connections and accept
// no new one, as a drained proxy does, so any other that reaches the same server replaces it.
func (s *session) openConnection(ctx context.Context, configure func(*pgx.ConnConfig)) (*pgx.Conn, error) {
	connect := func(ctx context.Context) (*pgx.Conn, error) {
		settings := s.workingHost.Load().Copy()
		configure(settings)
		return connectSQL(ctx, settings)
	}
	raceCtx, endRace := context.WithCancel(ctx)
	defer endRace()
	replaceAddress := sync.OnceValue(func() error {
		host, err := s.findWorkingHost(raceCtx)
		if err == nil {
			s.workingHost.Store(host)
			endRace()
		}
		return err
	})
	defer time.AfterFunc(fallbackDelay+s.dialDuration, func() { _ = replaceAddress() }).Stop()
	conn, err := connect(raceCtx)
	if err != nil && replaceAddress() == nil {
		return connect(ctx)
	}
	return conn, err
}

// findWorkingHost dials every current address of the URL at once, and returns the configuration of the first that reaches the
// session's server. If none does, the error is errNoAddress, unless a failure of the resolver hides those of the session's host.
func (s *session) findWorkingHost(ctx context.Context) (*pgx.ConnConfig, error) {
	ctx, endRace := context.WithCancel(ctx)
	defer endRace()
	var attempts sync.WaitGroup
	var winner atomic.Pointer[pgx.ConnConfig]
	failure := errNoAddress
	for _, host := range s.hosts {
		attempts.Go(func() {
			addresses, err := resolveAddresses(ctx, host)
			if dnsErr, isDNSErr := errors.AsType[*net.DNSError](err); isDNSErr && !dnsErr.IsNotFound && FormatAddress(host) == FormatAddress(s.host) {
				failure = err
			}
			for _, address := range addresses {
				attempts.Go(func() {
					candidate := s.copyWithServerCheck(copyWithAddress(host, address))
					if conn, err := connectSQL(ctx, candidate); err == nil {
						winner.CompareAndSwap(nil, copyWithRemoteAddress(candidate, conn.PgConn()))
						_ = conn.Close(ctx)
						endRace()
					}
				})
			}
		})
	}
	if attempts.Wait(); winner.Load() == nil {
		return nil, failure
	}
	return winner.Load(), nil
}

// copyWithServerCheck returns a configuration whose connections belong to the session, and fail unless they reach the same
// run of its server. The check takes no round trip of its own.
func (s *session) copyWithServerCheck(host *pgx.ConnConfig) *pgx.ConnConfig {
	settings := host.Copy()
	settings.RuntimeParams["application_name"] = s.host.RuntimeParams["application_name"]
	settings.AfterConnect = func(_ context.Context, conn *pgconn.PgConn) error {
		if getSessionState(conn).serverStart != strconv.FormatInt(s.serverStart, 10) {
			return errOtherServer
		}
		return nil
	}
	return settings
}
