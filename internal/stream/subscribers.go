package stream

import (
	"maps"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// LocalPublisher lets the Followers of a node see the subscribers of its Publisher. The zero value has none.
type LocalPublisher struct{ atomic.Pointer[Publisher] }

// hasSubscriber reports whether isSelected accepts the name of a node that subscribes to dataset. l may be nil.
func (l *LocalPublisher) hasSubscriber(dataset string, isSelected func(name string) bool) bool {
	if l == nil || l.Load() == nil {
		return false
	}
	p := l.Load()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.ContainsFunc(p.subscribers, func(s *publication) bool {
		return s.request.Dataset == dataset && s.conn.Peer.Name != p.Name && isSelected(s.conn.Peer.Name)
	})
}

func (p *Publisher) addSubscriber(added *publication, feed Feed) {
	added.partition = &partition{feed: feed, filter: added.request.Filter, tail: change.NewTail(0, partitionTailBytes)}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, other := range p.subscribers {
		isShareable := other.tracker == added.tracker && other.merged == nil && added.merged == nil
		if isShareable && reflect.DeepEqual(other.request.Filter, added.request.Filter) {
			added.partition = other.partition
			added.partition.isShared.Store(true)
		}
	}
	p.subscribers = append(p.subscribers, added)
}

func (p *Publisher) removeSubscriber(removed *publication) {
	p.mutex.Lock()
	p.subscribers = slices.DeleteFunc(p.subscribers, func(other *publication) bool { return other == removed })
	p.mutex.Unlock()
	p.updateSubscriberDelay()
}

// CountSubscribers returns the number of open subscriptions.
func (p *Publisher) CountSubscribers() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.subscribers)
}

func (p *Publisher) updateSubscriberDelay() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.SetSubscriberDelay(p.computeTypical(func(latest *receivedProbe) time.Duration { return latest.writeDelay }),
		p.computeTypical(func(latest *receivedProbe) time.Duration { return latest.bulkPause }))
}

// computeTypical returns the highest upper quartile of a role's values. A role with one node does not count, so no
// single subscriber slows the writes. The caller holds the mutex.
func (p *Publisher) computeTypical(getValue func(*receivedProbe) time.Duration) (highest time.Duration) {
	for _, role := range []topology.Role{topology.RoleReplica, topology.RoleView, topology.RoleCache} {
		delays := map[string]time.Duration{}
		for _, s := range p.subscribers {
			if s.conn.Peer.Role == role {
				delays[s.conn.Peer.Name] = getValue(s.probe.Load())
			}
		}
		if len(delays) > 1 {
			highest = max(highest, ComputeQuantile(slices.Collect(maps.Values(delays)), 0.75))
		}
	}
	return highest
}

// ComputeQuantile sorts delays, which must not be empty. It rounds down, so it never returns the longest of several.
func ComputeQuantile(delays []time.Duration, quantile float64) time.Duration {
	slices.Sort(delays)
	return delays[int(quantile*float64(len(delays)-1))]
}
