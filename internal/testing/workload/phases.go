package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/history"
)

const (
	bulkRowCount    = 500
	bulkWorkerCount = 96
	// A step of LoadCatalog or ReadBack is retried every retryDelay until retryTimeout.
	retryDelay   = 100 * time.Millisecond
	retryTimeout = 90 * time.Second
)

// LoadCatalog writes every key of the catalog and waits until every region answers with them. It also
// deletes the keys that a larger catalog left in its stores, so that the history determines their state.
func (d *Driver) LoadCatalog(ctx context.Context) error {
	w := d.newWorker(0, 0)
	if err := w.deleteSurplusKeys(ctx); err != nil {
		return fmt.Errorf("replace the earlier catalog: %w", err)
	}
	catalog := d.ownCatalog
	startedAt, rowRate := time.Now(), float64(d.options.CatalogRowRate)/float64(max(1, d.options.Share.GeneratorCount))
	err := d.runInBatches(ctx, catalog.CountKeys(), nil, func(ctx context.Context, w *worker, start, end int) error {
		if rowRate > 0 && !watch.Sleep(ctx, time.Duration(float64(start)/rowRate*float64(time.Second))-time.Since(startedAt)) {
			return context.Cause(ctx)
		}
		// A retry has new values, because the checker recognizes a write by them.
		w.beginRequest(arrival{seed: uint64(start)})
		return w.commitWithRetries(ctx, func() {
			for ordinal := start; ordinal < end; ordinal++ {
				w.addNewValue(catalog.findRow(ordinal))
			}
		})
	})
	if err == nil {
		err = w.commitBarrier(ctx)
	}
	if err != nil {
		return fmt.Errorf("load the catalog: %w", err)
	}
	d.recorder.DeclareKnownState(w.write.Index)
	return w.waitForRegions(ctx, catalog)
}

// WaitForCatalog waits until every region answers with what the other generators have loaded.
func (d *Driver) WaitForCatalog(ctx context.Context) error {
	w := d.newWorker(0, 0)
	if err := w.commitBarrier(ctx); err != nil {
		return err
	}
	return w.waitForRegions(ctx, d.options.Catalog)
}

// deleteSurplusKeys keeps, in a marker key of each store, the largest item count that it has had.
func (w *worker) deleteSurplusKeys(ctx context.Context) error {
	if err := w.commitBarrier(ctx); err != nil {
		return err
	}
	catalog := w.ownCatalog
	var markers []history.Mutation
	var surplusKeys []string
	for _, store := range catalog.listStores() {
		markers = append(markers, history.Mutation{Key: formatStoreMarkerKey(store)})
	}
	for batchIndex, batch := range slices.Collect(slices.Chunk(markers, bulkRowCount)) {
		var keys []string
		for _, marker := range batch {
			keys = append(keys, marker.Key)
		}
		if err := w.readWithRetries(ctx, keys); err != nil {
			return err
		}
		for i := range batch {
			itemCount, _ := strconv.Atoi(string(w.read.Answers[i].Value)) // An absent marker counts as 0.
			batch[i].Value = strconv.AppendInt(nil, int64(max(itemCount, catalog.ItemCount)), 10)
			for item := catalog.ItemCount; item < itemCount; item++ {
				for t := range baseTableCount {
					surplusKeys = append(surplusKeys, row{table: t, store: catalog.getStore(batchIndex*bulkRowCount + i), item: item}.formatKey())
				}
			}
		}
		if err := w.commitWithRetries(ctx, func() { w.write.Mutations = append(w.write.Mutations, batch...) }); err != nil {
			return err
		}
		w.extraKeys = append(w.extraKeys, keys...)
	}
	w.extraKeys = append(w.extraKeys, surplusKeys...)
	return w.runInBatches(ctx, len(surplusKeys), nil, func(ctx context.Context, w *worker, start, end int) error {
		return w.commitWithRetries(ctx, func() { w.addDeletes(surplusKeys[start:end]) })
	})
}

// waitForRegions reads every table of every store in every region, at the session's floor.
func (w *worker) waitForRegions(ctx context.Context, catalog Catalog) error {
	var keys []string
	for _, store := range catalog.listStores() {
		for t := range tableCount {
			if w.isConfigured[t] {
				keys = append(keys, row{table: t, store: store}.formatKey())
			}
		}
	}
	for regionIndex := range w.options.Store.CountRegions() {
		if err := w.own.session.MoveTo(regionIndex); err != nil {
			return err
		}
		for batch := range slices.Chunk(keys, bulkRowCount) {
			if err := w.readWithRetries(ctx, batch); err != nil {
				return fmt.Errorf("wait for the catalog to reach every region: %w", err)
			}
		}
	}
	return nil
}

