package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

const (
	// threadsPerCore gives the scheduler threads of all nodes together.
	threadsPerCore = 1.125
	// minBuilderThreadCount lets a builder apply a large transaction to several views at once, and answer reads
	// meanwhile. A light builder uses one of them (journal/postgres-month.md).
	minBuilderThreadCount = 4
	// manyNodes is the size from which a cluster starts in stages, and its nodes keep Go's default GC
	// percentage to save memory.
	manyNodes = 100
	// leafNiceness is that of the caches and replicas among manyNodes. With equal shares of a busy machine, the few
	// nodes that feed them lag, and every stream then polls for a better upstream (journal/fleet-on-one-machine.md).
	leafNiceness    = 8
	maxLogTailBytes = 2 << 10
	// logPermissions exclude other users, because a log can quote a row.
	logPermissions = 0o640
	// timerSlack keeps the Go runtime's monitor thread, which sleeps 20 µs at a time after each file operation, from
	// taking an eighth of the CPU time. A cache has none of those (journal/idle-cost.md).
	timerSlack = time.Millisecond
)

// launcher starts children that end with this process. Each reads a pipe that closes when this
// process dies, and on Linux the kernel kills them as well, which also reaches a paused one.
type launcher struct {
	executable           string
	environment          []string
	nodeCount, coreCount int
	// memoryShares is the result of divideMemory.
	memoryShares           map[topology.Role]int64
	logger                 *slog.Logger
	pipeReader, pipeWriter *os.File
	// calls run on one thread, because the kernel ties a child to the thread that started it.
	calls chan func()
}

func newLauncher(executable string, nodeCount int, logger *slog.Logger) (*launcher, error) {
	pipeReader, pipeWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	// The last value of a variable counts, so the user's own settings win.
	var environment []string
	if nodeCount >= manyNodes {
		environment = append(environment, "GOGC=100")
	}
	l := &launcher{
		executable: executable, environment: append(environment, os.Environ()...), logger: logger, nodeCount: nodeCount, coreCount: runtime.GOMAXPROCS(0),
		pipeReader: pipeReader, pipeWriter: pipeWriter, calls: make(chan func()),
	}
	go func() {
		runtime.LockOSThread()
		for call := range l.calls {
			call()
		}
	}()
	return l, nil
}

func (l *launcher) close() {
	close(l.calls)
	_ = errors.Join(l.pipeReader.Close(), l.pipeWriter.Close())
}

// computeThreadCount divides the cores among the nodes. Ten caches on four cores take 13% less
// CPU time with one scheduler thread each as with two (journal/scheduler-threads.md).
func (l *launcher) computeThreadCount(node topology.Node) int {
	threadCount := int(math.Ceil(threadsPerCore * float64(l.coreCount) / float64(l.nodeCount)))
	if node.Role == topology.RoleSource || node.IsHead || node.Role == topology.RoleGateway && l.nodeCount >= manyNodes {
		// A compaction or a catch-up must not delay the stream of every node below.
		threadCount = max(threadCount, 2)
	} else if node.Role == topology.RoleView {
		threadCount = max(threadCount, minBuilderThreadCount)
	}
	return min(l.coreCount, threadCount)
}

// divideMemory returns the bytes for a node of each role that sizes itself by its host. The builders share half of
// hostBytes, and the caches the rest.
func divideMemory(hostBytes int64, nodes []topology.Node) map[topology.Role]int64 {
	nodeCounts := map[topology.Role]int64{}
	for _, node := range nodes {
		nodeCounts[node.Role]++
	}
	builderBytes := hostBytes / 2 / max(1, nodeCounts[topology.RoleView])
	cacheBytes := (hostBytes - builderBytes*nodeCounts[topology.RoleView]) / max(1, nodeCounts[topology.RoleCache])
	return map[topology.Role]int64{topology.RoleView: builderBytes, topology.RoleCache: cacheBytes}
}

