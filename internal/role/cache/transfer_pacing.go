package cache

import (
	"io"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// A fill is late if it takes maxFillDelay longer than a round trip.
	maxFillDelay = 40 * time.Millisecond
	// The rate of a transfer halves after each pacingInterval with a late fill, down to 1/maxSlowdown of its peak, and
	// otherwise rises by 1/rateStepDivisor. A transfer on a fast link ends within the first.
	pacingInterval  = 250 * time.Millisecond
	maxSlowdown     = 8
	rateStepDivisor = 16
	// minTransferRate, in bytes a second, keeps the wait after maxPacedReadBytes far below transferTimeout.
	minTransferRate   = 32 << 10
	maxPacedReadBytes = 16 << 10
)

// measureDelay returns how much longer than a round trip to its first upstream the completed call has taken, and
// fillTimeout if it has failed.
func (f *fillCall) measureDelay() time.Duration {
	if len(f.options.Peers) == 0 || f.batch.Items[0].State != lookup.StateAnswered {
		return fillTimeout
	}
	return f.dataset.cache.env.Clock.Now().Sub(f.sentAt) - f.options.Peers[0].GetRoundTrip()
}

// pacedTransfer reads one partition from its socket. TCP would fill the queue of a slow link, which the fills share
// with it, so it reads more slowly while those are late.
type pacedTransfer struct {
	io.Reader
	lateFillCount     *atomic.Int64
	seenLateFillCount int64
	// intervalBytes have been read since intervalStart.
	intervalStart time.Time
	intervalBytes int
	// These are in bytes a second. maxRate is zero without a limit.
	maxRate, peakRate float64
}

func (p *partitionLoads) paceTransfer(input io.Reader) io.Reader {
	return &pacedTransfer{
		Reader: input, lateFillCount: &p.lateFillCount, seenLateFillCount: p.lateFillCount.Load(), intervalStart: time.Now(),
	}
}

func (p *pacedTransfer) Read(buffer []byte) (int, error) {
	if p.maxRate > 0 {
		time.Sleep(time.Duration(float64(p.intervalBytes)/p.maxRate*float64(time.Second)) - time.Since(p.intervalStart))
		buffer = buffer[:min(len(buffer), maxPacedReadBytes)]
	}
	if elapsed := time.Since(p.intervalStart); elapsed >= pacingInterval {
		rate, lateFillCount := float64(p.intervalBytes)/elapsed.Seconds(), p.lateFillCount.Load()
		if p.peakRate = max(p.peakRate, rate); lateFillCount > p.seenLateFillCount {
			p.maxRate = max(rate/2, p.peakRate/maxSlowdown, minTransferRate)
		} else {
			p.maxRate += p.maxRate / rateStepDivisor
		}
		p.seenLateFillCount, p.intervalStart, p.intervalBytes = lateFillCount, time.Now(), 0
	}
	byteCount, err := p.Reader.Read(buffer)
	p.intervalBytes += byteCount
	return byteCount, err
}
