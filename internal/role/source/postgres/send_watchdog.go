package postgres

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// A backend that is blocked in a send keeps its locks, and ignores statement_timeout and transaction_timeout. Only
// tcp_user_timeout or pg_terminate_backend ends it. So over a Unix socket, a statement that keeps running in the server
// while the connector is paused replaces tcp_user_timeout.

// readMarker starts each query that sends the rows of a table. The watchdog ends no other backend.
const readMarker = "/* freshpath reads rows */ "

// sendWatchdogSQL ends each such query of its own role that was blocked in a send in every sample of idleTimeout.
// COMMIT releases its snapshot, and refreshes pg_stat_activity.
const sendWatchdogSQL = `DO $$DECLARE blocked jsonb; BEGIN LOOP
	blocked := (SELECT jsonb_object_agg(id, coalesce(blocked -> id, to_jsonb(clock_timestamp())))
		FROM pg_stat_activity, concat(pid, ' ', query_start) AS id
		WHERE usename = session_user AND datname = current_database() AND wait_event = 'ClientWrite' AND starts_with(query, '` + readMarker + `'));
	PERFORM pg_terminate_backend(split_part(key, ' ', 1)::integer) FROM jsonb_each_text(blocked)
		WHERE value::timestamptz <= clock_timestamp() - interval '` + idleTimeout + `';
	PERFORM pg_sleep(0.5);
	COMMIT;
END LOOP; END$$`

const sendWatchdogRetryDelay = 10 * time.Second

// startSendWatchdog does nothing over TCP. A failure of the watchdog does not end the session.
func (s *session) startSendWatchdog(ctx context.Context) (stop func()) {
	if network, _ := pgconn.NetworkAddress(s.host.Host, s.host.Port); network != "unix" {
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	var worker sync.WaitGroup
	worker.Go(func() {
		for delay := time.Duration(0); watch.Sleep(ctx, delay); delay = sendWatchdogRetryDelay {
			if err := s.runSendWatchdog(ctx); ctx.Err() == nil {
				s.env.Logger.Warn("the watchdog for blocked reads failed, and will be restarted", "error", err)
			}
		}
	})
	return func() { cancel(); worker.Wait() }
}

func (s *session) runSendWatchdog(ctx context.Context) error {
	connectCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	conn, err := s.openConnection(connectCtx, func(*pgx.ConnConfig) {})
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	// Without this setting, the statement would outlive a killed connector.
	if _, err = conn.Exec(connectCtx, "SET client_connection_check_interval = '1s'"); err == nil {
		_, err = conn.Exec(ctx, sendWatchdogSQL)
	}
	return err
}
