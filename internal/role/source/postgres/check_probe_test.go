package postgres

import (
	"io"
	"net"
	"strings"
	"sync"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// startTransactionPooler returns the URL of a pooler whose clients take turns on one backend of server.
func startTransactionPooler(t *testing.T, server *pgtest.Server) string {
	conn, err := pgconn.Connect(t.Context(), pgtest.FormatURL(server))
	require.NoError(t, err)
	backend, err := conn.Hijack()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = listener.Close(), backend.Conn.Close() })
	var mutex sync.Mutex
	forward := func(client *pgproto3.Backend, request pgproto3.FrontendMessage) error {
		mutex.Lock()
		defer mutex.Unlock()
		backend.Frontend.Send(request)
		for err := backend.Frontend.Flush(); err == nil; {
			var reply pgproto3.BackendMessage
			if reply, err = backend.Frontend.Receive(); err == nil {
				client.Send(reply)
			}
			if _, isLast := reply.(*pgproto3.ReadyForQuery); isLast {
				return client.Flush()
			}
		}
		return io.ErrUnexpectedEOF
	}
	serveClient := func(socket net.Conn) {
		defer func() { _ = socket.Close() }()
		client := pgproto3.NewBackend(socket, socket)
		_, _ = client.ReceiveStartupMessage()
		client.Send(&pgproto3.AuthenticationOk{})
		client.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		for err := client.Flush(); err == nil; {
			request, _ := client.Receive()
			if _, isQuery := request.(*pgproto3.Query); !isQuery {
				return
			}
			err = forward(client, request)
		}
	}
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go serveClient(socket)
		}
	}()
	return "postgres://postgres@" + listener.Addr().String() + "/postgres?sslmode=disable"
}

func TestCheckRefusesPoolerInTransactionMode(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	_, err := Check(t.Context(), startTransactionPooler(t, f.server), f.cfg, 1)
	require.ErrorIs(t, err, errSharedBackend)
}

func TestCheckFindsFunctionThatIndexCallsIndirectly(t *testing.T) {
	t.Parallel()
	f := newOwnerFixture(t, plainTable+`; CREATE ROLE reviewer; CREATE ROLE reader LOGIN REPLICATION;
		CREATE FUNCTION negate(integer) RETURNS integer IMMUTABLE RETURN -$1;
		CREATE FUNCTION wrap(integer) RETURNS integer IMMUTABLE LANGUAGE plpgsql
			AS 'BEGIN RETURN public.negate($1); END';
		CREATE INDEX ON prices (id) WHERE id > wrap(1);
		ALTER TABLE prices OWNER TO reviewer, ENABLE ROW LEVEL SECURITY, FORCE ROW LEVEL SECURITY`)
	f.server.Execute("REVOKE ALL ON FUNCTION negate FROM PUBLIC; GRANT EXECUTE ON FUNCTION negate TO reviewer")
	script, hasError := f.check(2)
	require.True(t, hasError)
	require.Regexp(t, `as role "freshpath__\w+": ERROR: permission denied for function negate`, script)
}

func (c *runningConnector) waitForWarning(expected string) {
	c.f.t.Helper()
	c.waitUntil(expected, func() bool {
		warnings, _ := c.GetDetails()["warnings"].([]string)
		return strings.Contains(strings.Join(warnings, "\n"), expected) && (expected != "" || len(warnings) == 0)
	})
}

func TestUnlimitedWALRetentionIsOnlyWarning(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	f.server.ChangeSetting("max_slot_wal_keep_size", "-1")
	c.waitForWarning("max_slot_wal_keep_size=-1")
	c.waitUntilFresh().stop()
	f.startConnector("a").requireRows("price:1", "100")
	_, hasError := f.check(2)
	require.True(t, hasError)
}

func TestStandbyThatAppearsAfterTheCheckGetsAWarning(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	requireMetric := func(value string) {
		metrics, err := testutil.CollectAndFormat(prometheus.CollectorFunc(c.collectMetrics), expfmt.TypeTextPlain,
			"freshpath_postgres_unfenced_standby")
		require.NoError(t, err)
		require.Contains(t, string(metrics), "\nfreshpath_postgres_unfenced_standby "+value)
	}
	requireMetric("0")
	f.server.StartStandby("standby_a")
	c.waitForWarning(`standby "standby_a" is connected, and synchronous_standby_names is empty`)
	requireMetric("1")
	f.server.ChangeSetting("synchronous_standby_names", "standby_a")
	c.waitForWarning("")
	requireMetric("0")
	f.server.StartStandby("standby_b")
	f.server.StartStandby("standby_c")
	c.waitForWarning("external_fencing")
}

func TestWarningNamesTheStandbyThatHoldsTheStreamBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	f.server.Execute("SELECT pg_create_physical_replication_slot('standby_a', true)")
	c := f.startConnector("a").waitUntilFresh()
	f.server.ChangeSetting("synchronized_standby_slots", "standby_a")
	c.waitForWarning("synchronized_standby_slots holds the stream back for slot standby_a")
	f.server.ChangeSetting("synchronized_standby_slots", "")
	c.waitForWarning("")
	c.waitUntilFresh()
	f.server.ChangeSetting("synchronous_standby_names", "standby_b")
	c.waitForWarning(`synchronous_standby_names="standby_b" holds commits back`)
}
