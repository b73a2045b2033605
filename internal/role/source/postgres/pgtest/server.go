// Package pgtest runs real PostgreSQL servers on loopback for tests. It finds the programs on PATH, and
// skips the test without them.
package pgtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/transport/loopback"
)

const (
	// RequiredVariable names an environment variable that turns the absence of PostgreSQL into a failure.
	RequiredVariable = "FRESHPATH_REQUIRE_POSTGRES"
	// WaitTimeout bounds every wait for a server or a connector.
	WaitTimeout = 60 * time.Second
	// minVersion and minMinorVersion are those of the oldest server that a connector accepts.
	minVersion, minMinorVersion = 17, 5
	pollInterval                = 20 * time.Millisecond
	// unprivilegedID is the user and group "nobody", because PostgreSQL refuses to run as root.
	unprivilegedID = 65534
)

// ConnectorSettings are what a connector requires of a server.
var ConnectorSettings = []string{"wal_level = logical", "max_slot_wal_keep_size = 8GB"}

// Server is one PostgreSQL server. Its methods fail the test on an error.
type Server struct {
	Name string
	Port int
	// Database is the one that FormatURL names.
	Database string
	t        testing.TB
	// directory holds the data directory and the log.
	directory string
	command   *exec.Cmd
	// exited receives the result of the start, and is closed at the exit.
	exited chan error
}

// StartServer starts a new server with settings, which are lines of postgresql.conf. fsync is off
// unless they turn it on, since no test cuts the power.
func StartServer(t testing.TB, settings ...string) *Server {
	t.Helper()
	output, err := exec.Command("initdb", "--version").Output()
	var version, minorVersion int
	_, _ = fmt.Sscanf(string(output), "initdb (PostgreSQL) %d.%d", &version, &minorVersion)
	if version < minVersion || version == minVersion && minorVersion < minMinorVersion {
		message := fmt.Sprintf("PostgreSQL %d.%d or later is absent from PATH: initdb --version gives output=%q error=%v", minVersion, minMinorVersion, output, err)
		require.Empty(t, os.Getenv(RequiredVariable), message)
		reportSkipOnce()
		t.Skip(message)
	}
	s := newServer(t, "primary")
	s.runProgram("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--encoding=UTF8", "--no-locale", "--pgdata="+s.getDataDirectory())
	s.AppendSettings(append([]string{"listen_addresses = '127.0.0.1'", "unix_socket_directories = ''", "fsync = off", "shared_buffers = 32MB"}, settings...)...)
	s.Start()
	return s
}

// reportSkipOnce writes to the terminal, because `go test ./...` hides the output of a package that passes.
var reportSkipOnce = sync.OnceFunc(func() {
	if terminal, err := os.OpenFile("/dev/tty", os.O_WRONLY, 0); err == nil {
		_, _ = fmt.Fprintf(terminal, "%s skips its PostgreSQL tests: initdb of version %d.%d or later is not on PATH\n", filepath.Base(os.Args[0]), minVersion, minMinorVersion)
		_ = terminal.Close()
	}
})

