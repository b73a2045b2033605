package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// firstPollInterval is how long a cache may take to become able to serve a new watch.
	firstPollInterval = 300 * time.Millisecond
	// minPollMargin is how long after its interval a poll is given up, if the state is about to expire.
	minPollMargin = 400 * time.Millisecond
	// firstRoundMargin is that of a new watch, until each cache has failed.
	firstRoundMargin = 700 * time.Millisecond
	// maxTransferDuration bounds how long large replies that keep arriving extend a poll.
	maxTransferDuration = 30 * time.Second
	// After all caches have failed, and between two attempts to leave one that is not fresh, a delay doubles
	// between these. It starts again when a cache returns.
	minWatchDelay, maxWatchDelay = 100 * time.Millisecond, 2 * time.Second
)

var errClosed = fmt.Errorf("%w: the client is closed", ErrUnavailable)

// ProbeCaches asks for an answer of any cache, unless it has had one within rowwatch.MaxInterval.
func (r *Router) ProbeCaches(ctx context.Context) {
	if r.MeasureSilence() >= rowwatch.MaxInterval && r.RefreshRoutes(ctx) == nil {
		r.probedAt.Store(int64(r.clock.Now()))
	}
}

// MeasureSilence returns the time since ProbeCaches last got an answer.
func (r *Router) MeasureSilence() time.Duration {
	if probedAt := r.probedAt.Load(); probedAt != 0 {
		return r.clock.Now().Sub(clock.Time(probedAt))
	}
	return freshness.UnknownAge
}

// Watcher keeps one watch open on some cache, and moves it when that fails, falls silent or lags. It belongs to one
// goroutine at a time.
type Watcher struct {
	Router *Router
	// Request has the targets and the options. The Watcher sets its other fields, and raises its Floor.
	Request rowwatch.Request
	// Interval, unless it is zero, shortens the time between two watermarks.
	Interval time.Duration
	// Tables holds that of each target, from Routes or later ones. The first watermark after a change has a reset.
	Tables []*discovery.Table
	Routes *RouteTable

	current *openWatch
	// last is the watermark of the last update.
	last lookup.Answer
	// candidates are the caches to try next, and lastPeer the one that was tried last.
	candidates []*routing.Peer
	lastPeer   *routing.Peer
	// failureCount and delayCount count since the last update, and peerCount is the number of caches to try.
	failureCount, delayCount, peerCount int
	// moveAt is when another cache is tried, while the current one is not fresh.
	moveAt    time.Time
	moveDelay time.Duration
	// reconnected is closed once a cache has returned since the delays last started.
	reconnected <-chan struct{}
	// hasLostState says that a failure or a refusal has followed the last answered watermark.
	hasLostState bool
	// maxReplyBytes is the size of the largest reply with rows or a state.
	maxReplyBytes int
}

type openWatch struct {
	// peer is of Router.watchPool.
	peer   *routing.Peer
	caller *wire.Caller
	id     uint64
	// clockMonitor is shared with the reads from the same cache.
	clockMonitor *freshness.ClockMonitor
}

func (o *openWatch) close() {
	if o != nil {
		poll := rowwatch.Poll{ID: o.id, IsClose: true}
		_, _ = o.caller.StartCall(discovery.MethodWatch, poll.AppendTo, func([]byte, error) {})
	}
}

// Close ends the watch on its cache.
func (w *Watcher) Close() {
	w.current.close()
	w.current = nil
}

// ResolveTables sets Tables, and binds the targets to their definitions.
func (w *Watcher) ResolveTables(ctx context.Context) error {
	routes, tables := w.Router.GetRoutes(), make([]*discovery.Table, len(w.Request.Targets))
	for i := range tables {
		target := &w.Request.Targets[i]
		var err error
		if tables[i], err = w.Router.ResolveTable(ctx, target.Key); err != nil {
			return &rowwatch.TargetError{Index: i, Err: err}
		}
		target.DefinitionID = tables[i].DefinitionID
	}
	w.Routes, w.Tables = routes, tables
	return nil
}

