package workload

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/history"
)

const (
	maxWatchedKeys, maxWatchedPrefixes = 6, 2
	maxWatchDuration                   = 30 * time.Second
	// One watcher in slowWatcherPeriod pauses for up to maxWatcherPause after each state.
	slowWatcherPeriod = 4
	maxWatcherPause   = 300 * time.Millisecond
	// maxNoticeDelay is how long after its expiry a state may still be a watcher's last item.
	maxNoticeDelay = 250 * time.Millisecond
)

// Watchers are sessions that watch rows of the catalog. The history has each state as a read of its keys, and a page of
// each of its prefixes, at the moment of its label.
type Watchers struct {
	// StateCount counts the states, and StaleNoticeCount the errors for their age.
	StateCount, StaleNoticeCount atomic.Int64
	// StaleCount is the number of watchers whose last item is no fresh state.
	StaleCount atomic.Int64
	// LastNotice describes the last such item.
	LastNotice atomic.Value

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	failure    atomic.Pointer[error]
}

// StartWatchers runs count watchers on the clients of store, each of which now and then selects other rows.
func (d *Driver) StartWatchers(ctx context.Context, store *ClientStore, count int) *Watchers {
	watchers := &Watchers{}
	ctx, watchers.cancel = context.WithCancel(ctx)
	for i := range count {
		w := d.newWorker(i, i%store.regionCount)
		session := store.selectClient(w.regionIndex).NewSession()
		w.source.Seed(d.options.Seed, ^uint64(i))
		watchers.goroutines.Go(func() {
			for ctx.Err() == nil {
				if err := w.watchRows(ctx, watchers, session); err != nil {
					watchers.failure.Store(&err)
					return
				}
			}
		})
	}
	return watchers
}

// Stop returns an error if a watch has ended by itself, or has not reported that its state expired.
func (w *Watchers) Stop() error {
	w.cancel()
	w.goroutines.Wait()
	if err := w.failure.Load(); err != nil {
		return *err
	}
	return nil
}

// drawTargets selects keys of any tables and stores, and prefixes of the base tables and of card.
func (w *worker) drawTargets() (keys, prefixes []string, targets []freshpath.Target) {
	w.rows = w.rows[:0]
	for range 1 + w.random.IntN(maxWatchedKeys) {
		w.fillRows(table(w.random.IntN(int(tableCount))), w.drawStore(), len(w.rows)+1)
	}
	for i, next := range w.rows {
		key := next.formatKey()
		if tagEnd := strings.IndexByte(
			key,
			'}',
		) + 1; i < maxWatchedPrefixes && next.table <= tableCard &&
			w.random.IntN(2) == 0 {
			prefixes = append(prefixes, key[:tagEnd+w.random.IntN(len(key)-tagEnd+1)])
			targets = append(targets, freshpath.Prefix(prefixes[len(prefixes)-1]))
		} else {
			keys, targets = append(keys, key), append(targets, freshpath.Key(key))
		}
	}
	return keys, prefixes, targets
}

func (w *worker) watchRows(ctx context.Context, watchers *Watchers, session *freshpath.Session) error {
	keys, prefixes, targets := w.drawTargets()
	ctx, cancel := context.WithTimeout(ctx, time.Duration(w.random.Int64N(int64(maxWatchDuration))))
	defer cancel()
	var staleCount int64
	defer func() { watchers.StaleCount.Add(-staleCount) }()
	var noticeDueAt time.Time
	for state, err := range session.Watch(ctx, targets) {
		switch {
		case ctx.Err() != nil:
			return nil
		case err != nil && !errors.Is(err, freshpath.ErrStale):
			return fmt.Errorf("the watch of keys=%q prefixes=%q has ended: %w", keys, prefixes, err)
		case !noticeDueAt.IsZero() && time.Now().After(noticeDueAt):
			return fmt.Errorf("%v: a state of keys=%q prefixes=%q was the last item for duration=%v after its expiry",
				history.RuleBounded, keys, prefixes, time.Since(noticeDueAt)+maxNoticeDelay)
		case err != nil:
			watchers.StaleNoticeCount.Add(1)
		default:
			watchers.StateCount.Add(1)
			w.recordState(&state, keys, prefixes)
		}
		if w.index%slowWatcherPeriod == slowWatcherPeriod-1 {
			watch.Sleep(ctx, time.Duration(w.random.Int64N(int64(maxWatcherPause))))
		}
		previousCount := staleCount
		if staleCount, noticeDueAt = 1, (time.Time{}); err == nil && !state.Degraded {
			staleCount, noticeDueAt = 0, time.Now().Add(max(0, state.TTL-time.Since(state.MeasuredAt))+maxNoticeDelay)
		}
		if watchers.StaleCount.Add(staleCount - previousCount); staleCount > 0 {
			watchers.LastNotice.Store(
				fmt.Sprintf("watcher=%d time=%v age=%v error=%v", w.index, w.recorder.Now(), state.Age, err),
			)
		}
	}
	return nil
}

func (w *worker) recordState(state *freshpath.State, keys, prefixes []string) {
	measuredAt := w.recorder.ConvertTime(state.MeasuredAt)
	recordRows := func(page *history.Page, keys []string) {
		w.own.record.Begin()
		read := history.Read{
			Start:      measuredAt,
			End:        measuredAt,
			MeasuredAt: measuredAt,
			Page:       page,
			Scope:      history.ScopeBatch,
		}
		for _, key := range keys {
			row, isFound := state.Rows[key]
			answer := history.Answer{
				Key: key, Status: history.StatusFresh, Found: isFound, Value: row.Value, Version: row.Version,
				AsOf: state.AsOf, Age: state.Age,
			}
			if state.Degraded {
				answer.Status = history.StatusDegraded
			}
			read.Answers = append(read.Answers, answer)
		}
		w.own.record.RecordRead(&read)
	}
	if len(keys) > 0 {
		recordRows(nil, keys)
	}
	for _, prefix := range prefixes {
		page, rowKeys := history.Page{Prefix: prefix, Limit: len(state.Rows)}, slices.Sorted(maps.Keys(state.Rows))
		rowKeys = slices.DeleteFunc(rowKeys, func(key string) bool { return !strings.HasPrefix(key, prefix) })
		recordRows(&page, slices.Insert(rowKeys, 0, page.GetLabelKey()))
	}
}
