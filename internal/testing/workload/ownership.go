package workload

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/testing/history"
)

// ErrForeignRows reports a store with rows that no Driver has written.
var ErrForeignRows = errors.New("the store has rows that the load generator has not written")

// formatStoreMarkerKey returns the key that a Driver writes before any other row of store.
func formatStoreMarkerKey(store int) string { return fmt.Sprintf("rec:{s%d}:catalog", store) }

// ClaimStores fails with ErrForeignRows unless each store of the Driver's share is empty, or has the marker of an
// earlier run. With writesMarkers it then marks the empty ones, as LoadCatalog otherwise does. The sessions of the
// Store must be PageReaders.
func (d *Driver) ClaimStores(ctx context.Context, writesMarkers bool) error {
	w, stores := d.newWorker(0, 0), d.ownCatalog.listStores()
	if err := w.commitBarrier(ctx); err != nil {
		return err
	}
	unmarked, err := w.listUnmarkedStores(ctx, stores)
	if err != nil {
		return err
	}
	if err := d.runInBatches(ctx, len(unmarked), (*worker).commitBarrier, func(ctx context.Context, w *worker, start, end int) error {
		for _, store := range unmarked[start:end] {
			if err := w.checkStoreIsEmpty(ctx, store); err != nil {
				return err
			}
		}
		return nil
	}); err != nil || !writesMarkers {
		return err
	}
	for _, store := range unmarked {
		d.extraKeys = append(d.extraKeys, formatStoreMarkerKey(store))
	}
	return d.runInBatches(ctx, len(unmarked), nil, func(ctx context.Context, w *worker, start, end int) error {
		return w.commitWithRetries(ctx, func() {
			for _, store := range unmarked[start:end] {
				w.write.Mutations = append(w.write.Mutations, history.Mutation{Key: formatStoreMarkerKey(store), Value: []byte("0")})
			}
		})
	})
}

func (w *worker) listUnmarkedStores(ctx context.Context, stores []int) (unmarked []int, _ error) {
	for batch := range slices.Chunk(stores, bulkRowCount) {
		var keys []string
		for _, store := range batch {
			keys = append(keys, formatStoreMarkerKey(store))
		}
		if err := w.readWithRetries(ctx, keys); err != nil {
			return nil, err
		}
		for i, store := range batch {
			if len(w.read.Answers[i].Value) == 0 {
				unmarked = append(unmarked, store)
			}
		}
	}
	return unmarked, nil
}

// checkStoreIsEmpty also accepts a store that a concurrent run has marked meanwhile.
func (w *worker) checkStoreIsEmpty(ctx context.Context, store int) error {
	for t := range baseTableCount {
		query := history.Page{Prefix: fmt.Sprintf("%s:{s%d}", tableNames[t], store), Limit: 1}
		var page freshpath.Page
		if err := retryUntilTimeout(ctx, func() (err error) {
			page, err = w.own.session.(PageReader).ReadPage(ctx, &query, "")
			return err
		}); err != nil {
			return fmt.Errorf("look for rows with prefix=%q: %w", query.Prefix, err)
		} else if len(page.Rows) == 0 {
			continue
		} else if err := w.commitBarrier(ctx); err != nil {
			return err
		}
		unmarked, err := w.listUnmarkedStores(ctx, []int{store})
		if len(unmarked) > 0 {
			return fmt.Errorf("%w, such as key=%.80q", ErrForeignRows, page.Rows[0].Key)
		}
		return err
	}
	return nil
}
