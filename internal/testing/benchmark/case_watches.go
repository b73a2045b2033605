package benchmark

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/tidwall/gjson"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase(
		"watches",
		"Many HTTP connections that watch orders, or poll them each second, on one core.",
		&watchesCase{},
	)
}

type watchesCase struct {
	Connections int           `default:"10000" help:"HTTP connections."`
	Keys        int           `default:"5" help:"Keys of each connection."`
	Caches      int           `default:"1" help:"Caches that share the core. Each takes up to a fifth of the file limit in watches."`
	WriteRate   int           `default:"1000" help:"Writes of those keys per second."`
	ReadRate    int           `default:"2000" help:"Other reads per second, of ten keys."`
	Budget      time.Duration `default:"2s" help:"The budget of the keys."`
}

func formatOrderKey(keyIndex int) string { return fmt.Sprintf("order:{u%d}:status", keyIndex) }

// latencyLog is a histogram of microseconds for concurrent use.
type latencyLog struct {
	mutex     sync.Mutex
	histogram *hdrhistogram.Histogram
}

func (l *latencyLog) recordSince(startedAt time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.histogram != nil {
		_ = l.histogram.RecordValue(time.Since(startedAt).Microseconds()) // The range is an hour.
	}
}

// restart returns the latencies since the last call.
func (l *latencyLog) restart() (earlier *hdrhistogram.Histogram) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	earlier, l.histogram = l.histogram, newLatencyHistogram()
	return earlier
}

// runAtRate starts request, open loop, until ctx ends.
func runAtRate(ctx context.Context, rate int, request func(scheduledAt time.Time)) {
	var requests sync.WaitGroup
	defer requests.Wait()
	due := time.Now()
	for ; rate > 0 && watch.Sleep(ctx, time.Until(due)); due = due.Add(time.Second / time.Duration(rate)) {
		scheduledAt := due
		requests.Go(func() { request(scheduledAt) })
	}
}

func sumCPUSeconds(pids []int) (total float64) {
	for _, pid := range pids {
		used, _ := readUsage(pid) // A process that has exited fails the requests.
		total += used.cpuSeconds
	}
	return total
}

// watchRun is one measurement. Each value is the time at which its commit was scheduled.
type watchRun struct {
	*watchesCase
	client                   *freshpath.Client
	caches                   []localcluster.ManifestNode
	startedAt                time.Time
	changes, reads           latencyLog
	readyCount, failureCount atomic.Int64
}

// Run implements Case.
func (c *watchesCase) Run(ctx context.Context, h *Harness) error {
	plan, err := h.planCores(1)
	if err != nil {
		return err
	}
	shape := localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: c.Caches}
	configuration := fmt.Sprintf("paths:\n  orders: {tables: [order], budget: %v, policy: escalate}\n", c.Budget)
	cluster, err := h.startCluster(ctx, shape, configuration, plan)
	if err != nil {
		return err
	}
	caches, pids := cluster.GetManifest().SelectNodes(topology.RoleCache, ""), []int(nil)
	for _, cache := range caches {
		pids, err = append(pids, cache.PID), errors.Join(err, pinProcess(cache.PID, plan.server))
	}
	measured := &server{name: nameFreshpath, address: caches[0].RESPAddress, httpAddress: caches[0].HTTPAddress}
	client, dialErr := h.dialClient(ctx, measured, 0)
	if err := errors.Join(err, dialErr); err != nil {
		return err
	}
	modes := []struct {
		name    string
		connect func(*watchRun, net.Conn, []string) error
	}{{"no connections", nil}, {"watching", (*watchRun).watchKeys}, {"polling", (*watchRun).pollKeys}}
	figures := make([]struct{ cores, count, median, tail, readTail, failures, memory series }, len(modes))
	for range h.Runs {
		for i, mode := range modes {
			r, f := &watchRun{watchesCase: c, client: client, caches: caches, startedAt: time.Now()}, &figures[i]
			err := r.runLoad(ctx, h, mode.connect, func() {
				r.changes.restart()
				r.reads.restart()
				failureCount, cpuSeconds := r.failureCount.Load(), sumCPUSeconds(pids)
				go func() { _ = h.saveProfile(ctx, measured, mode.name) }()
				watch.Sleep(ctx, h.Duration)
				changes, residentBytes := r.changes.restart(), uint64(0)
				f.cores = append(f.cores, (sumCPUSeconds(pids)-cpuSeconds)/h.Duration.Seconds())
				f.count, f.failures = append(
					f.count,
					float64(changes.TotalCount()),
				), append(
					f.failures,
					float64(r.failureCount.Load()-failureCount),
				)
				f.median, f.tail = append(
					f.median,
					float64(changes.ValueAtPercentile(50)),
				), append(
					f.tail,
					float64(changes.ValueAtPercentile(99)),
				)
				for _, pid := range pids {
					used, _ := readUsage(pid)
					residentBytes += used.residentBytes
				}
				f.readTail, f.memory = append(
					f.readTail,
					float64(r.reads.restart().ValueAtPercentile(99)),
				), append(
					f.memory,
					float64(residentBytes),
				)
			})
			if err != nil {
				return err
			}
		}
	}
	h.printHeader(fmt.Sprintf(
		"%d keys on %d connections, %d writes/s and %d other reads/s; median (range)",
		c.Connections*c.Keys,
		c.Connections,
		c.WriteRate,
		c.ReadRate,
	), "clients", "cache cores", "resident MiB", "changes seen",
		"commit to change p50, ms", "p99, ms", "read p99, ms", "stale or failed")
	for i, f := range figures {
		h.printRow(
			modes[i].name,
			f.cores.format(1, 2),
			f.memory.format(1<<20, 0),
			f.count.format(1, 0),
			f.median.format(1000, 1),
			f.tail.format(1000, 1),
			f.readTail.format(1000, 1),
			f.failures.format(1, 0),
		)
	}
	return nil
}