// ReadUpdate returns the next update. While no cache answers, those are refusals. An error ends the watch.
func (w *Watcher) ReadUpdate(ctx context.Context) (update rowwatch.Update, err error) {
	w.resetDelaysIfReconnected()
	if w.current != nil && !w.moveAt.IsZero() && time.Now().After(w.moveAt) {
		update = w.tryOtherCache(ctx)
	}
	if update.Steps == nil {
		update, err = w.pollCurrent(ctx)
	}
	switch {
	case ctx.Err() != nil:
		return rowwatch.Update{}, ctx.Err()
	case w.Router.isClosed.Load():
		return rowwatch.Update{}, errClosed
	case errors.Is(err, errReloadLimit):
		var refusal lookup.Answer
		refusal.RefuseWithCode(lookup.CodeOverloaded, err.Error())
		return rowwatch.Update{Steps: []rowwatch.Step{{Watermark: refusal}}}, nil
	case err != nil:
		return w.handleFailure(ctx, err)
	}
	w.failureCount, w.delayCount, w.last = 0, 0, *update.GetLastWatermark()
	// A load that has begun has its slot on the cache, and a final refusal ends none.
	w.hasLostState = w.last.State == lookup.StateRefused && !w.last.Code.IsFinal()
	switch {
	case w.last.State == lookup.StateInvalid:
		return rowwatch.Update{}, w.convertInvalidStep(&update.Steps[len(update.Steps)-1])
	case w.last.Code == lookup.CodeOtherDefinition:
		// Either the client or the cache has earlier settings.
		w.Close()
		_ = w.Router.RefreshRoutes(ctx) // After a failure the next attempt is refused too.
		if err := w.ResolveTables(ctx); errors.Is(err, ErrInvalid) {
			return rowwatch.Update{}, err
		}
	}
	for i := range update.Steps {
		w.Request.Floor = max(w.Request.Floor, update.Steps[i].Watermark.AsOf)
	}
	w.planMove()
	return update, nil
}

func (w *Watcher) resetDelaysIfReconnected() {
	if reconnected := w.Router.watchPool.WatchReconnections(); reconnected != w.reconnected {
		w.reconnected, w.delayCount, w.moveDelay, w.moveAt, w.candidates = reconnected, 0, 0, time.Time{}, nil
	}
}

func (w *Watcher) convertInvalidStep(step *rowwatch.Step) error {
	err := fmt.Errorf("%w: %s", ErrInvalid, step.Watermark.Reason)
	if step.Watermark.Code == lookup.CodeUnauthorized {
		err = fmt.Errorf("freshpath: %w", wire.UnauthorizedError(step.Watermark.Reason))
	}
	if len(step.Rows) == 1 && step.Rows[0].TargetIndex < len(w.Request.Targets) {
		return &rowwatch.TargetError{Index: step.Rows[0].TargetIndex, Err: err}
	}
	return err
}

func (w *Watcher) planMove() {
	status, _ := w.last.Classify(w.Router.clock.Now(), w.Request.Reserve)
	switch {
	case status == freshness.StatusFresh || w.last.State == lookup.StatePending || w.last.Code.IsFinal():
		w.moveAt, w.moveDelay, w.candidates = time.Time{}, 0, nil
	case w.moveAt.IsZero():
		w.moveAt = time.Now()
	}
}

func (w *Watcher) handleFailure(ctx context.Context, err error) (rowwatch.Update, error) {
	w.Close()
	w.last, w.hasLostState = lookup.Answer{}, true
	if w.failureCount++; w.failureCount >= w.peerCount {
		if errors.Is(err, wire.ErrUnauthorized) {
			return rowwatch.Update{}, fmt.Errorf("freshpath: %w", err)
		}
		delay := min(minWatchDelay<<min(w.delayCount/w.peerCount, 8), maxWatchDelay)
		w.delayCount++
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-w.reconnected:
		case <-ctx.Done():
		}
	}
	var refusal lookup.Answer
	refusal.Refuse("the watch has no cache: " + err.Error())
	return rowwatch.Update{Steps: []rowwatch.Step{{Watermark: refusal}}}, nil
}

// selectPeer goes through the caches of the first target's shard as a read does, but starts with another than lastPeer.
func (w *Watcher) selectPeer() *routing.Peer {
	if len(w.candidates) == 0 {
		finder := w.Router.NewRouteFinder()
		options := finder.FindRoute(string(w.Request.Targets[0].Key)).SelectReadOptions(finder.Slot)
		readPeers := options.Peers
		if !slices.ContainsFunc(readPeers, func(peer *routing.Peer) bool { return !w.Router.watchPool.GetPeer(peer.Address).IsSilent() }) {
			readPeers = slices.Concat(readPeers, options.BackupPeers)
		}
		var avoided []*routing.Peer
		for _, readPeer := range readPeers {
			peer := w.Router.watchPool.GetPeer(readPeer.Address)
			if peer == w.lastPeer || peer.IsSilent() || readPeer.IsEjected() {
				avoided = append(avoided, peer)
			} else {
				w.candidates = append(w.candidates, peer)
			}
		}
		w.candidates = append(w.candidates, avoided...)
		w.peerCount = len(w.candidates)
	}
	w.lastPeer, w.candidates = w.candidates[0], w.candidates[1:]
	return w.lastPeer
}

