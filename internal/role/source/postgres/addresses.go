package postgres

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// anyAddress leaves the resolution of a host name to each dial.
const anyAddress = ""

// resolveAddresses returns the addresses of host if it has several, and otherwise only anyAddress. A dial of the name
// would reach only the first that accepts a connection.
func resolveAddresses(ctx context.Context, host *pgx.ConnConfig) ([]string, error) {
	if network, _ := pgconn.NetworkAddress(host.Host, host.Port); network != "tcp" {
		return []string{anyAddress}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	addresses, err := host.LookupFunc(ctx, host.Host)
	if addresses = slices.Compact(slices.Sorted(slices.Values(addresses))); len(addresses) < 2 {
		return []string{anyAddress}, err
	}
	return addresses, err
}

// copyWithAddress returns a configuration that dials only address. TLS still verifies the name of host.
func copyWithAddress(host *pgx.ConnConfig, address string) *pgx.ConnConfig {
	settings := host.Copy()
	if address != anyAddress {
		settings.LookupFunc = func(context.Context, string) ([]string, error) { return []string{address}, nil }
	}
	return settings
}

// copyWithRemoteAddress returns a configuration that dials the address of conn. The resolver's next answer may lack it.
func copyWithRemoteAddress(host *pgx.ConnConfig, conn *pgconn.PgConn) *pgx.ConnConfig {
	return copyWithAddress(host, conn.Conn().RemoteAddr().String())
}

func formatResolvedAddress(host *pgx.ConnConfig, address string) string {
	if address == anyAddress {
		return FormatAddress(host)
	}
	return fmt.Sprintf("%s (at %s)", FormatAddress(host), address)
}

// runForEachAddress resolves host at each interval until ctx ends, and keeps a call of run for each address. A failure of
// the resolver ends none. A call lasts at least until its onAttempt, because answers can rotate faster than a distant server accepts
// a connection. onAttempts is called once each of the first calls has called its onAttempt, or has ended.
func runForEachAddress(ctx context.Context, host *pgx.ConnConfig, interval time.Duration, onAttempts func(), run func(ctx context.Context, address string, onAttempt func())) {
	var workers sync.WaitGroup
	defer workers.Wait()
	for stopFunctions := map[string]func(){}; ctx.Err() == nil; watch.Sleep(ctx, interval) {
		addresses, err := resolveAddresses(ctx, host)
		isFirst := len(stopFunctions) == 0
		if err != nil && !isFirst {
			continue
		}
		for address, stop := range stopFunctions {
			if !slices.Contains(addresses, address) {
				stop()
				delete(stopFunctions, address)
			}
		}
		var attempts sync.WaitGroup
		for _, address := range addresses {
			if stopFunctions[address] == nil {
				workerCtx, cancel := context.WithCancel(ctx)
				attemptCtx, onAttempt := context.WithCancel(ctx)
				stopFunctions[address] = func() { context.AfterFunc(attemptCtx, cancel) }
				attempts.Add(1)
				context.AfterFunc(attemptCtx, attempts.Done)
				workers.Go(func() {
					defer onAttempt()
					run(workerCtx, address, onAttempt)
				})
			}
		}
		if isFirst {
			workers.Go(func() {
				attempts.Wait()
				onAttempts()
			})
		}
	}
}
