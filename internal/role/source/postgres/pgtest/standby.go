package pgtest

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var standbySettings = []string{"hot_standby_feedback = on", "sync_replication_slots = on", "wal_retrieve_retry_interval = 100ms", "wal_receiver_status_interval = 1s"}

// StartReplicatedServers starts a primary and two standbys, which follow its slots. Every commit needs
// two of the three servers, whichever is the primary.
func StartReplicatedServers(t testing.TB, settings ...string) []*Server {
	primary := StartServer(t, append(settings, ConnectorSettings...)...)
	servers := []*Server{primary, primary.StartStandby("standby_a"), primary.StartStandby("standby_b")}
	for i, server := range servers {
		server.ChangeSetting("synchronous_standby_names", fmt.Sprintf(`ANY 1 ("%s", "%s")`, servers[(i+1)%3].Name, servers[(i+2)%3].Name))
	}
	primary.WaitUntil("SELECT count(*) = 2 FROM pg_stat_replication WHERE sync_state = 'quorum'")
	return servers
}

// StartStandby starts an asynchronous standby of s.
func (s *Server) StartStandby(name string) *Server {
	standby := newServer(s.t, name)
	standby.runProgram("pg_basebackup", "--no-sync", "--checkpoint=fast", "--write-recovery-conf", "--dbname="+FormatURL(s), "--pgdata="+standby.getDataDirectory())
	standby.AppendSettings(standbySettings...)
	standby.Start()
	standby.Follow(s)
	return standby
}

// TakeBaseBackup copies the running server s. restore starts a stopped server on that copy.
func (s *Server) TakeBaseBackup() (restore func(*Server)) {
	backup := filepath.Join(s.directory, "base-backup")
	s.runProgram("pg_basebackup", "--no-sync", "--checkpoint=fast", "--dbname="+FormatURL(s), "--pgdata="+backup)
	return func(destination *Server) {
		require.NoError(s.t, os.RemoveAll(destination.getDataDirectory()))
		require.NoError(s.t, os.Rename(backup, destination.getDataDirectory()))
		destination.Start()
	}
}

// ChangeSetting returns once new connections have the value.
func (s *Server) ChangeSetting(name, value string) {
	s.Execute(fmt.Sprintf("ALTER SYSTEM SET %s = '%s'", name, value), "SELECT pg_reload_conf()")
	s.WaitUntil(fmt.Sprintf("SELECT current_setting('%s') = '%s'", name, value))
}

// Follow makes the standby s stream from primary.
func (s *Server) Follow(primary *Server) {
	primary.Execute(fmt.Sprintf("SELECT pg_create_physical_replication_slot('%[1]s', true) WHERE NOT EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = '%[1]s')", s.Name))
	s.ChangeSetting("primary_slot_name", s.Name)
	s.ChangeSetting("primary_conninfo", FormatURL(primary)+"&application_name="+s.Name)
	primary.WaitUntil(fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE application_name = '%s' AND state = 'streaming')", s.Name))
}

// Disconnect cuts the standby s off from its primary. Clients still reach both.
func (s *Server) Disconnect() {
	s.ChangeSetting("primary_conninfo", "")
	s.WaitUntil("SELECT NOT EXISTS (SELECT FROM pg_stat_wal_receiver)")
}

// Promote makes the standby s a primary.
func (s *Server) Promote() { s.Execute("SELECT pg_promote()") }

// Demote restarts the stopped primary s as a standby of primary, which must have all its WAL.
func (s *Server) Demote(primary *Server) {
	require.NoError(s.t, os.WriteFile(filepath.Join(s.getDataDirectory(), "standby.signal"), nil, 0o644))
	s.AppendSettings(standbySettings...)
	s.Start()
	s.Follow(primary)
}

// FailOver promotes the standby that has more WAL, lets the other follow it, and returns it.
func FailOver(a, b *Server) *Server {
	a.Disconnect()
	b.Disconnect()
	const positionSQL = "SELECT (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0')::bigint"
	if Query[int64](a, positionSQL) < Query[int64](b, positionSQL) {
		a, b = b, a
	}
	a.Promote()
	b.Follow(a)
	return a
}

// WaitForSlots returns once standby has a copy of each logical slot of s that survives its promotion.
func (s *Server) WaitForSlots(standby *Server) {
	const countSQL = "SELECT count(*) FROM pg_replication_slots WHERE failover AND NOT temporary AND invalidation_reason IS NULL"
	for deadline := time.Now().Add(WaitTimeout); Query[int](standby, countSQL) < Query[int](s, countSQL); time.Sleep(10 * pollInterval) {
		require.False(s.t, time.Now().After(deadline), "server %s has not synchronized the slots", standby.Name)
		// These shorten two waits of up to 15 s and 30 s: for a slot's restart point, and for the copying.
		s.Execute("SELECT pg_log_standby_snapshot()")
		standby.Execute("SELECT pg_reload_conf()")
	}
}
