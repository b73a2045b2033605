package service

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// maxOutcomes bounds the search for an outcome.
const maxOutcomes = 8

// ReplyConditions are those under which a front end labels its replies.
type ReplyConditions struct {
	Catalog       *Catalog
	Now           clock.Time
	Reserve       time.Duration
	RequiresFresh bool
}

// GetReplyConditions returns those of replies to r that are labeled at now.
func (r *Read) GetReplyConditions(now clock.Time) ReplyConditions {
	return ReplyConditions{Catalog: r.Catalog, Now: now, Reserve: r.Batch.Reserve, RequiresFresh: r.Batch.RequiresFresh}
}

// classifyItem returns the status with which item is sent, and its age.
func (c *ReplyConditions) classifyItem(item *lookup.Item) (freshness.Status, time.Duration) {
	status, age := item.Classify(c.Now, c.Reserve)
	if !CanSend(status, c.RequiresFresh) {
		status = freshness.StatusRefused
	}
	return status, age
}

// Recorder adds replies to the histograms of age and latency. It takes one lock for all the replies of a batch, and
// resolves and classifies only the first key of each path and watermark (journal/read-telemetry.md).
type Recorder struct {
	mutex         sync.Mutex
	conditions    ReplyConditions
	requestNumber uint64
	// paths is indexed by PathID.
	paths        []pathHistograms
	outcomeCount int
	outcomes     [maxOutcomes]outcome
	// invalidKeys takes the keys of no table, and is not exported.
	invalidKeys pathHistograms
}

// outcome counts the items with one definitionID and moment, which determine their path and their age. A refusal has
// no moment.
type outcome struct {
	definitionID lookup.DefinitionID
	moment       freshness.Moment
	path         *pathHistograms
	keyCount     int
	age          time.Duration
	isAnswered   bool
}

func (o *outcome) matchesItem(item *lookup.Item) bool {
	return item.DefinitionID == o.definitionID && item.Moment == o.moment
}

// countMatches returns the number of leading items that match o. Inlined, its loop would spill to the stack.
//
//go:noinline
func (o *outcome) countMatches(items []lookup.Item) int {
	for i := range items {
		if !o.matchesItem(&items[i]) {
			return i
		}
	}
	return len(items)
}

func (o *outcome) publishAge() {
	if o.isAnswered {
		o.path.age.addSamples(ageBounds.newSample(o.age), o.keyCount)
	}
}

// BeginRecording returns a locked Recorder. EndRecording must follow before the caller waits.
func (s *Service) BeginRecording(conditions ReplyConditions) *Recorder {
	r := s.histograms.localRecorders.Get().(*Recorder)
	r.mutex.Lock()
	r.conditions, r.outcomeCount = conditions, 0
	if missingCount := len(conditions.Catalog.PathNames) - len(r.paths); missingCount > 0 {
		r.paths = append(r.paths, make([]pathHistograms, missingCount)...)
	}
	return r
}

// EndRecording releases r.
func (s *Service) EndRecording(r *Recorder) {
	for i := range r.outcomeCount {
		r.outcomes[i].publishAge()
	}
	r.mutex.Unlock()
	s.histograms.localRecorders.Put(r)
}

// AddRequest records the reply to one request.
func (r *Recorder) AddRequest(items []lookup.Item, latency time.Duration) {
	r.addRequest(items, latencyBounds.newSample(latency))
}

// AddRequests records the replies to the requests of batch whose items are those from start up to end.
func (r *Recorder) AddRequests(batch *lookup.Batch, start, end int, latency time.Duration) {
	items, ends, latencySample := batch.Items[:end], batch.RequestEnds, latencyBounds.newSample(latency)
	if start > 0 || end < len(batch.Items) {
		first, _ := slices.BinarySearch(ends, start+1)
		last, _ := slices.BinarySearch(ends, end+1)
		ends = ends[first:last]
	}
	if len(ends) <= 1 {
		r.addRequest(items[start:], latencySample)
	} else if first := r.addOutcome(&items[start]); first.countMatches(items[start:]) == end-start {
		first.keyCount = end - start
		first.path.latency.addSamples(latencySample, len(ends))
	} else {
		for _, requestEnd := range ends {
			r.addRequest(items[start:requestEnd], latencySample)
			start = requestEnd
		}
	}
}

func (r *Recorder) addRequest(items []lookup.Item, latency sample) {
	r.requestNumber++
	for i := range items {
		found := r.findOutcome(&items[i])
		if found == nil {
			found = r.addOutcome(&items[i])
		}
		if found.keyCount++; found.path.lastRequestNumber != r.requestNumber {
			found.path.lastRequestNumber = r.requestNumber
			found.path.latency.addSamples(latency, 1)
			if i == 0 && len(items) > 1 && found.countMatches(items) == len(items) {
				found.keyCount += len(items) - 1
				return
			}
		}
	}
}

func (r *Recorder) findOutcome(item *lookup.Item) *outcome {
	for i := range r.outcomes[:r.outcomeCount] {
		if r.outcomes[i].matchesItem(item) {
			return &r.outcomes[i]
		}
	}
	return nil
}

// addOutcome returns the outcome of item, without keys. It replaces the last one if there are maxOutcomes.
func (r *Recorder) addOutcome(item *lookup.Item) *outcome {
	if r.outcomeCount < maxOutcomes {
		r.outcomeCount++
	} else {
		r.outcomes[maxOutcomes-1].publishAge()
	}
	status, age := r.conditions.classifyItem(item)
	added := &r.outcomes[r.outcomeCount-1]
	added.definitionID, added.moment, added.keyCount = item.DefinitionID, item.Moment, 0
	added.path, added.age, added.isAnswered = &r.invalidKeys, age, status != freshness.StatusRefused
	if table := r.conditions.Catalog.findPathTable(item); table != nil {
		added.path = &r.paths[table.route.Path]
	}
	if item.DefinitionID == 0 {
		// Only its key has the path of an unbound item, so no other may match.
		added.moment = math.MaxUint64
	}
	return added
}
