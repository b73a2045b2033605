package history

import (
	"sort"
	"time"
)

// checkEscalations checks P5 on the samples of one file and its peers. Windows of 2, 4, ... seconds
// expose a sustained excess that is smaller than what one second's sampling gaps hide.
func (c *checker) checkEscalations(f *file, peers []peerLog) error {
	byNode, err := f.readSamples()
	if err != nil {
		return err
	}
	for _, peer := range peers {
		for node, samples := range peer.samples {
			if len(samples) > len(byNode[node]) {
				byNode[node] = samples
			}
		}
	}
	var first, last time.Duration = noTime, 0
	for _, samples := range byNode {
		removeCounterResets(samples)
		c.report.SampleCount += len(samples)
		first, last = min(first, samples[0].Start), max(last, samples[len(samples)-1].End)
	}
	for seconds := uint64(1); len(byNode) > 0; seconds *= 2 {
		width := time.Duration(seconds) * time.Second
		start, count := findPeakWindow(byNode, width)
		if seconds == 1 {
			c.report.PeakEscalationCount = max(c.report.PeakEscalationCount, count)
		}
		if count > seconds*uint64(c.header.MaxEscalationRate) {
			c.report.addViolation(RuleCapped, "at least %d escalations arrived within %v from time=%v, max_rate=%d", count, width, start, c.header.MaxEscalationRate)
			break
		}
		if width > last-first {
			break
		}
	}
	return nil
}

// removeCounterResets makes the counts cumulative across restarts. A restart that no decrease
// reveals only lowers the result.
func removeCounterResets(samples []Sample) {
	var base, previous uint64
	for i := range samples {
		if samples[i].Count < previous {
			base += previous
		}
		previous = samples[i].Count
		samples[i].Count += base
	}
}

// findPeakWindow returns the window of width in which the most arrivals are certain: those between
// two samples of one node that both lie inside it.
func findPeakWindow(byNode map[string][]Sample, width time.Duration) (peakStart time.Duration, peakCount uint64) {
	for _, anchors := range byNode {
		for _, anchor := range anchors {
			var count uint64
			for _, samples := range byNode {
				first := sort.Search(len(samples), func(i int) bool { return samples[i].Start >= anchor.Start })
				last := sort.Search(len(samples), func(i int) bool { return samples[i].End >= anchor.Start+width }) - 1
				if first < last {
					count += samples[last].Count - samples[first].Count
				}
			}
			if count > peakCount {
				peakStart, peakCount = anchor.Start, count
			}
		}
	}
	return peakStart, peakCount
}
