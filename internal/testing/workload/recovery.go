package workload

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// minOutageDuration without a watermark on any source node is an outage.
	minOutageDuration = 2 * time.Second
	// A source node is polled every outagePollPeriod while its watermark is older than currentPollPeriod.
	currentPollPeriod = 500 * time.Millisecond
	outagePollPeriod  = 20 * time.Millisecond
)

// watchWatermarks records the first watermark after each outage, unless another node has shown it first.
func (d *Driver) watchWatermarks(ctx context.Context, node string) {
	c := d.collector
	for period := currentPollPeriod; watch.Sleep(ctx, period); {
		polledAt, wasCurrent := d.recorder.Now(), period == currentPollPeriod
		age, isKnown := d.options.FetchWatermarkAge(ctx, node)
		if !isKnown || age > currentPollPeriod {
			period = outagePollPeriod
			continue
		}
		period = currentPollPeriod
		c.mutex.Lock()
		if issuedAt := polledAt - age; !wasCurrent && issuedAt-max(c.lastWatermarkAt, c.runStart) >= minOutageDuration {
			for _, window := range c.windows {
				window.firstWatermarkAt = issuedAt - c.runStart
			}
		}
		c.lastWatermarkAt = max(c.lastWatermarkAt, polledAt-age)
		c.mutex.Unlock()
	}
}

// FormatRecovery describes the requests of i that ended in the periods after a first watermark. It rounds
// watermarkAt down to endResolution, so that no period starts late.
func (i *Interval) FormatRecovery(watermarkAt time.Duration) string {
	var text strings.Builder
	for _, period := range [][2]time.Duration{{0, time.Second}, {time.Second, 2 * time.Second}, {2 * time.Second, 3 * time.Second}, {time.Second, 10 * time.Second}} {
		sumPeriod := func(s *Series) Counts {
			return s.ByEnd.sumBuckets(int((watermarkAt+period[0])/endResolution), int((watermarkAt+period[1])/endResolution))
		}
		if watermarkAt+period[1] > i.End {
			break
		}
		worstName, worst := i.Reads.Name, sumPeriod(&i.Reads)
		for _, s := range i.Series {
			if counts := sumPeriod(&s); s.isPath() && counts.Total > 0 && counts.ComputeServedShare() <= worst.ComputeServedShare() {
				worstName, worst = s.Name, counts
			}
		}
		writes := sumPeriod(&i.Writes)
		fmt.Fprintf(&text, "watermark at %.2fs + %v to %v: %.4f%% fresh, worst path %s %.4f%%, %.0f writes/s acknowledged (%.2f%%)\n",
			watermarkAt.Seconds(), period[0], period[1], 100*sumPeriod(&i.Reads).ComputeServedShare(), worstName, 100*worst.ComputeServedShare(),
			float64(writes.Served)/(period[1]-period[0]).Seconds(), 100*writes.ComputeServedShare())
	}
	return text.String()
}