func (w *Watcher) pollCurrent(ctx context.Context) (update rowwatch.Update, err error) {
	if w.current == nil {
		margin := w.Router.options.ReadTimeout
		if w.failureCount <= w.peerCount && !w.Request.IsMerged {
			margin = min(margin, firstRoundMargin)
		}
		peer := w.selectPeer()
		if w.current, update, err = w.openWatch(ctx, peer, margin, false); errors.Is(err, errReloadLimit) {
			// Another cache would be behind the same link.
			w.current, w.candidates = nil, slices.Insert(w.candidates, 0, peer)
		}
		return update, err
	}
	interval, margin := firstPollInterval, w.Router.options.ReadTimeout
	if w.last.Code.IsFinal() {
		// No other cache is tried meanwhile.
		interval = rowwatch.MaxInterval
	}
	if status, age := w.last.Classify(w.Router.clock.Now(), 0); status != freshness.StatusRefused {
		ttl := w.last.Limits.ComputeTTL(status, age)
		interval = min(rowwatch.ComputeInterval(ttl, w.last.Limits.Budget), cmp.Or(w.Interval, rowwatch.MaxInterval))
		if status == freshness.StatusFresh && !w.Request.IsMerged {
			// The next cache gets the other half of the time until the state expires.
			margin = min(margin, max(minPollMargin, (ttl-interval)/2))
		}
	}
	return w.sendPoll(ctx, w.current, &rowwatch.Poll{ID: w.current.id, Interval: interval}, margin)
}

// tryOtherCache returns the first update of another cache, if that is fresh and replaces the current one.
func (w *Watcher) tryOtherCache(ctx context.Context) rowwatch.Update {
	if peer := w.selectPeer(); peer != w.current.peer {
		next, update, err := w.openWatch(ctx, peer, minPollMargin, true)
		if err == nil && update.GetLastWatermark().State <= lookup.StateAnswered {
			w.current.close()
			w.current = next
			return update
		}
		next.close()
	}
	w.lastPeer = w.current.peer
	w.moveDelay = min(max(2*w.moveDelay, minWatchDelay), maxWatchDelay)
	w.moveAt = time.Now().Add(w.moveDelay)
	return rowwatch.Update{}
}

// openWatch returns a nil watch if it has not reached the cache.
func (w *Watcher) openWatch(
	ctx context.Context, peer *routing.Peer, margin time.Duration, requiresFresh bool,
) (*openWatch, rowwatch.Update, error) {
	dialCtx, cancel := context.WithTimeout(ctx, margin)
	defer cancel()
	caller, err := peer.GetCaller(dialCtx)
	if err != nil {
		return nil, rowwatch.Update{}, err
	}
	opened := &openWatch{peer: peer, caller: caller, id: w.Router.lastWatchID.Add(1)}
	opened.clockMonitor = &w.Router.Pool.GetPeer(peer.Address).ClockMonitor
	poll := rowwatch.Poll{ID: opened.id, Interval: firstPollInterval, Request: w.Request}
	poll.Request.IsResumed, poll.Request.RequiresFreshStart = true, requiresFresh
	update, err := w.sendPoll(ctx, opened, &poll, margin)
	return opened, update, err
}

func (w *Watcher) sendPoll(
	ctx context.Context, opened *openWatch, poll *rowwatch.Poll, margin time.Duration,
) (rowwatch.Update, error) {
	release, err := w.admitPoll(ctx, opened.peer)
	if err != nil {
		return rowwatch.Update{}, err
	}
	defer release()
	ctx, cancel := opened.caller.WithTransferTimeout(ctx, poll.Interval+margin, margin, maxTransferDuration)
	defer cancel()
	// This keeps the connection from being closed as idle.
	opened.peer.FindCaller()
	sentAt := w.Router.clock.Now()
	payload, err := opened.caller.Call(ctx, discovery.MethodWatch, poll.AppendTo)
	if errors.Is(err, context.Canceled) {
		err = cmp.Or(context.Cause(ctx), err)
	}
	if errors.Is(err, context.DeadlineExceeded) {
		opened.peer.ReportOverdue()
	}
	if err != nil {
		return rowwatch.Update{}, err
	}
	update, err := rowwatch.DecodeUpdate(payload, sentAt, w.Router.clock.Now(), opened.clockMonitor)
	if err == nil && update.GetLastWatermark().State != lookup.StateRefused {
		w.maxReplyBytes = max(w.maxReplyBytes, len(payload))
	}
	return update, err
}
