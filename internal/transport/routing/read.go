package routing

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const maxPooledRequestBytes = 64 << 10

// ReadOptions control one Read.
type ReadOptions struct {
	// Peers are the candidates in order of preference. Ejected ones are tried last.
	Peers []*Peer
	// RemotePeerCount says that the last Peers are in other regions. They are ranked by round trip, and
	// precede the rest of the others after maxLocalAttempts.
	RemotePeerCount int
	// HedgeDelay, plus its round trip, is how long a peer may stay silent before the next is asked too.
	HedgeDelay time.Duration
	Timeout    time.Duration
	// MaxReplies is how many peers may reply without a final answer before Read gives up.
	MaxReplies int
	// IsFinal reports whether an answered item needs no other peer. Nil accepts every answer.
	IsFinal func(item *lookup.Item) bool
	// RequiresFresh makes only an answer within its own budget final. The retry of any other is not
	// limited as a hedge is. It skips the peers on which such retries keep failing.
	RequiresFresh bool
	// IsSearch says that the keys need a floor or an age that few peers may have, so one that loses is not ejected.
	IsSearch bool
}

// Read answers or refuses the items of batch at itemIndexes. An item keeps the
// youngest answer at or above its floor; values are in memory of their own. Concurrent reads of
// disjoint items of one batch are safe.
func (p *Pool) Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions) {
	p.StartRead(ctx, batch, itemIndexes, options, nil).Finish()
}

// StartRead sends the first request of a Read. The caller must call Finish. If replyBuffer is not nil,
// values can alias it, and it keeps the memory for the next read.
func (p *Pool) StartRead(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions, replyBuffer *[]byte) *HedgedRead {
	r := p.acquireRead(options)
	if replyBuffer != nil {
		r.lentMemory = (*replyBuffer)[:0]
	}
	r.beginProgress(ctx, batch, itemIndexes, options, replyBuffer)
	r.isEnded = !r.startAttempt(false)
	return r
}

func (p *Pool) acquireRead(options *ReadOptions) *HedgedRead {
	if p.hedgeDebt.Load() > 0 {
		p.hedgeDebt.Add(-1)
	}
	r, _ := p.idleReads.Get().(*HedgedRead)
	if r == nil || cap(r.events) <= len(options.Peers) {
		r = &HedgedRead{pool: p, events: make(chan attemptEvent, len(options.Peers)+1)}
		r.firstRequest.Callback = r.receiveFirstReply
	}
	return r
}

func (r *HedgedRead) release() {
	if r.lentMemory = nil; cap(r.firstRequest.Payload) <= maxPooledRequestBytes {
		r.pool.idleReads.Put(r)
	}
}

func (r *HedgedRead) beginProgress(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions, replyBuffer *[]byte) {
	r.readProgress = readProgress{
		ctx: ctx, batch: batch, options: *options, replyBuffer: replyBuffer, openIndexes: itemIndexes, startedAt: time.Now(), failure: "no node holds the key",
	}
	if replyBuffer != nil {
		// The memory returns only with the reply, because a late one can still be copied into it.
		*replyBuffer = nil
	}
}

// HedgedRead is a Read in progress. One that its first peer answers in time uses no timer and no
// goroutine, and allocates only the reply.
type HedgedRead struct {
	pool *Pool
	// events has room for the first attempt's alarm and for one other event from each attempt.
	events       chan attemptEvent
	firstRequest wire.ReadRequest
	// lentMemory receives the first attempt's reply.
	lentMemory []byte
	attempts   []attempt
	readProgress
}

type readProgress struct {
	ctx         context.Context
	batch       *lookup.Batch
	options     ReadOptions
	replyBuffer *[]byte
	// openIndexes are the items without a final answer. The slice is replaced, never modified.
	openIndexes []int
	// timer is nil while the first attempt's alarm stands in for it.
	timer      *time.Timer
	hedgeDelay time.Duration
	startedAt  time.Time
	replyCount int
	// failure is the reason to give for items that no peer answered.
	failure              string
	isEnded, hasTimedOut bool
	// isPolling says that timer only checks whether the open attempts' peers are alive.
	isPolling bool
}

type attempt struct {
	peer        *Peer
	caller      *wire.Caller
	request     *wire.ReadRequest
	sentAt      clock.Time
	itemIndexes []int
	// overdueAt is zero until the attempt's hedge delay has passed. seenReplyCount is the caller's count of replies then.
	overdueAt      time.Time
	seenReplyCount uint64
	// isRetry says that an earlier peer had replied when the attempt began.
	isRetry, isDone bool
}

