package cache

import (
	"sync"
	"sync/atomic"
)

// fillReply is the memory of a fill's reply, which the values of its reads alias. As garbage it would start a
// collection about every second, which is often enough to set the p99.
type fillReply struct {
	bytes []byte
	// userCount counts the call and its reads. A user that never leaves passes the memory to the garbage collector.
	userCount atomic.Int32
}

var fillReplyPool = sync.Pool{New: func() any { return new(fillReply) }}

func newFillReply() *fillReply {
	reply := fillReplyPool.Get().(*fillReply)
	reply.userCount.Store(1)
	return reply
}

func (r *fillReply) release() {
	if r.userCount.Add(-1) == 0 && cap(r.bytes) <= maxPooledBytes {
		fillReplyPool.Put(r)
	}
}

// retainReply precedes an answer from reply. A read leaves only its last two replies: it often joins a call in flight
// for some keys, and the next call for the others.
func (t *tableRead) retainReply(reply *fillReply) {
	if t.replies[0] != reply {
		t.replies = [2]*fillReply{reply, t.replies[0]}
		reply.userCount.Add(1)
	}
}

// releaseReply follows onDone. Only a read with an output has no further use for its values.
func (t *tableRead) releaseReply() {
	for _, reply := range t.replies {
		if reply != nil && t.parent.output != nil {
			reply.release()
		}
	}
	t.replies = [2]*fillReply{}
}
