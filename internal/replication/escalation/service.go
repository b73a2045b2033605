package escalation

import (
	"fmt"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// frameHandlers are what a Server and a Proxy do differently with one connection. An error closes it.
type frameHandlers struct {
	serveDemand func(demandFrame) error
	admitRead   func(*lookup.Batch) error
	// readBatch runs on its own goroutine. The batch is not empty. It passes each value to ReserveValue.
	readBatch func(*lookup.Batch, callerClock)
}

// serveFrames returns after conn has closed and its reads have ended.
func serveFrames(conn *wire.Conn, nodeClock clock.Clock, replyMemory *memory.Budget, handlers frameHandlers) {
	conn.SetReplyMemory(replyMemory)
	var reads sync.WaitGroup
	defer reads.Wait()
	var readings callerClock
	addReading := func(sentAt clock.Time) (current callerClock) {
		current, readings = readings.addReading(clockReading{sentAt: sentAt, receivedAt: nodeClock.Now()})
		return current
	}
	for conn.GetCloseCause() == nil {
		kind, payload, err := conn.ReadKnownFrame(lastKind)
		switch {
		case err != nil:
		case kind == kindDemand:
			var demand demandFrame
			if demand, err = decodeDemand(payload); err == nil {
				addReading(demand.sentAt)
				err = handlers.serveDemand(demand)
			}
		case kind == kindRead:
			decoder := codec.NewDecoder(payload)
			caller := addReading(clock.Time(decoder.ReadUint()))
			err = handlers.startRead(conn, nodeClock, caller, decoder.ReadRemaining(), &reads)
		default:
			err = fmt.Errorf("%w: unexpected frame kind=%d", codec.ErrMalformed, kind)
		}
		if err != nil {
			conn.CloseWithCause(err)
		}
	}
}

func (h frameHandlers) startRead(
	conn *wire.Conn, nodeClock clock.Clock, caller callerClock, payload []byte, reads *sync.WaitGroup,
) error {
	id, request, err := splitCallID(payload)
	batch := new(lookup.Batch)
	if err != nil || batch.DecodeRequest(request) != nil || len(batch.Items) == 0 {
		return fmt.Errorf("%w: invalid read request", codec.ErrMalformed)
	}
	if err := h.admitRead(batch); err != nil {
		return err
	}
	receivedAt := nodeClock.Now()
	batch.RetainKeys()
	batch.Arena.Memory.Budget = conn.GetReplyMemory()
	reads.Go(func() {
		defer batch.Arena.ReleaseValues()
		h.readBatch(batch, caller)
		sendFrame(conn, kindReply, func(buffer []byte) []byte {
			now := nodeClock.Now()
			buffer = batch.Arena.FitValues(codec.AppendUint(buffer, id), batch.Items)
			return batch.AppendResponse(buffer, now, now.Sub(receivedAt))
		})
	})
	return nil
}

// sendFrame closes conn if the frame cannot be queued, because the two ends would count differently.
func sendFrame(conn *wire.Conn, kind wire.Kind, encode wire.Encoder) {
	if err := conn.Send(kind, encode); err != nil {
		conn.CloseWithCause(err)
	}
}
