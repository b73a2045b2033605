package delivery

import "time"

const (
	// maxInputWait is how long input may wait for the turns of other connections.
	maxInputWait = 50 * time.Millisecond
	// backlogTolerance is how long all input must have waited longer before shedding begins, so that a
	// burst or a pause is only delayed. After shedding, the tolerance is suspended for as long.
	backlogTolerance = time.Second
	// shedReadsPerTurn gives a connection that sheds about the processor time of any other.
	shedReadsPerTurn = 8
)

// backlog detects that a connection's input arrives faster than its share of the processors can
// answer. It samples the time for which the last byte in the socket waits. Time spent on the
// connection's own commands does not count, and a client that waits for its replies empties the socket
// each time, so neither a bulk reader nor any number of unpipelined clients is shed.
type backlog struct {
	// sampleBytes are unread and ahead of the sampled byte, which has waited for sampleWait.
	sampleBytes int
	sampleWait  time.Duration
	// lateSince is zero unless every sample since then has exceeded maxInputWait.
	lateSince  time.Time
	shedAt     time.Time
	isShedding bool
	readCount  int
}

// recordFullRead notes a read that may have left input in the socket, and reports whether the
// connection's turn has ended.
func (b *backlog) recordFullRead(byteCount int, countUnreadBytes func() int) bool {
	if b.isShedding {
		b.readCount++
		return b.readCount%shedReadsPerTurn == 0
	}
	if b.sampleBytes -= byteCount; b.sampleBytes <= 0 {
		if b.sampleWait <= maxInputWait {
			b.lateSince = time.Time{}
		}
		b.sampleBytes, b.sampleWait = countUnreadBytes(), 0
	}
	return true
}

// recordWait notes that other connections ran from startedAt until now.
func (b *backlog) recordWait(startedAt, now time.Time) {
	if b.sampleWait += now.Sub(startedAt); b.sampleWait <= maxInputWait || b.isShedding {
		return
	}
	if b.lateSince.IsZero() {
		b.lateSince = now
	}
	b.isShedding = now.Sub(b.lateSince) >= backlogTolerance || now.Sub(b.shedAt) < backlogTolerance
}

// recordEmptySocket ends the backlog.
func (b *backlog) recordEmptySocket() {
	if b.isShedding {
		b.shedAt = time.Now()
	}
	b.sampleBytes, b.sampleWait, b.lateSince, b.isShedding = 0, 0, time.Time{}, false
}
