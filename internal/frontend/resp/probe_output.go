package resp

import (
	"bytes"
	"errors"
	"strconv"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

const (
	// maxReservedBytes is the number of probes that the end of an output can serve.
	maxReservedBytes = 256
	// reserveLifetimeDivisor limits the part of an answer's lifetime for which its end is reserved.
	reserveLifetimeDivisor = 4
	// maxBacklogWait is how long the end of the last reply waits for the next command of a backlog.
	maxBacklogWait = 50 * time.Millisecond
)

// errWrongPrefix ends a connection on which the start of a success was sent for a write that has then failed.
var errWrongPrefix = errors.New("a write has failed after the prefix of its reply was sent")

// probeOutput gives delivery.Conn.ProbePeer output while the connection waits for the result of a write. The Redis
// protocol has no filler, so each probe is one byte of a reply: of the end of the previous one, or else of the start of
// this one, which must then be a success. It is empty unless the draining goroutine runs.
type probeOutput struct {
	// reserved is the unsent end of the output. It is due at reserveDeadline, and expires at reserveExpiresAt.
	reserved         []byte
	reserveDeadline  time.Time
	reserveExpiresAt clock.Time
	// sentPrefix is the part of the next output that is sent already.
	sentPrefix []byte
}

// writeOutput continues the stream with the unwritten part of output, but for its last reservedCount bytes.
func (p *probeOutput) writeOutput(socket *delivery.Conn, output *outputBuffer, reservedCount int) error {
	data, hasPrefix := bytes.CutPrefix(output.data[output.writtenCount:], p.sentPrefix)
	if !hasPrefix {
		return errWrongPrefix
	}
	end, previous, expiresAt := max(0, len(data)-reservedCount), p.reserved, output.ExpiresAt
	p.reserved, p.sentPrefix, data = append([]byte(nil), data[end:]...), nil, data[:end]
	if len(previous) > 0 {
		data, expiresAt = append(previous, data...), min(expiresAt, p.reserveExpiresAt)
	}
	p.reserveExpiresAt = output.ExpiresAt
	return writeExpiring(socket, data, expiresAt)
}

func writeExpiring(socket *delivery.Conn, data []byte, expiresAt clock.Time) (err error) {
	if len(data) > 0 {
		socket.SetExpiry(expiresAt)
		_, err = socket.Write(data)
	}
	return err
}

// writeProbe writes what is due while next has no result. The prefix is kept for the probes without which next cannot get one.
func (p *probeOutput) writeProbe(socket *delivery.Conn, next *write) error {
	var data []byte
	switch isNeeded, isForOldest := socket.NeedsOutput(); {
	case len(p.reserved) > 0 && !time.Now().Before(p.reserveDeadline):
		data, p.reserved = p.reserved, nil
	case len(p.reserved) > 0 && isNeeded:
		data, p.reserved = p.reserved[:1], p.reserved[1:]
	case len(p.reserved) == 0 && isForOldest && next.result.Load() == nil:
		if prefix, sentCount := next.predictPrefix(), len(p.sentPrefix); sentCount < len(prefix) {
			p.sentPrefix = prefix[:sentCount+1]
			return writeExpiring(socket, p.sentPrefix[sentCount:], delivery.NoExpiry)
		}
		socket.DeclineOutput()
	}
	return writeExpiring(socket, data, p.reserveExpiresAt)
}

// predictPrefix returns the start of the reply for a commit, if a conflict has it too. It is never a whole value,
// which a client could take for a success when the connection ends.
func (w *write) predictPrefix() []byte {
	switch {
	case w.reply == writeReplyOneOrZero:
		return []byte(":")
	case len(w.paths.Guarded) > 0:
		return nil
	case w.reply == writeReplyOK:
		return []byte("+O")
	case w.reply == writeReplyArray:
		return []byte("*" + strconv.Itoa(len(w.elementReplies)) + "\r")
	default:
		return []byte(":")
	}
}

// waitForBacklog keeps the reserve of an empty queue for the writes that follow in the socket.
func (c *connection) waitForBacklog() {
	select {
	case <-c.queue.progressed:
	case <-c.ctx.Done():
	case <-time.After(min(maxBacklogWait, time.Until(c.writer.probes.reserveDeadline))):
		c.releaseReserve()
	}
}

// releaseReserve precedes each wait for something other than a write.
func (c *connection) releaseReserve() {
	probes := &c.writer.probes
	if writeExpiring(c.socket, probes.reserved, probes.reserveExpiresAt) != nil {
		c.cancel()
	}
	probes.reserved = nil
}
