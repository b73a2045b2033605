package delivery

import "time"

const (
	// maxInputWait is how long input may have to wait for the turns of other connections.
	maxInputWait = 50 * time.Millisecond
	// backlogTolerance is how long a backlog must exceed maxInputWait before it is shed, so that a burst
	// or a pause is only delayed. Shedding then stays immediate until it has not been needed for as long.
	backlogTolerance = time.Second
	// maxShedReads bounds one turn, so that some input is answered at any load.
	maxShedReads = 16
	// minContendedWait is the wait between turns from which the node counts as busy.
	minContendedWait = time.Millisecond
)

// backlog detects that a connection's input arrives faster than its share of the processors can
// answer. A connection answers one full buffer in each turn, so the last byte in its socket waits for
// as many turns as there are buffers. Time spent on the connection's own commands does not count, and
// a client that waits for its replies empties the socket, so neither a bulk reader nor any number of
// unpipelined clients is shed.
type backlog struct {
	// turnWaits are the last two waits between turns.
	turnWaits [2]time.Duration
	// lateSince is zero unless the backlog has been too long ever since.
	lateSince, shedAt time.Time
	// shedCount, unless it is zero, says that the next read is shed, and how many of this turn are.
	shedCount int
}

// recordFullRead notes that unreadBuffers remain, and reports whether the connection's turn has ended.
func (b *backlog) recordFullRead(unreadBuffers int, now time.Time) bool {
	switch {
	case time.Duration(unreadBuffers)*min(b.turnWaits[0], b.turnWaits[1]) <= maxInputWait:
		b.lateSince = time.Time{}
	case b.lateSince.IsZero() && now.Sub(b.shedAt) >= backlogTolerance:
		b.lateSince = now
	case b.shedCount < maxShedReads && (now.Sub(b.shedAt) < backlogTolerance || now.Sub(b.lateSince) >= backlogTolerance):
		b.shedAt = now
		b.shedCount++
		return false
	}
	b.shedCount = 0
	return true
}

func (b *backlog) recordWait(wait time.Duration) {
	b.turnWaits = [2]time.Duration{b.turnWaits[1], wait}
}

// countVisibleBuffers returns how much input the socket must be able to hold for a backlog to be seen.
// Any more waits in the client.
func (b *backlog) countVisibleBuffers() int {
	if wait := min(b.turnWaits[0], b.turnWaits[1]); wait >= minContendedWait {
		return int(3*maxInputWait/wait) + 4
	}
	return 0
}

func (b *backlog) recordEmptySocket() { b.lateSince, b.shedCount = time.Time{}, 0 }
