package verify

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	batchRowCount = 32
	// One in pageInterval reads of a base table is a page.
	pageInterval = 8
	// readInterval is the least time between two reads of one table from one cache.
	readInterval = 20 * time.Millisecond
	// A watch lasts watchDuration, and its state is checked at most once in watchCheckInterval.
	watchDuration      = 5 * time.Second
	watchCheckInterval = 500 * time.Millisecond
	maxWatchQueryBytes = 16 << 10
	// maxUnchargedWatchBytes of events cause an earlier check.
	maxUnchargedWatchBytes = 64 << 10
)

// cacheReads runs at most one read of one table on each cache, so that a slow cache delays no other.
type cacheReads struct {
	sync.WaitGroup
	isBusy []atomic.Bool
}

func (r *cacheReads) startRead(cacheIndex int, read func()) (isStarted bool) {
	if isStarted = r.isBusy[cacheIndex].CompareAndSwap(false, true); isStarted {
		r.Go(func() { defer r.isBusy[cacheIndex].Store(false); read() })
	}
	return isStarted
}

// callCache counts the failure of call, which reads rowCount rows of table, and reports whether it has succeeded.
func (a *audit) callCache(
	ctx context.Context, table *config.Table, cache *cacheNode, rowCount int, call func() error,
) bool {
	var err error
	if !cache.hasConfig.Load() {
		err = a.checkConfig(ctx, cache)
	}
	if err == nil {
		err = call()
	}
	switch reply, isReply := errors.AsType[*statusError](err); {
	case err == nil || ctx.Err() != nil:
	case isReply && reply.code == http.StatusServiceUnavailable:
		a.countRows(table, cache.Name, outcomeRefused, rowCount)
	default:
		cache.hasConfig.Store(false)
		a.recordFailure(table, cache.Name, rowCount, err)
	}
	return err == nil
}

func listHeldKeys(cache *cacheNode, rows []*rowHistory) (keys []string) {
	for _, row := range rows {
		if cache.Slots.Contains(row.slot) {
			keys = append(keys, row.key)
		}
	}
	return keys
}

// readSample reads each set of sampled rows from every cache that holds their slots.
func (a *audit) readSample(ctx context.Context, s *sample) {
	reads := cacheReads{isBusy: make([]atomic.Bool, len(a.caches))}
	defer reads.Wait()
	scans := make([]rangeScan, len(a.caches))
	hasPages := s.table.View == nil && a.document.GetClusterVersion() >= version.Ranges
	for tokenCount := 0; a.waitForTokens(ctx, tokenCount) && watch.Sleep(ctx, readInterval); {
		rows := s.sampleRows(batchRowCount, a.clock.Now(), s.table.Path.Limits.Budget)
		if tokenCount = 0; len(rows) == 0 {
			continue
		}
		pageRow := rows[rand.IntN(len(rows))]
		isPage := s.isOrdered ||
			hasPages && rand.IntN(pageInterval) == 0 && s.table.CheckPrefix([]byte(pageRow.prefix)) == nil
		for i, cache := range a.caches {
			keys := listHeldKeys(cache, rows)
			read, rowCount := func() { a.auditKeys(ctx, s, cache, keys) }, len(keys)
			if isPage {
				read = func() { a.auditPage(ctx, s, cache, &scans[i], pageRow.prefix) }
				rowCount = len(listHeldKeys(cache, []*rowHistory{pageRow})) * pageRowCount
			}
			if rowCount > 0 && reads.startRead(i, read) {
				tokenCount += rowCount
			}
		}
	}
}

func (a *audit) auditKeys(ctx context.Context, s *sample, cache *cacheNode, keys []string) {
	var answers []answer
	if a.callCache(ctx, s.table, cache, len(keys), func() (err error) {
		answers, err = cache.readKeys(ctx, keys)
		return err
	}) {
		a.auditAnswers(ctx, s, cache, answers, func(bool) *Violation { return checkSnapshot(answers) })
	}
}

// rangeScan follows the cursors of one range on one cache, so that the rows between its first and its last page are
// checked too. Every other page is a first one, so that a long range does not displace the others.
type rangeScan struct {
	// next has no cursor between two scans.
	next      pageRequest
	pageCount int
}

// readPage reads the next page of the scan, or the first one of prefix.
func (r *rangeScan) readPage(ctx context.Context, cache *cacheNode, prefix string) (page, pageRequest, error) {
	request := pageRequest{prefix: prefix, isReverse: rand.IntN(2) == 0}
	if r.pageCount++; r.next.cursor != "" && r.pageCount%2 == 0 {
		request, r.next = r.next, pageRequest{}
	}
	result, err := cache.readPage(ctx, request)
	if err == nil && r.next.cursor == "" && len(result.Rows) > 0 {
		r.next = request
		r.next.cursor, r.next.afterKey = result.NextCursor, result.Rows[len(result.Rows)-1].Key
	}
	return result, request, err
}

