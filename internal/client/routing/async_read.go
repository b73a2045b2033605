package routing

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// StartAsyncRead is Read without blocking. If the first peer's reply is on time and final, onDone runs on the
// goroutine that received it, with isInline. Any other read continues on a goroutine of its own. replyBuffer is
// as in StartRead.
func (p *Pool) StartAsyncRead(ctx context.Context, batch *lookup.Batch, itemIndexes []int, options *ReadOptions, replyBuffer *[]byte, onDone func(isInline bool)) {
	r := p.prepareRead(ctx, options, options.Timeout, replyBuffer, func(buffer []byte, timeout time.Duration) []byte {
		return appendRequest(buffer, batch, itemIndexes, timeout)
	})
	r.onOutcome = func(isReply bool) {
		if isReply && r.FinishWithoutRetry(batch, itemIndexes) {
			onDone(true)
			return
		}
		go func() {
			r.Finish(batch, itemIndexes)
			onDone(false)
		}()
	}
	if r.caller == nil {
		r.onOutcome(false)
	} else {
		r.caller.QueueRead(&r.request)
	}
}
