package wire

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// ErrNotSent marks the failure of a call that the peer has certainly not received.
var ErrNotSent = errors.New("request was not sent")

// RemoteError is the peer's rejection of a call.
type RemoteError string

func (e RemoteError) Error() string { return string(e) }

// Callback receives the outcome of a call. It runs on the connection's read goroutine, must not
// block, and must copy what it keeps of payload.
type Callback func(payload []byte, err error)

// CallID identifies a call on its Caller.
type CallID uint64

// Caller multiplexes calls over one connection. Replies arrive in any order. It does not reconnect.
type Caller struct {
	*Conn

	mutex     sync.Mutex
	lastID    CallID
	callbacks map[CallID]Callback
}

// DialCaller connects to a service that carries calls.
func (e *Endpoint) DialCaller(ctx context.Context, address string, service Service) (*Caller, error) {
	conn, err := e.Dial(ctx, address, service)
	if err != nil {
		return nil, err
	}
	caller := &Caller{Conn: conn, callbacks: map[CallID]Callback{}}
	go caller.dispatchReplies()
	return caller, nil
}

// StartCall queues a request without blocking. Requests arrive in the order of their StartCall.
// Either it returns an error that wraps ErrNotSent, or callback runs once unless the call is abandoned.
func (c *Caller) StartCall(method Kind, encode Encoder, callback Callback) (CallID, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastID++
	if err := c.Send(method, prependID(uint64(c.lastID), encode)); err != nil {
		return 0, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	c.callbacks[c.lastID] = callback
	return c.lastID, nil
}

// AbandonCall discards a call's callback. It returns false if the callback has run or is about to.
func (c *Caller) AbandonCall(id CallID) bool { return c.takeCallback(id) != nil }

// Call sends a request and waits for its reply.
func (c *Caller) Call(ctx context.Context, method Kind, encode Encoder) ([]byte, error) {
	var reply []byte
	outcomes := make(chan error, 1)
	id, err := c.StartCall(method, encode, func(payload []byte, err error) {
		reply = slices.Clone(payload)
		outcomes <- err
	})
	if err != nil {
		return nil, err
	}
	select {
	case err := <-outcomes:
		return reply, err
	case <-ctx.Done():
		c.AbandonCall(id)
		return nil, ctx.Err()
	}
}

func (c *Caller) takeCallback(id CallID) Callback {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	callback := c.callbacks[id]
	delete(c.callbacks, id)
	return callback
}

func (c *Caller) dispatchReplies() {
	for {
		kind, id, payload, err := readCallFrame(c.Conn)
		if err != nil {
			c.failCalls(fmt.Errorf("connection to %s lost: %w", c.Peer.Name, err))
			return
		}
		switch callback := c.takeCallback(CallID(id)); {
		case callback == nil:
		case kind == kindReply:
			callback(payload, nil)
		default:
			callback(nil, RemoteError(payload))
		}
	}
}

// failCalls runs after the connection has closed, so StartCall adds no further callback.
func (c *Caller) failCalls(err error) {
	c.mutex.Lock()
	callbacks := c.callbacks
	c.callbacks = nil
	c.mutex.Unlock()
	for _, callback := range callbacks {
		callback(nil, err)
	}
}