func (a *audit) auditPage(ctx context.Context, s *sample, cache *cacheNode, scan *rangeScan, prefix string) {
	var result page
	var request pageRequest
	if a.callCache(ctx, s.table, cache, 1, func() (err error) {
		result, request, err = scan.readPage(ctx, cache, prefix)
		return err
	}) {
		a.auditAnswers(ctx, s, cache, []answer{result.answer}, func(isDecidable bool) *Violation {
			if !isDecidable {
				return nil
			}
			return s.checkPageKeys(&result, request.prefix, request.isReverse)
		})
	}
}

// auditAnswers checks and counts the answers of one reply, and consumes tokens for its size. checkReply, if set,
// checks them together. It learns whether the reference has the as-of of the last one.
func (a *audit) auditAnswers(
	ctx context.Context, s *sample, cache *cacheNode, answers []answer, checkReply func(isDecidable bool) *Violation,
) {
	var violations []*Violation
	var last label
	var isDecidable bool
	counts := map[outcome]int{}
	for i := range answers {
		next := &answers[i]
		if next.isRefused() {
			counts[outcomeRefused] += max(1, len(next.Rows))
			continue
		} else if next.label != last {
			last, isDecidable = next.label, s.waitUntilDecidable(ctx, next.AsOf)
			violations = append(violations, a.auditAge(s, next))
		}
		if !isDecidable {
			counts[outcomeUndecided] += max(1, len(next.Rows))
			continue
		}
		counts[outcomeChecked] += max(1, len(next.Rows))
		for j := range next.Rows {
			violations = append(violations, s.checkRow(&next.Rows[j], next.AsOf))
		}
	}
	if checkReply != nil {
		violations = append(violations, checkReply(isDecidable))
	}
	violations = slices.DeleteFunc(violations, func(violation *Violation) bool { return violation == nil })
	for _, violation := range violations {
		violation.AsOf = cmp.Or(violation.AsOf, last.AsOf)
	}
	if !a.confirmViolations(ctx, s.table, cache, violations) {
		counts[outcomeUndecided] += counts[outcomeChecked]
		delete(counts, outcomeChecked)
	}
	for result, rowCount := range counts {
		a.countRows(s.table, cache.Name, result, rowCount)
	}
	a.waitForTokens(ctx, answers[0].byteCount/tokenBytes-counts[outcomeChecked])
}

func (a *audit) auditAge(s *sample, checked *answer) *Violation {
	minAge, laterIndex := s.commits.computeMinAge(uint64(checked.AsOf), checked.measuredAfter)
	a.recordAge(s.table, &checked.label, minAge)
	violation := checkLabel(&checked.label, s.table.Path, minAge, fmt.Sprint("index=", laterIndex))
	if violation != nil && len(checked.Rows) > 0 {
		violation.Key = checked.Rows[0].Key
	}
	return violation
}

// watchSample watches sampled keys on one cache after the other.
func (a *audit) watchSample(ctx context.Context, s *sample) {
	if s.isOrdered || len(a.caches) == 0 || a.document.GetClusterVersion() < version.Ranges {
		return
	}
	for i := rand.IntN(len(a.caches)); watch.Sleep(ctx, watchCheckInterval); i++ {
		cache := a.caches[i%len(a.caches)]
		// A key of another shard would make the cache follow that shard's stream.
		keys := listHeldKeys(cache, s.sampleRows(batchRowCount, a.clock.Now(), s.table.Path.Limits.Budget))
		for len(url.Values{"key": keys}.Encode()) > maxWatchQueryBytes {
			keys = keys[1:]
		}
		if len(keys) > 0 {
			a.callCache(ctx, s.table, cache, len(keys), func() error { return a.auditWatch(ctx, s, cache, keys) })
		}
	}
}

// auditWatch consumes tokens for the events of unchecked states too. It reads none meanwhile, so the cache merges them.
func (a *audit) auditWatch(ctx context.Context, s *sample, cache *cacheNode, keys []string) error {
	watchCtx, cancel := context.WithTimeout(ctx, watchDuration)
	defer cancel()
	var checkedAt time.Time
	byteCount := 0
	err := cache.watchKeys(watchCtx, keys, func(state *answer) bool {
		if byteCount += state.byteCount; time.Since(checkedAt) < watchCheckInterval && byteCount < maxUnchargedWatchBytes {
			return true
		}
		state.byteCount, byteCount, checkedAt = byteCount, 0, time.Now()
		a.auditAnswers(ctx, s, cache, []answer{*state}, nil)
		return a.waitForTokens(ctx, len(state.Rows))
	})
	if watchCtx.Err() != nil {
		return nil
	}
	return err
}
