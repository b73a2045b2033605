package wire

import "github.com/betterfield/freshpath/internal/transport/eventloop"

// maxPostponedBytes bounds the replies that wait for the end of a round. A socket usually takes them at once.
const maxPostponedBytes = 16 << 10

// roundScheduler is an eventloop.Socket.
type roundScheduler interface {
	RunAfterRound(task eventloop.Task, isUrgent bool) (isPostponed bool)
}

// RunAfterRound runs task once the connections whose input shares a wakeup with this one are handled, and before their
// replies are written. Only a handler of ServeCalls may call it.
func (c *Conn) RunAfterRound(task eventloop.Task) {
	if c.rounds == nil || !c.rounds.RunAfterRound(task, true) {
		task.RunTask()
	}
}

// postponeFlush reports whether the queued frames will be written after the round. Consecutive write calls find the
// kernel's code in the processor's cache, and wake a client with several connections less often.
func (c *Conn) postponeFlush() bool {
	if c.rounds == nil {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.canWriteDirectlyLocked(maxPostponedBytes) && c.rounds.RunAfterRound((*flushTask)(c), false)
}

type flushTask Conn

func (t *flushTask) RunTask() {
	t.mutex.Lock()
	(*Conn)(t).unlockAndTryFlush()
}
