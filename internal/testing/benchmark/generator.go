package benchmark

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	maxReadBufferBytes = 64 << 10
	// replyTimeout is how long after a run its last replies may take.
	replyTimeout = 20 * time.Second
)

// readLoad describes the traffic of one run.
type readLoad struct {
	mode                       mode
	batchKeys, connectionCount int
	trace                      trace
	// name, if it is set, replaces the description.
	name string
	// writeRate is the number of keys that are rewritten each second meanwhile.
	writeRate int
}

func (l readLoad) describe() string {
	return cmp.Or(l.name, fmt.Sprintf("%s %d, %s", l.mode.name, l.batchKeys, l.trace.name))
}

// throughput is the outcome of one run. The units are those that the run counts, such as keys.
type throughput struct {
	perSecond, perCPUSecond float64
	// generatorCores is the number of cores that this process kept busy.
	generatorCores float64
}

// selectMode returns the closest equivalent of a freshpath read on s.
func (s *server) selectMode(requested mode) mode {
	switch {
	case s.name == nameMemcached:
		return modeMemcached
	case s.isPeer() && (requested.name == modeFMGet.name || requested.name == modeHTTPBatch.name):
		return modeMGet
	case s.isPeer() && requested.isHTTP:
		return modeGet
	default:
		return requested
	}
}

// dialConnection returns a connection that is closed when ctx ends.
func (s *server) dialConnection(ctx context.Context, address string, bufferBytes int) (*connection, error) {
	socket, err := (&net.Dialer{}).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() {
		// A reset leaves no port in TIME_WAIT.
		_ = socket.(*net.TCPConn).SetLinger(0)
		_ = socket.Close()
	})
	c := &connection{Conn: socket, reader: bufio.NewReaderSize(socket, bufferBytes), contents: s.contents}
	if s.access.TLSConfig != nil {
		err = c.authenticate(ctx, s.access)
	}
	return c, err
}

func (s *server) dialConnections(ctx context.Context, load readLoad) (connections []*connection, err error) {
	address := s.address
	if load.mode.isHTTP {
		address = s.httpAddress
	}
	connections = make([]*connection, load.connectionCount)
	for i := 0; i < len(connections) && err == nil; i++ {
		connections[i], err = s.dialConnection(ctx, address, min(maxReadBufferBytes, 1024+2*load.batchKeys*s.contents.maxValueBytes))
	}
	return connections, err
}

// runTasks runs tasks, and the writes of load, until measure returns. Tasks must then notice isStopped.
func (s *server) runTasks(ctx context.Context, load readLoad, runConnection func(c *connection, isStopped *atomic.Bool) error, measure func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tasks, ctx := errgroup.WithContext(ctx)
	connections, err := s.dialConnections(ctx, load)
	if err != nil {
		return err
	}
	var isStopped atomic.Bool
	stopWrites := make(chan struct{})
	if load.writeRate > 0 {
		tasks.Go(func() error { return s.streamWrites(ctx, load.trace, load.writeRate, stopWrites) })
	}
	for _, c := range connections {
		tasks.Go(func() error { return runConnection(c, &isStopped) })
	}
	err = measure(ctx)
	isStopped.Store(true)
	close(stopWrites)
	defer time.AfterFunc(replyTimeout, cancel).Stop()
	if err = cmp.Or(tasks.Wait(), err); err != nil {
		return fmt.Errorf("%s: %s: %w", s.name, load.describe(), err)
	}
	return nil
}

// measureReads saturates s, closed loop: each connection has one batch in flight. A refusal fails the run.
func (h *Harness) measureReads(ctx context.Context, s *server, load readLoad) (result throughput, err error) {
	load.mode = s.selectMode(load.mode)
	var keyCount, answeredConnectionCount atomic.Int64
	runConnection := func(c *connection, isStopped *atomic.Bool) error {
		var request []byte
		for isFirst := true; !isStopped.Load(); isFirst = false {
			keyIndexes := load.trace.drawKeys(load.batchKeys)
			request = load.mode.appendRequest(request[:0], keyIndexes)
			if _, err := c.Write(request); err != nil {
				return err
			}
			if err := load.mode.verifyReply(c, keyIndexes); err != nil {
				return err
			}
			keyCount.Add(int64(len(keyIndexes)))
			if isFirst {
				answeredConnectionCount.Add(1)
			}
		}
		return nil
	}
	err = s.runTasks(ctx, load, runConnection, func(ctx context.Context) (err error) {
		// A server may set a connection up when it accepts it or at its first request. Neither is measured.
		for answeredConnectionCount.Load() < int64(load.connectionCount) && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		result, err = h.measureThroughput(ctx, s, strings.NewReplacer(",", "", " ", "-").Replace(load.describe()), keyCount.Load)
		return err
	})
	return result, err
}

// measureThroughput waits through the warm-up and one run, and relates the growth of getCount to the
// time and to the CPU time of s.
func (h *Harness) measureThroughput(ctx context.Context, s *server, runName string, getCount func() int64) (throughput, error) {
	watch.Sleep(ctx, h.Warmup)
	var profile errgroup.Group
	profile.Go(func() error { return h.saveProfile(ctx, s, runName) })
	startUsage, startErr := s.readUsage()
	ownStartUsage, _ := readUsage(os.Getpid())
	startCount, startedAt := getCount(), time.Now()
	watch.Sleep(ctx, h.Duration)
	count, elapsed := float64(getCount()-startCount), time.Since(startedAt)
	endUsage, endErr := s.readUsage()
	result := throughput{perSecond: count / elapsed.Seconds(), perCPUSecond: count / (endUsage.cpuSeconds - startUsage.cpuSeconds)}
	ownEndUsage, ownErr := readUsage(os.Getpid())
	result.generatorCores = (ownEndUsage.cpuSeconds - ownStartUsage.cpuSeconds) / elapsed.Seconds()
	return result, cmp.Or(ctx.Err(), startErr, endErr, ownErr, profile.Wait())
}
