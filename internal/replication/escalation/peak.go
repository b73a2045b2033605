package escalation

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// peakMeter finds the most arrivals in any one-second window, which samples of a counter can miss.
type peakMeter struct {
	// requests are those of the second before the last one, and windowCount is the sum of their counts.
	requests               []timedCount
	windowCount, peakCount int
}

type timedCount struct {
	at    clock.Time
	count int
}

func (m *peakMeter) recordArrivals(count int, now clock.Time) {
	for len(m.requests) > 0 && now.Sub(m.requests[0].at) > time.Second {
		m.windowCount, m.requests = m.windowCount-m.requests[0].count, m.requests[1:]
	}
	m.windowCount, m.requests = m.windowCount+count, append(m.requests, timedCount{at: now, count: count})
	m.peakCount = max(m.peakCount, m.windowCount)
}
