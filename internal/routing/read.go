package routing

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/lookup"
	"github.com/betterfield/freshpath/internal/wire"
)

// At most one read in hedgeCost goes to a second live peer, after a burst of maxHedgeDebt/hedgeCost.
// The burst covers the reads in flight when a node stalls; the ratio keeps hedges from amplifying an
// overload or an outage that every peer shares.
const (
	hedgeCost    = 20
	maxHedgeDebt = 4096 * hedgeCost
)

// ReadOptions control one Read.
type ReadOptions struct {
	// Peers are the candidates in order of preference. Ejected ones are tried last.
	Peers []*Peer
	// HedgeDelay, plus its round trip, is how long a peer may stay silent before the next is asked too.
	HedgeDelay time.Duration
	Timeout    time.Duration
	// MaxReplies is how many peers may reply without a final answer before Read gives up.
	MaxReplies int
	// IsFinal reports whether an answered item needs no other peer. Nil accepts every answer.
	IsFinal func(item *lookup.Item) bool
}

// Read answers or refuses the items of batch at itemIndexes. An item keeps the
// youngest answer at or above its floor; values are in memory of their own. Concurrent reads of
// disjoint items of one batch are safe.
func (p *Pool) Read(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions) {
	if p.hedgeDebt.Load() > 0 {
		p.hedgeDebt.Add(-1)
	}
	read := hedgedRead{
		pool: p, batch: batch, options: options, openIndexes: itemIndexes,
		events: make(chan attemptEvent, len(options.Peers)),
	}
	failure := read.run(ctx)
	for _, attempt := range read.attempts {
		if attempt.isDone {
			continue
		}
		if attempt.caller != nil {
			attempt.caller.AbandonCall(attempt.callID)
		}
		if read.hasTimedOut {
			attempt.peer.recordLoss()
		}
	}
	for _, i := range read.openIndexes {
		if batch.Items[i].State == lookup.StatePending {
			batch.Items[i].Refuse(failure)
		}
	}
}

func (p *Pool) admitHedge() bool {
	if p.hedgeDebt.Load() > maxHedgeDebt {
		return false
	}
	p.hedgeDebt.Add(hedgeCost)
	return true
}

type hedgedRead struct {
	pool    *Pool
	batch   *lookup.Batch
	options *ReadOptions
	// openIndexes are the items without a final answer. The slice is replaced, never modified.
	openIndexes []int
	attempts    []attempt
	// events has room for one event from each attempt, which never has two outstanding.
	events      chan attemptEvent
	replyCount  int
	hasTimedOut bool
}

type attempt struct {
	peer        *Peer
	caller      *wire.Caller
	callID      wire.CallID
	sentAt      clock.Time
	itemIndexes []int
	isDone      bool
}

// attemptEvent is a finished dial (caller), a reply (payload) or a failure (err).
type attemptEvent struct {
	attemptIndex int
	caller       *wire.Caller
	payload      []byte
	err          error
}

// run returns the reason to give for items that no peer answered.
func (r *hedgedRead) run(ctx context.Context) (failure string) {
	failure = "no node holds the key"
	hedgeDelay, isStarted := r.startAttempt(ctx)
	if !isStarted {
		return failure
	}
	deadline := time.Now().Add(r.options.Timeout)
	timer := time.NewTimer(min(hedgeDelay, r.options.Timeout))
	defer timer.Stop()
	for {
		var mayContinue bool
		select {
		case <-ctx.Done():
			return ctx.Err().Error()
		case <-timer.C:
			if !time.Now().Before(deadline) {
				r.hasTimedOut = true
				return fmt.Sprintf("no reply from address=%s within %v", r.attempts[0].peer.Address, r.options.Timeout)
			}
			if !r.pool.admitHedge() {
				timer.Reset(min(hedgeDelay, time.Until(deadline)))
				continue
			}
			mayContinue = true
		case event := <-r.events:
			err := r.handleEvent(event)
			if err != nil {
				failure = err.Error()
			}
			if !r.attempts[event.attemptIndex].isDone {
				continue
			}
			if len(r.openIndexes) == 0 {
				return ""
			}
			mayContinue = err != nil || r.replyCount < r.options.MaxReplies && r.pool.admitHedge()
		}
		isStarted = false
		if mayContinue && r.replyCount < r.options.MaxReplies {
			hedgeDelay, isStarted = r.startAttempt(ctx)
		}
		if isStarted {
			timer.Reset(min(hedgeDelay, time.Until(deadline)))
			continue
		}
		if !slices.ContainsFunc(r.attempts, func(a attempt) bool { return !a.isDone && (r.replyCount == 0 || !a.peer.IsEjected()) }) {
			return failure
		}
		timer.Reset(time.Until(deadline))
	}
}

