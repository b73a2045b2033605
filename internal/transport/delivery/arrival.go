package delivery

import (
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	// maxArrivalMarks covers several times commit.MaxOrderingDelay at one mark in each sweepInterval.
	maxArrivalMarks = 32
	// minBacklogBytes is the least unread input that can close the receive window: the kernel's smallest buffer.
	minBacklogBytes = 4 << 10
	// backlogLifetime is how long after a backlog was read the input that it held back can still arrive.
	backlogLifetime = time.Second
	// minBacklogWait tells input that waits for the reader from that of a slow sender.
	minBacklogWait = 5 * time.Millisecond
	// A bound above maxUnstalledWait shows a stall, in which the kernel can have merged segments of any age.
	maxUnstalledWait = 3 * sweepInterval
)

// arrivalMark says that the input from offset on reached the host after notBefore.
type arrivalMark struct {
	offset    uint64
	notBefore clock.Time
}

// arrivalLog gives each byte of a socket's input a lower bound of its arrival. The kernel's receive
// timestamps cannot: it merges waiting segments and keeps the latest timestamp.
type arrivalLog struct {
	// mutex is also held during each read of the socket, so that readBytes agrees with the kernel.
	mutex     sync.Mutex
	readBytes uint64
	// marks ascend in both fields, and the first is at or before readBytes.
	marks []arrivalMark
	// firstMark is their memory until there are two, which saves a cache miss in each read.
	firstMark [1]arrivalMark
}

// addMark records that at most unreadBytes of what had arrived at observedAt are still unread.
func (l *arrivalLog) addMark(unreadBytes int, observedAt clock.Time) {
	added, last := arrivalMark{offset: l.readBytes + uint64(unreadBytes), notBefore: observedAt}, &l.marks[len(l.marks)-1]
	switch {
	case observedAt <= last.notBefore:
	case unreadBytes == 0:
		l.marks = append(l.marks[:0], added)
	case added.offset == last.offset || len(l.marks) == maxArrivalMarks:
		*last = added
	default:
		l.marks = append(l.marks, added)
	}
}

// recordRead returns the lower bound of the first of byteCount bytes that were read.
func (l *arrivalLog) recordRead(byteCount int) clock.Time {
	for len(l.marks) > 1 && l.marks[1].offset <= l.readBytes {
		l.marks = slices.Delete(l.marks, 0, 1)
	}
	l.readBytes += uint64(byteCount)
	return l.marks[0].notBefore
}

// requestArrival follows the reads of one request. It belongs to the reader of a Conn.
type requestArrival struct {
	readAt clock.Time
	// lastWait is how long the input of the last read can have waited, and longestWait that of any read of the request.
	lastWait, longestWait time.Duration
	// overdueBytes counts the last input that waited for commit.MaxOrderingDelay. It stops falling at minBacklogBytes.
	overdueBytes int
	// followsSilence says that nothing was read for commit.MaxOrderingDelay before a part of the input that is not handled yet.
	followsSilence bool
	// hasPartialRequest is true from a read of the socket until an EndRequest without more input.
	hasPartialRequest bool
	// lastSegmentAt is when the last segment of the last read arrived. isDataTime says that it is not the time of a later FIN.
	lastSegmentAt clock.Time
	isDataTime    bool
	// backlogReadAt and backlogWait describe the recent read of at least minBacklogBytes whose last segment had waited longest.
	backlogReadAt clock.Time
	backlogWait   time.Duration
	// retransmissionReadAt is the last read that can have returned a dropped part of that backlog.
	retransmissionReadAt clock.Time
	// runSentAt is the earliest segment of such reads since the output has had the length runOutputBytes, or the
	// time of that output if it was written within a backlog.
	runSentAt      clock.Time
	runOutputBytes uint64
	// lastReadOutputBytes is offeredBytes at the last read. isDrained says that the socket was empty after it.
	lastReadOutputBytes uint64
	isDrained           bool
}

// recordWait takes a bound of the wait of the first byte, and the measured wait of the last segment.
func (c *Conn) recordWait(readAt clock.Time, wait, segmentWait time.Duration, byteCount int) {
	r := &c.requestArrival
	if segmentWait = max(0, segmentWait); segmentWait > wait || wait > maxUnstalledWait {
		segmentWait = wait
	}
	r.lastSegmentAt, r.isDataTime = readAt.Add(-segmentWait), false
	r.followsSilence = r.followsSilence || readAt.Sub(r.readAt) >= commit.MaxOrderingDelay
	r.readAt, r.lastWait, r.longestWait = readAt, wait, max(r.longestWait, wait)
	if r.lastSegmentAt.Sub(max(r.backlogReadAt, r.retransmissionReadAt)) >= backlogLifetime {
		r.backlogWait = 0
	}
	if byteCount >= minBacklogBytes {
		c.recordBacklog(segmentWait)
	}
	if wait >= commit.MaxOrderingDelay {
		r.overdueBytes += byteCount
	} else if !r.HasOverdueBacklog() {
		r.overdueBytes = 0
	}
}

