package scenario

import (
	"cmp"
	"time"

	"github.com/betterfield/freshpath/internal/testing/workload"
)

// hotKeyWriteRate is how often each key of the hot batch is written in a second.
const hotKeyWriteRate = 1000

// runHotBatch reads one batch whose keys, on every shard, change far more often than any stream delivers.
func runHotBatch(r *run) {
	rates := workload.Rates{HotBatchReads: cmp.Or(r.options.ReadRate, 200), HotKeyWrites: cmp.Or(r.options.WriteRate, hotKeyWriteRate)}
	r.require(r.driver.SetRates(rates))
	r.sleep(warmUpDuration)
	p := r.measureFor(r.getDuration(20 * time.Second))
	r.expectAtLeast("writes of each key per second", p.ComputeRate(p.Writes.KeyCount)/workload.HotBatchKeyCount, 0.98*rates.HotKeyWrites, formatCount)
	r.expectAtLeast("fresh batches per second", p.ComputeRate(p.Reads.FreshCount), computeMinRate(rates.HotBatchReads, p.Interval), formatCount)
	r.expectAtMost("starved batches: refused or degraded", float64(p.Reads.RefusedCount+p.Reads.DegradedCount), 0, formatCount)
	r.reportValue("batch p50", float64(p.Reads.P50), formatLatency)
	r.reportValue("batch p99", float64(p.Reads.P99), formatLatency)
	r.reportValue("batch max", float64(p.Reads.MaxLatency), formatLatency)
	repeated := p.FindSeries(workload.SeriesSecondRound)
	r.reportValue("batches that needed a second round", p.Reads.ComputeShare(repeated.CountRequests()), formatShare)
	r.reportValue("their p99", float64(repeated.P99), formatLatency)
}
