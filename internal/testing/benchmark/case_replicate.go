package benchmark

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/HdrHistogram/hdrhistogram-go"
	"github.com/redis/rueidis"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

func init() {
	registerCase(
		"replicate",
		"In-process reads of the mix, against the client cache of rueidis on Valkey.",
		&replicateCase{},
	)
	registerCase(
		"replica-start",
		"Many clients that each replicate a store at once, beside other reads.",
		&replicaStartCase{},
	)
}

type replicateCase struct{ storeFlags }

// localReader reads keys, and returns the value of the first.
type localReader struct {
	name   string
	server *server
	write  func(key string, value []byte) error
	read   func(keys []string) ([]byte, error)
}

func (c *replicateCase) listReaders(ctx context.Context, h *Harness, s *loadedStores) ([]localReader, error) {
	replicating, err := h.dialClient(ctx, s.cache, 0)
	if err != nil {
		return nil, err
	}
	var prefixes []string
	for store := range c.Stores {
		prefixes = append(prefixes, workload.ListStorePrefixes(store)...)
	}
	if err := replicating.Replicate(ctx, prefixes); err != nil {
		return nil, err
	}
	h.printf("replicated: %d MiB\n", replicating.GetStatistics().ReplicatedBytes>>20)
	valkey, err := h.startPeer(ctx, "valkey", s.plan.server)
	if err != nil {
		return nil, err
	}
	var clients [2]rueidis.Client
	for i := range clients {
		options := rueidis.ClientOption{
			InitAddress:       []string{valkey.address},
			PipelineMultiplex: -1,
			CacheSizeEachConn: 1 << 30,
		}
		if clients[i], err = rueidis.NewClient(options); err != nil {
			return nil, err
		}
		h.addCleanup(clients[i].Close)
	}
	writer, tracking := clients[0], clients[1]
	setValue := func(key string, value []byte) error {
		return writer.Do(ctx, writer.B().Set().Key(key).Value(rueidis.BinaryString(value)).Build()).Error()
	}
	for key, value := range s.values {
		err = errors.Join(err, setValue(key, value))
	}
	session, buffer := replicating.NewSession(), new(freshpath.Buffer)
	getFirst := func(results []freshpath.Result, err error) ([]byte, error) {
		if err != nil {
			return nil, err
		}
		return results[0].Value, results[0].Err
	}
	return []localReader{
		{"Replicate, GetManyInto", s.cache, s.commitValue, func(keys []string) ([]byte, error) {
			return getFirst(session.GetManyInto(ctx, buffer, keys))
		}},
		{"Replicate, GetMany in a new session", s.cache, s.commitValue, func(keys []string) ([]byte, error) {
			return getFirst(replicating.NewSession().GetMany(ctx, keys))
		}},
		{"rueidis, cached MGET", valkey, setValue, func(keys []string) ([]byte, error) {
			values, err := tracking.DoCache(ctx, tracking.B().Mget().Key(keys...).Cache(), time.Hour).ToArray()
			if err != nil || values[0].IsNil() {
				return nil, err
			}
			return values[0].AsBytes()
		}},
	}, err
}

