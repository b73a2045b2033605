package benchmark

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

func init() {
	registerCase("fills", "Misses filled per replica CPU second, against Get on a Pebble database in this process.", &fillsCase{})
}

type fillsCase struct {
	Keys       int `default:"2000000" help:"Number of keys."`
	ValueBytes int `default:"100" help:"Size of each value."`
	BatchKeys  int `default:"10" help:"Keys of one GetMany."`
}

// startLoadedCache is startSingleCache with every key written and read once.
func (h *Harness) startLoadedCache(ctx context.Context, flags datasetFlags, maxMemoryBytes int64) (*localcluster.Cluster, *server, error) {
	d, err := newDataset(flags.Keys, flags.ValueBytes, flags.ValueBytes)
	if err != nil {
		return nil, nil, err
	}
	plan, err := h.planCores(1)
	if err != nil {
		return nil, nil, err
	}
	cluster, cache, err := h.startSingleCache(ctx, maxMemoryBytes, plan)
	if err != nil {
		return nil, nil, err
	}
	return cluster, cache, cache.loadDataset(ctx, d)
}

// Run implements Case. The cache holds a few hundred of the keys, so nearly every read is a fill.
func (c *fillsCase) Run(ctx context.Context, h *Harness) error {
	cluster, cache, err := h.startLoadedCache(ctx, datasetFlags{Keys: c.Keys, ValueBytes: c.ValueBytes}, 64<<10)
	if err != nil {
		return err
	}
	client, err := h.dialContender(ctx, cache, 0)
	if err != nil {
		return err
	}
	db, err := h.loadPebble(cache.contents.dataset)
	if err != nil {
		return err
	}
	defer func() { _ = db.Close() }()
	replica := &server{pid: cluster.GetManifest().SelectNodes(topology.RoleReplica, "")[0].PID}
	load := readLoad{mode: mode{name: "GetMany"}, batchKeys: c.BatchKeys, trace: newTrace("uniform", c.Keys)}
	results, err := h.runAlternately(2, func(i int) (float64, error) {
		if i == 1 {
			return measurePebbleGets(db, cache.contents, load.trace, h.Duration)
		}
		result, _, err := h.measureCalls(ctx, client, replica, load, 128)
		return result.perCPUSecond, err
	})
	if err != nil {
		return err
	}
	ratios := results[0].divideBy(results[1])
	h.printHeader(fmt.Sprintf("Thousand keys per CPU second, median (range): %d uniform keys of %d B", c.Keys, c.ValueBytes), "replica", "Pebble Get", "ratio", "target")
	h.printRow(results[0].format(1000, 0), results[1].format(1000, 0), ratios.format(1, 2), formatTarget(ratios, 0.7))
	return nil
}

// loadPebble returns a database at its best: one level, no compression, and a warm cache of 1 GiB.
func (h *Harness) loadPebble(d dataset) (*pebble.DB, error) {
	options := &pebble.Options{CacheSize: 1 << 30, MemTableSize: 64 << 20, DisableWAL: true, FormatMajorVersion: pebble.FormatNewest, Logger: quietLogger{pebble.DefaultLogger}}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	db, err := pebble.Open(filepath.Join(h.workDirectory, "pebble"), options)
	if err != nil {
		return nil, err
	}
	var key, value []byte
	for keyIndex := uint32(0); int(keyIndex) < d.keyCount && err == nil; keyIndex++ {
		key, value = appendKey(key[:0], keyIndex), d.appendValue(value[:0], keyIndex, 0)
		err = db.Set(key, value, pebble.NoSync)
	}
	if err = cmp.Or(err, db.Compact(context.Background(), nil, []byte{0xff}, true)); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	iterator, err := db.NewIter(nil)
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	for isValid := iterator.First(); isValid; {
		isValid = iterator.Next()
	}
	return db, iterator.Close()
}

func measurePebbleGets(db *pebble.DB, expected *contents, keyTrace trace, duration time.Duration) (perCPUSecond float64, err error) {
	before, err := readUsage(os.Getpid())
	var key []byte
	keyCount := 0
	for deadline := time.Now().Add(duration); err == nil && time.Now().Before(deadline); {
		for _, keyIndex := range keyTrace.drawKeys(1000) {
			key = appendKey(key[:0], keyIndex)
			value, closer, getErr := db.Get(key)
			if getErr != nil {
				return 0, getErr
			}
			err = cmp.Or(err, expected.verifyValue(keyIndex, value), closer.Close())
			keyCount++
		}
	}
	after, usageErr := readUsage(os.Getpid())
	return float64(keyCount) / (after.cpuSeconds - before.cpuSeconds), cmp.Or(err, usageErr)
}

// quietLogger keeps Pebble's progress messages out of the report.
type quietLogger struct{ pebble.Logger }

func (quietLogger) Infof(string, ...any) {}
