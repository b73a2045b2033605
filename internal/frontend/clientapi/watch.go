package clientapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// watchIdleTimeout ends a watch that its client no longer polls. A later poll fails, and the client opens another.
const watchIdleTimeout = 30 * time.Second

// maxRetainedUpdateBytes of an update stay charged until the next poll, which spares a small one a wakeup.
const maxRetainedUpdateBytes = 4 << 10

// watchTable holds the watches of one connection. Each has at most one open call, so a client that stops polling
// gets no more output, and its changes wait in the watch's queue.
type watchTable struct {
	clockID   uint64
	service   *service.Service
	principal *security.Principal
	// ctx ends with the connection.
	ctx context.Context

	mutex   sync.Mutex
	watches map[uint64]*polledWatch
}

type polledWatch struct {
	cancel context.CancelFunc
	polls  chan receivedPoll
}

type receivedPoll struct {
	call       wire.Call
	interval   time.Duration
	receivedAt clock.Time
}

func (t *watchTable) servePoll(call wire.Call) {
	poll, err := rowwatch.DecodePoll(call.Payload)
	if err != nil {
		call.Fail(err)
		return
	}
	call.Payload = nil
	received := receivedPoll{call, poll.Interval, t.service.Env.Clock.Now()}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	polled := t.watches[poll.ID]
	switch isFirst := len(poll.Request.Targets) > 0; {
	case poll.IsClose:
		if polled != nil {
			polled.cancel()
		}
		call.Reply(wire.EncodeBytes(nil))
	case isFirst && polled == nil:
		t.openWatch(&poll, received)
	case isFirst || polled == nil || len(polled.polls) > 0:
		call.Fail(fmt.Errorf("watch_id=%d has ended, is in use, or has an open call", poll.ID))
	default:
		polled.polls <- received
	}
}

// openWatch requires the mutex.
func (t *watchTable) openWatch(poll *rowwatch.Poll, first receivedPoll) {
	// The keys alias the payload, which is valid only during the call and can be far larger than they are.
	for i := range poll.Request.Targets {
		target := &poll.Request.Targets[i]
		target.Key = bytes.Clone(target.Key)
	}
	opened, err := t.service.OpenWatch(t.principal, poll.Request)
	if err != nil {
		t.replyWithFailure(first, err)
		return
	}
	ctx, cancel := context.WithCancel(t.ctx)
	polled := &polledWatch{cancel: cancel, polls: make(chan receivedPoll, 1)}
	if t.watches == nil {
		t.watches = map[uint64]*polledWatch{}
	}
	t.watches[poll.ID] = polled
	polled.polls <- first
	go func() {
		t.answerPolls(ctx, opened, polled.polls)
		opened.Close()
		cancel()
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if delete(t.watches, poll.ID); len(polled.polls) > 0 {
			(<-polled.polls).call.Fail(fmt.Errorf("watch_id=%d has ended", poll.ID))
		}
	}()
}

func (t *watchTable) answerPolls(ctx context.Context, opened rowwatch.Watch, polls <-chan receivedPoll) {
	idle := time.NewTimer(watchIdleTimeout)
	defer idle.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-idle.C:
			return
		case poll := <-polls:
			update, err := opened.ReadUpdate(ctx, poll.interval)
			if err != nil {
				t.replyWithFailure(poll, err)
				return
			}
			if t.replyWithUpdate(poll, &update) > maxRetainedUpdateBytes {
				poll.call.WaitForWrite()
				opened.ReleaseUpdate()
			}
			idle.Reset(watchIdleTimeout)
		}
	}
}

func (t *watchTable) replyWithUpdate(poll receivedPoll, update *rowwatch.Update) (byteCount int) {
	reading := freshness.ClockReading{ClockID: t.clockID, Time: t.service.Env.Clock.Now()}
	poll.call.Reply(func(buffer []byte) []byte {
		encoded := update.AppendTo(buffer, poll.receivedAt, reading)
		byteCount = len(encoded) - len(buffer)
		return encoded
	})
	return byteCount
}

// replyWithFailure fails the call if another cache may accept the watch. Otherwise its watermark is invalid.
func (t *watchTable) replyWithFailure(poll receivedPoll, err error) {
	invalid := lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
	switch code := service.ClassifyError(err).Code; {
	case code == service.CodeUnavailable || errors.Is(err, context.Canceled):
		poll.call.Fail(err)
		return
	case code != service.CodeInvalid:
		invalid.Code = lookup.CodeUnauthorized
	}
	step := rowwatch.Step{Watermark: invalid}
	if failed, hasTarget := errors.AsType[*rowwatch.TargetError](err); hasTarget {
		step.Rows = []rowwatch.Row{{TargetIndex: failed.Index}}
	}
	t.replyWithUpdate(poll, &rowwatch.Update{Steps: []rowwatch.Step{step}})
}