func newServer(t testing.TB, name string) *Server {
	// The parent of t.TempDir is closed to other users.
	directory, err := os.MkdirTemp("", "freshpath-postgres-")
	require.NoError(t, err)
	if os.Geteuid() == 0 {
		require.NoError(t, os.Chown(directory, unprivilegedID, unprivilegedID))
	}
	port, err := loopback.FindFreePorts(1)
	require.NoError(t, err)
	s := &Server{Name: name, Database: "postgres", Port: port, t: t, directory: directory}
	t.Cleanup(func() {
		s.Crash()
		content, _ := os.ReadFile(s.getLogFile())
		if t.Failed() {
			t.Logf("the end of the log of server %s:\n%s", name, content[max(0, len(content)-3000):])
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	return s
}

func (s *Server) getDataDirectory() string { return filepath.Join(s.directory, "data") }
func (s *Server) getLogFile() string       { return filepath.Join(s.directory, "log") }

func (s *Server) newCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(program, arguments...)
	command.Dir, command.SysProcAttr = s.directory, newProcessAttributes()
	if os.Geteuid() == 0 {
		command.SysProcAttr.Credential = &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}
	}
	return command
}

func (s *Server) runProgram(program string, arguments ...string) {
	// The program ends with the thread that started it, which the goroutine of another server must not lock and end.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	output, err := s.newCommand(program, arguments...).CombinedOutput()
	require.NoError(s.t, err, "%s: %s", program, output)
}

// AppendSettings adds lines to the configuration. They take effect at the next Start or reload.
func (s *Server) AppendSettings(settings ...string) {
	file, err := os.OpenFile(filepath.Join(s.getDataDirectory(), "postgresql.conf"), os.O_APPEND|os.O_WRONLY, 0)
	require.NoError(s.t, err)
	_, err = file.WriteString(strings.Join(settings, "\n") + "\n")
	require.NoError(s.t, err)
	require.NoError(s.t, file.Close())
}

// Start returns once the server accepts connections.
func (s *Server) Start() {
	log, err := os.OpenFile(s.getLogFile(), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	require.NoError(s.t, err)
	defer func() { _ = log.Close() }()
	s.command = s.newCommand("postgres", "-D", s.getDataDirectory(), "-p", fmt.Sprint(s.Port))
	s.command.Stdout, s.command.Stderr = log, log
	s.exited = make(chan error)
	go func() {
		// The server ends with the thread that started it, so no other goroutine may end that thread.
		runtime.LockOSThread()
		s.exited <- s.command.Start()
		_ = s.command.Wait()
		close(s.exited)
	}()
	require.NoError(s.t, <-s.exited)
	s.WaitUntil("SELECT true")
}

// Crash ends the server without a checkpoint, if it runs.
func (s *Server) Crash() { s.stopWithSignal(syscall.SIGQUIT) }

// Stop shuts the server down cleanly.
func (s *Server) Stop() { s.stopWithSignal(syscall.SIGINT) }

// ResetWAL removes the WAL of a cleanly stopped server, which keeps its slots.
func (s *Server) ResetWAL() { s.runProgram("pg_resetwal", "-D", s.getDataDirectory()) }

func (s *Server) stopWithSignal(signal syscall.Signal) {
	if s.command != nil && s.command.Process != nil {
		_ = s.command.Process.Signal(signal)
		require.NoError(s.t, <-s.exited)
		s.command = nil
	}
}

// Backup copies the files of a stopped server. restore puts them back while it is stopped again.
func (s *Server) Backup() (restore func()) {
	backup := filepath.Join(s.directory, "backup")
	s.runProgram("cp", "-Rp", s.getDataDirectory(), backup)
	return func() {
		require.NoError(s.t, os.RemoveAll(s.getDataDirectory()))
		require.NoError(s.t, os.Rename(backup, s.getDataDirectory()))
	}
}

// FormatURL returns a URL that lists servers.
func FormatURL(servers ...*Server) string {
	var addresses []string
	for _, server := range servers {
		addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", server.Port))
	}
	return "postgres://postgres@" + strings.Join(addresses, ",") + "/" + servers[0].Database + "?sslmode=disable"
}

func (s *Server) runConnected(run func(context.Context, *pgx.Conn) error) error {
	ctx, cancel := context.WithTimeout(context.Background(), WaitTimeout)
	defer cancel()
	conn, err := pgx.Connect(ctx, FormatURL(s))
	if err != nil {
		return err
	}
	defer func() { _ = conn.Close(ctx) }()
	return run(ctx, conn)
}

// Execute runs statements on one new connection. Each is a transaction, unless it has its own.
func (s *Server) Execute(statements ...string) {
	s.t.Helper()
	require.NoError(s.t, s.runConnected(func(ctx context.Context, conn *pgx.Conn) error {
		for _, statement := range statements {
			if _, err := conn.Exec(ctx, statement); err != nil {
				return fmt.Errorf("%.200s: %w", statement, err)
			}
		}
		return nil
	}))
}

// RunScript runs script with psql, as a user would.
func (s *Server) RunScript(script string) {
	s.t.Helper()
	command := exec.Command("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", FormatURL(s))
	command.Stdin = strings.NewReader(script)
	output, err := command.CombinedOutput()
	require.NoError(s.t, err, "%s\n%s", script, output)
}

// Query returns the one value that sql selects.
func Query[T any](s *Server, sql string) (result T) {
	s.t.Helper()
	require.NoError(s.t, s.runConnected(func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, sql).Scan(&result) }), sql)
	return result
}

// WaitUntil repeats sql until it selects true.
func (s *Server) WaitUntil(sql string) {
	s.t.Helper()
	for deadline := time.Now().Add(WaitTimeout); ; time.Sleep(pollInterval) {
		var isTrue bool
		err := s.runConnected(func(ctx context.Context, conn *pgx.Conn) error { return conn.QueryRow(ctx, sql).Scan(&isTrue) })
		if err == nil && isTrue {
			return
		}
		require.False(s.t, time.Now().After(deadline), "server %s: timeout waiting for %s: error=%v", s.Name, sql, err)
	}
}
