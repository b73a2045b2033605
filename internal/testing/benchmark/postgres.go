package benchmark

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/prometheus/procfs"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	namePostgres = "postgres"
	// unprivilegedID is the user and group "nobody", because PostgreSQL refuses to run as root.
	unprivilegedID = 65534
)

// startPostgres starts a server without durability, whose data fits its buffers. Its address is a URL.
func (h *Harness) startPostgres(ctx context.Context, cores coreSet) (*server, error) {
	directory, err := os.MkdirTemp(h.Directory, "freshpath-benchmark-postgres-")
	if err != nil {
		return nil, err
	}
	h.addCleanup(func() { _ = os.RemoveAll(directory) })
	port, err := h.reservePorts(1)
	if err != nil {
		return nil, err
	}
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.Command("taskset", append([]string{"--cpu-list", cores.String()}, arguments...)...)
		if command.Dir = directory; os.Geteuid() == 0 {
			command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: unprivilegedID, Gid: unprivilegedID}}
		}
		return command
	}
	if os.Geteuid() == 0 {
		if err := os.Chown(directory, unprivilegedID, unprivilegedID); err != nil {
			return nil, err
		}
	}
	data := filepath.Join(directory, "data")
	if output, err := newCommand("initdb", "--no-sync", "--auth=trust", "--username=postgres", "--no-locale", data).
		CombinedOutput(); err != nil {
		return nil, fmt.Errorf("initdb: %w: %s", err, output)
	}
	command := newCommand("postgres", "-D", data, "-h", "127.0.0.1", "-p", strconv.Itoa(port), "-k", "", "-F",
		"-c", "shared_buffers=512MB", "-c", "max_connections=300", "-c", "synchronous_commit=off")
	if err := command.Start(); err != nil {
		return nil, err
	}
	h.addCleanup(func() {
		_ = command.Process.Signal(syscall.SIGQUIT)
		_ = command.Wait()
	})
	s := &server{
		name: namePostgres, pid: command.Process.Pid, address: fmt.Sprintf("postgres://postgres@127.0.0.1:%d", port),
	}
	for deadline := time.Now().Add(startTimeout); watch.Sleep(ctx, 20*time.Millisecond); {
		conn, err := pgx.Connect(ctx, s.address)
		if err == nil {
			return s, conn.Close(ctx)
		} else if time.Now().After(deadline) {
			return nil, err
		}
	}
	return nil, ctx.Err()
}

// readUsage includes the CPU time of PostgreSQL's backends.
func (s *server) readUsage() (usage, error) {
	total, err := readUsage(s.pid)
	if s.name != namePostgres || err != nil {
		return total, err
	}
	processes, err := procfs.AllProcs()
	for _, process := range processes {
		if stat, err := process.Stat(); err == nil && stat.PPID == s.pid {
			total.cpuSeconds += stat.CPUTime()
		}
	}
	return total, err
}