// process is one run of a node.
type process struct {
	command *exec.Cmd
	logFile string
	// exited is closed once the process is reaped.
	exited         chan struct{}
	isExitExpected atomic.Bool

	// signalMutex orders each SIGSTOP and SIGCONT with the fields below.
	signalMutex    sync.Mutex
	isPaused       bool
	cancelSlowdown context.CancelFunc
}

func (l *launcher) startProcess(node topology.Node, arguments []string, logFile string) (*process, error) {
	output, err := os.OpenFile(logFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, logPermissions)
	if err != nil {
		return nil, err
	}
	defer func() { _ = output.Close() }()
	if err := restrictLog(output); err != nil {
		return nil, err
	}
	command := exec.Command(l.executable, append(arguments, "--exit-with-stdin")...)
	command.Env = append([]string{
		fmt.Sprintf("GOMAXPROCS=%d", l.computeThreadCount(node)),
		fmt.Sprintf("%s=%d", hostmemory.ShareVariable, l.memoryShares[node.Role]),
	}, l.environment...)
	command.SysProcAttr = newProcessAttributes()
	command.Stdin, command.Stdout, command.Stderr = l.pipeReader, output, output
	started := make(chan error)
	l.calls <- func() {
		if node.Role != topology.RoleCache || l.nodeCount >= manyNodes {
			setTimerSlack(timerSlack)
			defer setTimerSlack(0)
		}
		started <- command.Start()
	}
	if err := <-started; err != nil {
		return nil, err
	}
	if l.nodeCount >= manyNodes && (node.Role == topology.RoleCache || node.Role == topology.RoleReplica && !node.IsHead) {
		// The process group has every thread. A node that has exited is reported below.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, command.Process.Pid, leafNiceness)
	}
	p := &process{command: command, logFile: logFile, exited: make(chan struct{})}
	go func() {
		defer close(p.exited)
		_ = command.Wait()
		if !p.isExitExpected.Load() {
			l.logger.Warn("node exited", "node", node.Name, "status", command.ProcessState.String(), "log_file", logFile)
		}
	}()
	return p, nil
}

// restrictLog removes the access of other users from a log that existed already.
func restrictLog(file *os.File) error {
	const otherUsers = 0o007
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() || info.Mode()&otherUsers == 0 {
		return err
	}
	return file.Chmod(info.Mode() &^ otherUsers)
}

func (p *process) getPID() int { return p.command.Process.Pid }

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// sendSignal does nothing to a process that has exited.
func (p *process) sendSignal(signal syscall.Signal) { _ = p.command.Process.Signal(signal) }

// stop returns after the process has exited, on signal or else on SIGKILL after stopTimeout.
func (p *process) stop(signal syscall.Signal) {
	p.isExitExpected.Store(true)
	p.sendSignal(signal)
	p.setSlowdown(slowdown{})
	p.setPaused(false)
	defer time.AfterFunc(stopTimeout, func() { p.sendSignal(syscall.SIGKILL) }).Stop()
	<-p.exited
}

// pause returns once every thread of the process has stopped.
func (p *process) pause() {
	p.setPaused(true)
	for deadline := time.Now().Add(stopTimeout); !p.hasExited() && hasRunningThread(p.getPID()) && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

// describeExit returns the exit status of a process that has exited, and the end of its log.
func (p *process) describeExit() string {
	description := fmt.Sprintf("%s; the end of %s:\n", p.command.ProcessState, p.logFile)
	file, err := os.Open(p.logFile)
	if err != nil {
		return description + err.Error()
	}
	defer func() { _ = file.Close() }()
	_, err = file.Seek(-maxLogTailBytes, io.SeekEnd)
	isCut := err == nil
	tail, _ := io.ReadAll(file)
	if isCut {
		tail = tail[bytes.IndexByte(tail, '\n')+1:]
	}
	return description + string(bytes.TrimSpace(tail))
}