// Run implements Case.
func (c *replicateCase) Run(ctx context.Context, h *Harness) error {
	s, err := h.loadStores(ctx, c.storeFlags)
	if err != nil {
		return err
	}
	readers, err := c.listReaders(ctx, h, s)
	if err != nil {
		return err
	}
	figures := make([]struct{ rate, coreRate, median, tail, farTail, serverCores series }, len(readers))
	for range h.Runs {
		for i, reader := range readers {
			err := s.writeDuring(ctx, c.WriteRate, reader.write, func() error {
				// The first pass fills the client cache of rueidis.
				if _, err := s.readInLoop(reader, 0); err != nil {
					return err
				}
				if h.ProfileDir != "" {
					file, err := os.Create(filepath.Join(h.ProfileDir, fmt.Sprint("reader-", i, ".pprof")))
					if err := errors.Join(err, pprof.StartCPUProfile(file)); err != nil {
						return err
					}
					defer func() { pprof.StopCPUProfile(); _ = file.Close() }()
				}
				var latencies *hdrhistogram.Histogram
				startedAt, f := time.Now(), &figures[i]
				clientCores, serverCores := measureCores(
					reader.server,
					func() { latencies, err = s.readInLoop(reader, h.Duration) },
				)
				rate := float64(latencies.TotalCount()) / time.Since(startedAt).Seconds()
				f.rate, f.coreRate, f.serverCores = append(
					f.rate,
					rate,
				), append(
					f.coreRate,
					rate/clientCores,
				), append(
					f.serverCores,
					serverCores,
				)
				f.median, f.tail = append(
					f.median,
					float64(latencies.ValueAtPercentile(50)),
				), append(
					f.tail,
					float64(latencies.ValueAtPercentile(99)),
				)
				f.farTail = append(f.farTail, float64(latencies.ValueAtPercentile(99.9)))
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	h.printHeader(
		fmt.Sprintf(
			"One goroutine reads %d stores, at %d writes/s from the same process; median (range)",
			c.Stores,
			c.WriteRate,
		),
		"reader",
		"requests/s",
		"for each core of the process",
		"p50, µs",
		"p99, µs",
		"p99.9, µs",
		"server cores",
	)
	for i, f := range figures {
		h.printRow(
			readers[i].name,
			f.rate.format(1, 0),
			f.coreRate.format(1, 0),
			f.median.format(1000, 1),
			f.tail.format(1000, 1),
			f.farTail.format(1000, 0),
			f.serverCores.format(1, 2),
		)
	}
	return nil
}

// readInLoop sends every request at least once, and returns nanoseconds. It verifies one request in 64.
func (s *loadedStores) readInLoop(reader localReader, duration time.Duration) (*hdrhistogram.Histogram, error) {
	latencies, origin := hdrhistogram.New(1, time.Minute.Nanoseconds(), 2), time.Now()
	for i, elapsed := 0, time.Duration(0); i < len(s.requests) || elapsed < duration; i++ {
		// An application has just built its keys, so they are in the processor's cache.
		prefetch.LoadSlice(s.requests[(i+2)%len(s.requests)])
		for _, key := range s.requests[(i+1)%len(s.requests)] {
			prefetch.Load(unsafe.StringData(key))
		}
		keys := s.requests[i%len(s.requests)]
		value, err := reader.read(keys)
		// A card has the versions of its inputs, which the writes change.
		if i%64 == 0 && !strings.HasPrefix(keys[0], "card:") && string(value) != string(s.values[keys[0]]) {
			err = errors.Join(
				err,
				fmt.Errorf("key=%s has value=%.80q, expected %.80q", keys[0], value, s.values[keys[0]]),
			)
		}
		if err != nil {
			return latencies, err
		}
		previous := elapsed
		elapsed = time.Since(origin)
		_ = latencies.RecordValue(int64(elapsed - previous)) // Every read has a shorter timeout than the range.
	}
	return latencies, nil
}

type replicaStartCase struct {
	storeFlags
	Clients  int `default:"1000" help:"Clients, which each replicate one store."`
	ReadRate int `default:"2000" help:"Other reads per second."`
}

// Run implements Case.
func (c *replicaStartCase) Run(ctx context.Context, h *Harness) error {
	s, err := h.loadStores(ctx, c.storeFlags)
	if err != nil {
		return err
	}
	clients := make([]*freshpath.Client, c.Clients)
	for i := range clients {
		if clients[i], err = h.dialClient(ctx, s.cache, 0); err != nil {
			return err
		}
	}
	readCtx, stopReads := context.WithCancel(ctx)
	defer stopReads()
	var latencies latencyLog
	var staleCount atomic.Int64
	go runAtRate(readCtx, c.ReadRate, func(scheduledAt time.Time) {
		results, err := s.client.NewSession().GetMany(ctx, s.requests[rand.IntN(len(s.requests))])
		if latencies.recordSince(scheduledAt); err != nil || results[0].Err != nil || results[0].Degraded {
			staleCount.Add(1)
		}
	})
	h.printHeader(
		fmt.Sprintf("%d clients of one cache, at %d writes/s and %d other reads/s", c.Clients, c.WriteRate, c.ReadRate),
		"phase",
		"seconds",
		"cache cores",
		"cores of all clients",
		"reads",
		"not fresh",
		"read p99, ms",
		"replicated MiB",
	)
	var starts errgroup.Group
	wait := func() { watch.Sleep(ctx, h.Duration) }
	return s.writeDuring(ctx, c.WriteRate, s.commitValue, func() error {
		for _, phase := range []struct {
			name string
			run  func()
		}{{"before", wait}, {"start", func() {
			for i, client := range clients {
				starts.Go(func() error { return client.Replicate(ctx, workload.ListStorePrefixes(i%c.Stores)) })
			}
			err = starts.Wait()
		}}, {"after", wait}} {
			latencies.restart()
			staleCount.Store(0)
			startedAt, byteCount := time.Now(), int64(0)
			go func() { _ = h.saveProfile(ctx, s.cache, phase.name) }()
			clientCores, cacheCores := measureCores(s.cache, phase.run)
			reads := latencies.restart()
			for _, client := range clients {
				byteCount += client.GetStatistics().ReplicatedBytes
			}
			h.printf(
				"| %s | %.1f | %.2f | %.2f | %d | %d | %.1f | %d |\n",
				phase.name,
				time.Since(startedAt).Seconds(),
				cacheCores,
				clientCores,
				reads.TotalCount(),
				staleCount.Load(),
				float64(reads.ValueAtPercentile(99))/1000,
				byteCount>>20,
			)
		}
		return err
	})
}