// endAcknowledgedBacklog precedes recordWait. A client that has acknowledged output from after the read that drained
// the socket was still open then, so no close waited behind the backlog. Its next input is, or follows, the
// retransmission of what the kernel had dropped before that read.
func (c *Conn) endAcknowledgedBacklog(arrivedAt clock.Time, mayBeRetransmission bool) {
	writtenBytes := c.writtenBytes.Load()
	if c.socket != nil && (c.backlogWait > 0 || c.lastReadDropCount > c.recoveredDropCount) && c.isDrained && writtenBytes > c.lastReadOutputBytes {
		// A half-closed socket also acknowledges output, so its input must not be the rest of the backlog.
		if acknowledgedBytes, _ := c.socket.readAcknowledgement(); acknowledgedBytes > c.lastReadOutputBytes &&
			(!c.HasPeerClosed() || !mayBeRetransmission && c.wasIdleUntil(arrivedAt)) {
			c.backlogWait, c.recoveredDropCount = 0, c.lastReadDropCount
		}
	}
	c.lastReadOutputBytes = c.offeredBytes.Load()
}

// wasIdleUntil reports whether the last read ended a request, and input that a window held back was due before arrivedAt.
func (c *Conn) wasIdleUntil(arrivedAt clock.Time) bool {
	return !c.hasPartialRequest && arrivedAt.Sub(c.readAt) > c.measureResponseTime()
}

// recordRetransmission precedes recordWait for input that follows dropped segments and an empty socket. A client that
// has acknowledged output can have closed since, so without an earlier backlog the input counts as sent at the last read.
// The client's retransmission timeout can exceed backlogLifetime, so the lifetime restarts after a silence.
func (c *Conn) recordRetransmission(now clock.Time) {
	silence := now.Sub(c.readAt)
	if c.backlogWait == 0 {
		c.backlogReadAt, c.backlogWait = now, silence
		c.runSentAt, c.runOutputBytes = c.readAt, c.writtenBytes.Load()
	}
	if silence >= minBusyDuration {
		c.retransmissionReadAt = now
	}
}

// recordBacklog adds up consecutive waits, unless the client has stayed open after output between them.
func (c *Conn) recordBacklog(wait time.Duration) {
	outputBytes, outputStartedAt := c.writtenBytes.Load(), clock.Time(c.outputStartedAt.Load())
	switch {
	case c.backlogWait == 0:
		// A positive wait keeps the next read in this run.
		c.runSentAt, c.runOutputBytes, wait = c.lastSegmentAt, outputBytes, max(wait, time.Nanosecond)
	case outputBytes != c.runOutputBytes && !c.HasPeerClosed():
		// The client can have closed since that output, and its kernel then sends the rest with later timestamps.
		c.runSentAt, c.runOutputBytes = min(c.lastSegmentAt, max(c.runSentAt, outputStartedAt)), outputBytes
	}
	if wait >= minBacklogWait {
		wait = max(wait, c.readAt.Sub(c.runSentAt))
	}
	if wait > c.backlogWait {
		c.backlogReadAt, c.backlogWait = c.readAt, wait
	}
}

// EstimateSendTime returns the commit.Request.SentAfter of the request that was read last. A client closes its connection
// after the first segment of its unanswered input, so the kernel's timestamps serve here. GetArrivalTime could precede
// writes that were acknowledged before this one was sent.
func (c *Conn) EstimateSendTime() clock.Time {
	if c.socket != nil && !c.isDataTime {
		now := c.clock.Now()
		c.lastSegmentAt, c.isDataTime = min(c.lastSegmentAt, now.Add(-c.socket.measureInputSilence())), true
		c.updateInputMarks()
	}
	sentAt := c.lastSegmentAt
	if len(c.inputMarks) > 0 {
		sentAt = min(sentAt, c.inputMarks[0].arrivedAt)
	}
	if c.backlogWait > 0 {
		// The read with the longest wait can follow the close, so the start of its run counts too.
		runSentAt := max(c.runSentAt, c.lastSegmentAt.Add(-backlogLifetime))
		return min(sentAt, runSentAt, c.backlogReadAt.Add(-c.backlogWait))
	}
	return sentAt
}

// HasOverdueBacklog reports whether a backlog of input has ever waited for commit.MaxOrderingDelay. Any later
// request can have waited as long behind it, in a client that has since given up, so none may commit.
func (r *requestArrival) HasOverdueBacklog() bool { return r.overdueBytes >= minBacklogBytes }

// GetOrderingDeadline returns the commit.Request.Deadline of the request that was read last. One that follows a
// silence and arrives with the end of its connection has expired: it was probably delayed until its client gave up.
func (c *Conn) GetOrderingDeadline() clock.Time {
	if c.followsSilence = c.followsSilence && c.HasPeerClosed(); c.followsSilence || c.HasOverdueBacklog() {
		return c.readAt
	}
	return c.GetArrivalTime().Add(commit.MaxOrderingDelay)
}

// GetArrivalTime returns the earliest time at which the request that was read last can have reached the
// host. The wait of an earlier part counts too, because a full socket holds the rest back in the sender.
// The time that a slow sender takes between the parts does not.
func (r *requestArrival) GetArrivalTime() clock.Time {
	return r.readAt.Add(-max(r.longestWait, r.lastWait))
}

// GetLastSegmentTime returns when the end of the input so far reached the host. Unlike GetArrivalTime, it is no bound.
func (r *requestArrival) GetLastSegmentTime() clock.Time { return r.lastSegmentAt }

// EndRequest follows each request. hasMoreInput says that the last read also holds a part of the next.
func (r *requestArrival) EndRequest(hasMoreInput bool) {
	r.longestWait, r.followsSilence = 0, r.followsSilence && hasMoreInput
	r.hasPartialRequest = hasMoreInput
	if hasMoreInput {
		r.longestWait = r.lastWait
	}
}