func (r *hedgedRead) selectPeer() (selected *Peer) {
	for _, peer := range r.options.Peers {
		switch {
		case slices.ContainsFunc(r.attempts, func(a attempt) bool { return a.peer == peer }):
		case !peer.IsEjected():
			return peer
		case selected == nil:
			selected = peer
		}
	}
	return selected
}

func (r *hedgedRead) startAttempt(ctx context.Context) (hedgeDelay time.Duration, isStarted bool) {
	peer := r.selectPeer()
	if peer == nil {
		return 0, false
	}
	attemptIndex, events := len(r.attempts), r.events
	r.attempts = append(r.attempts, attempt{peer: peer})
	if caller := peer.FindCaller(); caller != nil {
		r.sendRequest(attemptIndex, caller)
	} else {
		go func() {
			caller, err := peer.GetCaller(ctx)
			events <- attemptEvent{attemptIndex: attemptIndex, caller: caller, err: err}
		}()
	}
	return r.options.HedgeDelay + peer.GetRoundTrip(), true
}

func (r *hedgedRead) sendRequest(attemptIndex int, caller *wire.Caller) {
	attempt, events := &r.attempts[attemptIndex], r.events
	attempt.caller, attempt.itemIndexes, attempt.sentAt = caller, r.openIndexes, r.pool.clock.Now()
	var err error
	attempt.callID, err = caller.StartCall(wire.MethodRead,
		func(buffer []byte) []byte { return r.batch.AppendRequest(buffer, attempt.itemIndexes) },
		func(payload []byte, err error) {
			events <- attemptEvent{attemptIndex: attemptIndex, payload: slices.Clone(payload), err: err}
		})
	if err != nil {
		events <- attemptEvent{attemptIndex: attemptIndex, err: err}
	}
}

func (r *hedgedRead) handleEvent(event attemptEvent) error {
	if event.caller != nil {
		r.sendRequest(event.attemptIndex, event.caller)
		return nil
	}
	attempt := &r.attempts[event.attemptIndex]
	attempt.isDone = true
	err := event.err
	if err == nil {
		err = lookup.DecodeResponse(event.payload, len(attempt.itemIndexes), attempt.sentAt, func(position int, answer lookup.Answer) {
			mergeAnswer(&r.batch.Items[attempt.itemIndexes[position]], answer)
		})
	}
	if err != nil {
		attempt.peer.recordLoss()
		return err
	}
	r.replyCount++
	var openIndexes []int
	for _, i := range r.openIndexes {
		if !r.isFinal(&r.batch.Items[i]) {
			openIndexes = append(openIndexes, i)
		}
	}
	if r.openIndexes = openIndexes; len(openIndexes) == 0 {
		attempt.peer.recordWin()
		for _, loser := range r.attempts[:event.attemptIndex] {
			loser.peer.recordLoss()
		}
	}
	return nil
}

func (r *hedgedRead) isFinal(item *lookup.Item) bool {
	return item.State == lookup.StateInvalid ||
		item.State == lookup.StateAnswered && (r.options.IsFinal == nil || r.options.IsFinal(item))
}

// mergeAnswer keeps the better of the item's answer and candidate.
func mergeAnswer(item *lookup.Item, candidate lookup.Answer) {
	if candidate.State == lookup.StateAnswered && candidate.AsOf < item.Floor {
		candidate.Refuse(fmt.Sprintf("as_of=%d is below the session's floor=%d", candidate.AsOf, item.Floor))
	}
	if item.State != lookup.StateAnswered || candidate.State == lookup.StateAnswered && candidate.Moment >= item.Moment {
		item.Answer = candidate
	}
}