// ReadBack reads every key that the Driver has written, at or after its last write.
func (d *Driver) ReadBack(ctx context.Context) error {
	catalogKeyCount := len(d.isWritten)
	err := d.runInBatches(ctx, catalogKeyCount+len(d.extraKeys), (*worker).commitBarrier, func(ctx context.Context, w *worker, start, end int) error {
		var keys []string
		for ordinal := start; ordinal < end; ordinal++ {
			if ordinal >= catalogKeyCount {
				keys = append(keys, d.extraKeys[ordinal-catalogKeyCount])
			} else if d.isWritten[ordinal].Load() {
				keys = append(keys, d.options.Catalog.findRow(ordinal).formatKey())
			}
		}
		w.read.IsReadBack = true
		return w.readWithRetries(ctx, keys)
	})
	if err == nil {
		// The barriers are writes too, so their keys are read after the last one.
		w := d.newWorker(0, 0)
		w.read.IsReadBack = true
		if err = w.commitBarrier(ctx); err == nil {
			err = w.readWithRetries(ctx, listBarrierKeys(d.ownCatalog))
		}
	}
	if err != nil {
		return fmt.Errorf("read back the written keys: %w", err)
	}
	return nil
}

// runInBatches covers 0 to count with concurrent calls of run. Each worker first calls prepare, if any.
func (d *Driver) runInBatches(ctx context.Context, count int, prepare func(*worker, context.Context) error,
	run func(ctx context.Context, w *worker, start, end int) error,
) error {
	group, ctx := errgroup.WithContext(ctx)
	var claimedCount atomic.Int64
	for workerIndex := range min(d.options.Share.countBulkWorkers(), (count+bulkRowCount-1)/bulkRowCount) {
		group.Go(func() (err error) {
			w := d.newWorker(workerIndex, workerIndex%d.options.Store.CountRegions())
			if prepare != nil {
				err = prepare(w, ctx)
			}
			for err == nil {
				start := int(claimedCount.Add(bulkRowCount)) - bulkRowCount
				if start >= count {
					break
				}
				err = run(ctx, w, start, min(count, start+bulkRowCount))
			}
			return err
		})
	}
	return group.Wait()
}

// listBarrierKeys returns one key of each base table. None of them ever has a value.
func listBarrierKeys(catalog Catalog) (keys []string) {
	for t := range baseTableCount {
		keys = append(keys, row{table: t, store: catalog.FirstStore}.formatKey()+"-barrier")
	}
	return keys
}

// commitBarrier raises the floors of the worker's session above every acknowledged write.
func (w *worker) commitBarrier(ctx context.Context) error {
	return w.commitWithRetries(ctx, func() { w.addDeletes(listBarrierKeys(w.ownCatalog)) })
}

func (w *worker) addDeletes(keys []string) {
	for _, key := range keys {
		w.write.Mutations = append(w.write.Mutations, history.Mutation{Key: key, IsDelete: true})
	}
}

func (w *worker) commitWithRetries(ctx context.Context, addMutations func()) error {
	return retryUntilTimeout(ctx, func() error {
		w.resetWrite()
		addMutations()
		return w.sendWrite(ctx, w.own)
	})
}

// readWithRetries leaves the answers in w.read.
func (w *worker) readWithRetries(ctx context.Context, keys []string) error {
	if len(keys) == 0 {
		return nil
	}
	return retryUntilTimeout(ctx, func() error {
		w.read.Answers = w.read.Answers[:0]
		for _, key := range keys {
			w.read.Answers = append(w.read.Answers, history.Answer{Key: key})
		}
		if outcome := w.sendRead(ctx, w.own); outcome.status == history.StatusRefused {
			return errors.Join(errors.New("a key was refused"), outcome.err)
		}
		return nil
	})
}

// retryUntilTimeout does not retry an error that the request itself causes.
func retryUntilTimeout(ctx context.Context, attempt func() error) error {
	for start := time.Now(); ; {
		err := attempt()
		if err == nil || errors.Is(err, freshpath.ErrInvalid) || errors.Is(err, freshpath.ErrUnauthorized) {
			return err
		}
		if time.Since(start) >= retryTimeout {
			return fmt.Errorf("still failing after %v: %w", retryTimeout, err)
		}
		watch.Sleep(ctx, retryDelay)
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
}
