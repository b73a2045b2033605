package delivery

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// backlogModel is a socket that receives arrivalCount buffers in each turn.
type backlogModel struct {
	backlog
	now         time.Time
	unreadCount int
}

// runTurns returns the share of the reads that were shed.
func (m *backlogModel) runTurns(turnCount, arrivalCount int, wait time.Duration) float64 {
	readCount, shedCount := 0, 0
	for range turnCount {
		m.unreadCount += arrivalCount
		for isEnded := false; !isEnded; readCount++ {
			shedCount += min(1, m.shedCount)
			m.unreadCount, m.now = m.unreadCount-1, m.now.Add(100*time.Microsecond)
			isEnded = m.recordFullRead(m.unreadCount, m.now)
		}
		m.now = m.now.Add(wait)
		m.recordWait(wait)
	}
	return float64(shedCount) / float64(readCount)
}

func TestOnlyLastingBacklogIsShed(t *testing.T) {
	const wait = 10 * time.Millisecond
	m := &backlogModel{now: time.Unix(0, 0), unreadCount: 1000}
	require.Zero(t, m.runTurns(100_000, 1, time.Microsecond), "a bulk reader on an idle node")
	m.unreadCount = 4
	require.Zero(t, m.runTurns(1000, 1, wait), "a short backlog")
	require.Zero(t, m.runTurns(1, 1, time.Minute)+m.runTurns(1000, 1, wait), "a pause")

	require.Zero(t, m.runTurns(90, 2, wait), "the first 900 ms at twice the capacity")
	m.runTurns(100, 2, wait)
	require.InDelta(t, 0.5, m.runTurns(1000, 2, wait), 0.01, "the excess")
	require.LessOrEqual(t, m.unreadCount, int(maxInputWait/wait))
	require.Less(t, m.runTurns(100, 1000, wait), 0.95, "any load leaves some answers")

	m.recordEmptySocket()
	m.unreadCount = 0
	require.Zero(t, m.runTurns(200, 1, wait)+m.runTurns(90, 2, wait), "a later burst")
}