// attemptEvent is a finished dial (caller), a reply (payload), or an alarm or a failure (err).
type attemptEvent struct {
	attemptIndex int
	caller       *wire.Caller
	payload      []byte
	err          error
}

func (r *HedgedRead) receiveFirstReply(payload []byte, err error) {
	r.events <- attemptEvent{payload: append(r.lentMemory, payload...), err: err}
}

func (r *HedgedRead) buildCallback(attemptIndex int) wire.Callback {
	events := r.events
	return func(payload []byte, err error) {
		events <- attemptEvent{attemptIndex: attemptIndex, payload: slices.Clone(payload), err: err}
	}
}

// Advance waits for the next reply or timeout, acts on it, and reports whether the read has ended.
func (r *HedgedRead) Advance() (isEnded bool) {
	if r.isEnded {
		return true
	}
	canceled := r.ctx.Done()
	if canceled == nil && r.timer == nil {
		r.handleEvent(<-r.events)
		return r.isEnded
	}
	var timerFired <-chan time.Time
	if r.timer != nil {
		timerFired = r.timer.C
	}
	select {
	case event := <-r.events:
		r.handleEvent(event)
	case <-timerFired:
		r.handleSilence()
	case <-canceled:
		r.failure, r.isEnded = r.ctx.Err().Error(), true
	}
	return r.isEnded
}

// Finish waits until every item is answered or refused. r must not be used afterwards.
func (r *HedgedRead) Finish() {
	for isEnded := false; !isEnded; {
		isEnded = r.Advance()
	}
	isReusable := true
	for i := range r.attempts {
		if attempt := &r.attempts[i]; !attempt.isDone {
			isAbandoned := attempt.caller != nil && attempt.caller.AbandonRead(attempt.request)
			isReusable = isReusable && isAbandoned
			if r.hasTimedOut {
				attempt.peer.recordLoss()
			}
		}
	}
	for _, i := range r.openIndexes {
		if r.batch.Items[i].State == lookup.StatePending {
			r.batch.Items[i].Refuse(r.failure)
		}
	}
	if r.timer != nil {
		r.timer.Stop()
	}
	if isReusable && len(r.events) == 0 {
		clear(r.attempts)
		r.attempts, r.readProgress = r.attempts[:0], readProgress{}
		r.release()
	}
}

func (r *HedgedRead) handleEvent(event attemptEvent) {
	switch {
	case event.caller != nil:
		r.sendRequest(event.attemptIndex, event.caller)
		return
	case event.err != nil && errors.Is(event.err, wire.ErrOverdue):
		r.attempts[0].peer.ReportOverdue()
		r.handleSilence()
		return
	}
	err := r.handleReply(&event)
	if err != nil {
		r.failure = err.Error()
	}
	if r.isEnded = len(r.openIndexes) == 0; r.isEnded {
		return
	}
	// Moving the excess of an overload to another peer would overload that one too.
	mayContinue := r.replyCount < r.options.MaxReplies && !errors.Is(err, wire.ErrOverloaded)
	if mayContinue && (err != nil || r.options.RequiresFresh || r.pool.admitHedge()) && r.startAttempt(r.replyCount > 0) {
		return
	}
	r.isEnded = !slices.ContainsFunc(r.attempts, func(a attempt) bool { return !a.isDone && (r.replyCount == 0 || !a.peer.IsEjected()) })
	if !r.isEnded {
		r.waitForOpenAttempts()
	}
}

func (r *HedgedRead) startAttempt(isRetry bool) (isStarted bool) {
	peer := r.selectPeer(isRetry)
	if peer == nil {
		return false
	}
	attemptIndex, caller := len(r.attempts), peer.FindCaller()
	r.attempts = append(r.attempts, attempt{peer: peer, isRetry: isRetry})
	r.hedgeDelay = r.options.HedgeDelay + peer.GetRoundTrip()
	if attemptIndex == 0 {
		r.hedgeDelay, r.firstRequest.MaxAlarmDelay = r.pool.computeHedgeDelays(&r.options, peer)
		r.firstRequest.AlarmDelay = r.hedgeDelay
	}
	if attemptIndex > 0 || caller == nil {
		r.setTimer(r.hedgeDelay)
	}
	if caller != nil {
		r.sendRequest(attemptIndex, caller)
		return true
	}
	ctx, events := r.ctx, r.events
	go func() {
		caller, err := peer.GetCaller(ctx)
		events <- attemptEvent{attemptIndex: attemptIndex, caller: caller, err: err}
	}()
	return true
}