// runLoad calls measure once every connection has its first rows.
func (r *watchRun) runLoad(
	ctx context.Context, h *Harness, connect func(*watchRun, net.Conn, []string) error, measure func(),
) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	keyCount, connectionCount := r.Connections*r.Keys, 0
	for ; connect != nil && connectionCount < r.Connections && watch.Sleep(ctx, 0); connectionCount++ {
		keys, address := make([]string, r.Keys), r.caches[connectionCount%len(r.caches)].HTTPAddress
		for i := range keys {
			keys[i] = formatOrderKey(connectionCount*r.Keys + i)
		}
		group.Go(func() error {
			// The connections are spread over the seconds, as those of browsers are.
			watch.Sleep(ctx, rand.N(3*time.Second))
			socket, err := net.Dial("tcp", address)
			if err == nil {
				defer context.AfterFunc(ctx, func() { _ = socket.Close() })()
				err = connect(r, socket, keys)
			}
			if ctx.Err() != nil {
				return nil
			}
			return err
		})
	}
	group.Go(func() error {
		runAtRate(ctx, r.WriteRate, func(at time.Time) { r.writeKey(ctx, keyCount, at) })
		return nil
	})
	group.Go(func() error {
		runAtRate(ctx, r.ReadRate, func(at time.Time) { r.readKeys(ctx, keyCount, at) })
		return nil
	})
	for r.readyCount.Load() < int64(connectionCount) && watch.Sleep(ctx, 100*time.Millisecond) {
		continue
	}
	if watch.Sleep(ctx, 2*time.Second+h.Warmup) {
		measure()
	}
	cancel()
	// The cache finds a closed watch at its second write.
	defer time.Sleep(3 * time.Second)
	return group.Wait()
}

func (r *watchRun) writeKey(ctx context.Context, keyCount int, scheduledAt time.Time) {
	write := freshpath.Set(formatOrderKey(rand.IntN(keyCount)), strconv.AppendInt(nil, scheduledAt.UnixNano(), 10))
	if _, err := r.client.NewSession().Commit(ctx, write); err != nil {
		r.failureCount.Add(1)
	}
}

func (r *watchRun) readKeys(ctx context.Context, keyCount int, scheduledAt time.Time) {
	keys := make([]string, 10)
	for i := range keys {
		keys[i] = formatOrderKey(rand.IntN(min(keyCount, 1000)))
	}
	if results, err := r.client.NewSession().GetMany(ctx, keys); err != nil || results[0].Err != nil {
		r.failureCount.Add(1)
	}
	r.reads.recordSince(scheduledAt)
}

func (r *watchRun) recordValue(value gjson.Result) {
	if committedAt := time.Unix(0, value.Int()); committedAt.After(r.startedAt) {
		r.changes.recordSince(committedAt)
	}
}

func (r *watchRun) watchKeys(socket net.Conn, keys []string) error {
	_, _ = fmt.Fprintf(
		socket,
		"GET /v1/watch?key=%s HTTP/1.0\r\n\r\n",
		strings.Join(keys, "&key="),
	) // The read fails too.
	lines := bufio.NewScanner(socket)
	if lines.Buffer(make([]byte, 512), 1<<20); !lines.Scan() || !strings.Contains(lines.Text(), " 200 ") {
		return fmt.Errorf("the watch was refused: %s", lines.Text())
	}
	var expiresAt time.Time
	var values []gjson.Result
	for lines.Scan() {
		switch data, isData := bytes.CutPrefix(lines.Bytes(), []byte("data: ")); {
		case !isData:
		case bytes.HasPrefix(data, []byte(`{"key"`)):
			values = append(values, gjson.GetBytes(data, "value"))
		default:
			if expiresAt.IsZero() {
				r.readyCount.Add(1)
			} else if time.Now().After(expiresAt) {
				r.failureCount.Add(1)
			}
			for _, value := range values {
				r.recordValue(value)
			}
			values, expiresAt = values[:0], time.Now().
				Add(time.Duration(gjson.GetBytes(data, "ttl_ms").Int())*time.Millisecond)
		}
	}
	return errors.Join(errors.New("the watch has ended"), lines.Err())
}

func (r *watchRun) pollKeys(socket net.Conn, keys []string) error {
	body := `{"keys":["` + strings.Join(keys, `","`) + `"]}`
	request := fmt.Appendf(
		nil,
		"POST /v1/read HTTP/1.1\r\nHost: 127.0.0.1\r\nContent-Length: %d\r\n\r\n%s",
		len(body),
		body,
	)
	replies, seenValues := bufio.NewReader(socket), make([]int64, len(keys))
	r.readyCount.Add(1)
	for due := time.Now(); ; due = due.Add(time.Second) {
		time.Sleep(time.Until(due))
		_, _ = socket.Write(request) // The read fails too.
		response, err := http.ReadResponse(replies, nil)
		if err != nil {
			return err
		}
		document, err := io.ReadAll(response.Body)
		if err := errors.Join(err, response.Body.Close()); err != nil {
			return err
		}
		if bytes.Count(document, []byte(`"fresh"`)) != len(keys) {
			r.failureCount.Add(1)
			continue
		}
		for i, value := range gjson.GetBytes(document, "results.#.value").Array() {
			if value.Int() != seenValues[i] {
				seenValues[i] = value.Int()
				r.recordValue(value)
			}
		}
	}
}
