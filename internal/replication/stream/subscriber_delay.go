package stream

import (
	"maps"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/transport/wire"
)

// recordDelay takes the environment.WriteDelay of a subscriber. That of all subscribers is the highest median
// of a role. A role with one subscriber does not count, so no single node slows the writes.
func (p *Publisher) recordDelay(subscriber *wire.Hello, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.delays[subscriber.Role] == nil {
		p.delays[subscriber.Role] = map[string]time.Duration{}
	}
	if p.delays[subscriber.Role][subscriber.Name] = delay; time.Since(p.delaysClearedAt) < probeInterval {
		return
	}
	var highest time.Duration
	for _, delays := range p.delays {
		if len(delays) > 1 {
			highest = max(highest, ComputeMedian(slices.Collect(maps.Values(delays))))
		}
		clear(delays)
	}
	p.env.WriteDelay.SetSubscribers(highest)
	p.delaysClearedAt = time.Now()
}

// ComputeMedian sorts delays, which must not be empty, and returns their lower median.
func ComputeMedian(delays []time.Duration) time.Duration {
	slices.Sort(delays)
	return delays[(len(delays)-1)/2]
}