func (r *HedgedRead) sendRequest(attemptIndex int, caller *wire.Caller) {
	attempt := &r.attempts[attemptIndex]
	attempt.caller, attempt.itemIndexes, attempt.sentAt = caller, r.openIndexes, r.pool.clock.Now()
	request := &r.firstRequest
	if r.timer != nil {
		request = &wire.ReadRequest{Callback: r.buildCallback(attemptIndex)}
	}
	request.Payload = r.batch.AppendRequest(request.Payload[:0], attempt.itemIndexes)
	if caller.Peer.Revision >= wire.RevisionWriteFloors {
		request.Payload = lookup.AppendWriteFloors(request.Payload, r.batch.WriteFloors)
	}
	attempt.request = request
	caller.QueueRead(request)
}

func (r *HedgedRead) handleReply(event *attemptEvent) error {
	attempt := &r.attempts[event.attemptIndex]
	attempt.isDone = true
	err := event.err
	if event.attemptIndex == 0 && r.replyBuffer != nil {
		*r.replyBuffer = event.payload
	}
	if err == nil {
		err = lookup.DecodeResponse(event.payload, len(attempt.itemIndexes), attempt.sentAt, func(position int, answer lookup.Answer) {
			mergeAnswer(&r.batch.Items[attempt.itemIndexes[position]], &answer)
		})
	}
	if err != nil {
		if !errors.Is(err, wire.ErrOverloaded) {
			attempt.peer.recordLoss()
		}
		return err
	}
	r.replyCount++
	var openIndexes []int
	now := r.pool.clock.Now()
	for _, i := range r.openIndexes {
		if !r.isFinal(&r.batch.Items[i], now) {
			openIndexes = append(openIndexes, i)
		}
	}
	r.openIndexes = openIndexes
	isWin := len(openIndexes) == 0 && !slices.ContainsFunc(attempt.itemIndexes, func(i int) bool { return r.batch.Items[i].State == lookup.StateRefused })
	if attempt.isRetry {
		attempt.peer.retries.recordOutcome(isWin)
	}
	if !isWin {
		if slices.ContainsFunc(attempt.itemIndexes, func(i int) bool { return r.batch.Items[i].Code == lookup.CodeNoToken }) {
			attempt.peer.noTokenAt.Store(uint64(freshness.NewMoment(now)))
		}
		return nil
	}
	attempt.peer.recordWin()
	// A win by a peer that was slow too is a sign of an overload, which an ejection would make worse.
	if !r.options.IsSearch && now.Sub(attempt.sentAt) <= r.options.HedgeDelay+attempt.peer.GetRoundTrip() {
		for _, loser := range r.attempts[:event.attemptIndex] {
			switch {
			case loser.peer.isAtCap(now):
			case r.options.RequiresFresh && (loser.isDone && attempt.isRetry || loser.isPeerAlive() && !loser.caller.IsBacklogged()):
				loser.peer.addLossScore(refusalScore)
			case loser.isDone || loser.caller == nil || !loser.caller.IsBacklogged():
				loser.peer.recordLoss()
			}
		}
	}
	return nil
}

func (r *HedgedRead) isFinal(item *lookup.Item, now clock.Time) bool {
	if item.State != lookup.StateAnswered {
		// The tokens are one pool for the whole cluster, so no other cache is likelier to have one.
		return item.State == lookup.StateInvalid || r.options.RequiresFresh && item.Code == lookup.CodeNoToken
	}
	if r.options.RequiresFresh {
		status, _ := item.Classify(now, 0)
		return status == freshness.StatusFresh
	}
	return r.options.IsFinal == nil || r.options.IsFinal(item)
}

// mergeAnswer keeps the better of the item's answer and candidate.
func mergeAnswer(item *lookup.Item, candidate *lookup.Answer) {
	if candidate.State == lookup.StateAnswered && candidate.AsOf < item.Floor {
		candidate.Refuse(fmt.Sprintf("as_of=%d is below the session's floor=%d", candidate.AsOf, item.Floor))
	}
	if item.State != lookup.StateAnswered || candidate.State == lookup.StateAnswered && candidate.Moment >= item.Moment {
		item.Answer = *candidate
	}
}
