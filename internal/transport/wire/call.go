package wire

import (
	"runtime"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// The frame kinds of a connection that carries calls. Each payload starts with the call's ID.
const (
	kindReply Kind = iota + 1
	kindError
	// kindSendTime has, in place of an ID, the time on the Caller's clock at which it sent the reads that follow.
	kindSendTime
	// MethodPing has an empty request and reply. ServeCalls answers it.
	MethodPing
	// MethodRead carries a lookup.Batch.
	MethodRead
	// MethodStatus asks for the position and age of a dataset.
	MethodStatus
	// MethodCommit carries the Expiry of a commit.Request, and then the request.
	MethodCommit
	// MethodHedge is a MethodRead whose caller still waits for another node's reply to the same request.
	MethodHedge
	// kindDeferredReply is a kindReply from a node that serves reads out of order.
	kindDeferredReply
	// kindUnknownMethod is a kindError for a method that the peer does not offer.
	kindUnknownMethod
	// MethodPartition carries a partition.Request, from PartitionReadVersion on.
	MethodPartition
	// FirstServiceMethod starts the methods that only one service uses.
	FirstServiceMethod Kind = 32
)

// Call is a received request. It is a small value that may be copied to reply later.
type Call struct {
	Method Kind
	// Payload is valid only until the handler returns.
	Payload []byte
	// ArrivedAt estimates when a MethodRead call reached this host.
	ArrivedAt time.Time
	// IsDeferred says that the call is served out of order, so that the caller's Latency omits it.
	IsDeferred bool

	conn *Conn
	id   CallID
}

// Reply answers the call from any goroutine. It does not block.
func (c Call) Reply(encode Encoder) { c.sendResponse(kindReply, encode, false) }

// ReplyInline answers the call on the goroutine of ServeCalls. Replies to pipelined calls then share
// one write call, with no goroutine switch.
func (c Call) ReplyInline(encode Encoder) { c.sendResponse(kindReply, encode, true) }

// Fail answers the call with a RemoteError, from any goroutine.
func (c Call) Fail(err error) { c.sendResponse(kindError, EncodeBytes([]byte(err.Error())), false) }

// sendResponse closes the connection if the response cannot be queued, so that no call is lost silently.
func (c Call) sendResponse(kind Kind, encode Encoder, isInline bool) {
	if c.IsDeferred && kind == kindReply {
		kind = kindDeferredReply
	}
	c.conn.mutex.Lock()
	err := c.conn.appendFrameLocked(kind, c.id, encode)
	if isInline || c.conn.corkCount > 0 {
		c.conn.mutex.Unlock()
	} else {
		c.conn.unlockAndRequestFlush()
	}
	if err != nil {
		c.conn.CloseWithCause(err)
	}
}

// readCallFrame reads a frame and splits off its ID.
func readCallFrame(conn *Conn) (kind Kind, id CallID, payload []byte, err error) {
	kind, payload, err = conn.ReadFrame()
	if err != nil {
		return 0, 0, nil, err
	}
	decoder := codec.NewDecoder(payload)
	id, payload = CallID(decoder.ReadUint()), decoder.ReadRemaining()
	if id == noCallID {
		decoder.MarkMalformed()
	}
	if err := decoder.Finish(); err != nil {
		conn.CloseWithCause(err)
		return 0, 0, nil, err
	}
	return kind, id, payload, nil
}

// ServeCalls passes each request to handle, in order and on this goroutine, until conn closes.
// A handle that blocks delays the later requests of conn.
func ServeCalls(conn *Conn, handle func(Call)) { ServeCallGroups(conn, handle, func() {}) }

// ServeCallGroups is ServeCalls for a handle that gathers the requests that arrived together. Their
// payloads stay valid until endGroup returns, which runs before the socket is read again.
func ServeCallGroups(conn *Conn, handle func(Call), endGroup func()) {
	defer conn.inputMemory.Resize(0)
	server := &callServer{conn: conn, handle: handle, endGroup: endGroup, arrivedAt: time.Now()}
	conn.AddWorkingSet(server, handle, endGroup)
	_ = conn.receiveGroups(server.serveGroup, func() error {
		err := conn.finishInlineWrites()
		if conn.arrivals.hasBacklog {
			// A connection with endless input would keep its processor from the streams for 10 ms at a time.
			runtime.Gosched()
		}
		return err
	})
}

// callServer is the state of ServeCallGroups.
type callServer struct {
	conn      *Conn
	handle    func(Call)
	endGroup  func()
	arrivedAt time.Time
}

func (s *callServer) serveGroup() ReceiveStep {
	conn, step := s.conn, StepStop
	for hasFrame := true; hasFrame; hasFrame = conn.inspectFrame() == frameComplete && !conn.hasLargeOutput.Load() {
		method, id, payload, err := readCallFrame(conn)
		if err != nil {
			step = StepStop
			break
		}
		// The write of a call's reply finds a reset.
		step = StepWait
		call := Call{Method: method, Payload: payload, ArrivedAt: s.arrivedAt, conn: conn, id: id}
		switch {
		case conn.inputRefusal != nil:
			call.Fail(conn.inputRefusal)
		case method == kindSendTime:
			s.arrivedAt, step = conn.arrivals.estimateArrival(time.Duration(id), conn.input.Data), StepRead
		case method == MethodPing:
			call.ReplyInline(nil)
		default:
			s.handle(call)
		}
		conn.arrivals.endFrame(conn.hasBufferedInput())
	}
	if s.endGroup(); !conn.postponeFlush() && !conn.FlushInline() || conn.arrivals.hasBacklog {
		return StepStop
	}
	return step
}
