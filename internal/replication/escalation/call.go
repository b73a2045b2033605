package escalation

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// mergeDelay is how long a call takes further reads while another call is open on its link.
	mergeDelay        = time.Millisecond
	maxMergedKeyCount = 128
)

// callKind is equal for the reads that may share a call.
type callKind struct {
	header lookup.RequestHeader
	// pathMask keeps a shortage on one path from refusing the reads of another.
	pathMask uint64
	// unreachedFloor is the floor if the upstream is not known to have reached it, and otherwise zero.
	unreachedFloor freshness.CommitIndex
}

// call is one request for the distinct keys of several reads. The Client's mutex guards it until done is closed.
type call struct {
	id    uint64
	kind  callKind
	floor freshness.CommitIndex
	keys  []string
	// keyIndexes gives each key's index in keys and answers.
	keyIndexes map[string]int
	// pacedKeyCounts has the keys of each class, if the call goes to a gateway.
	pacedKeyCounts map[*classDemand]int
	sentAt         clock.Time
	// answers is nil if the link has failed.
	answers []lookup.Answer
	done    chan struct{}
}

func (l *link) computeCallKind(r *read) callKind {
	kind := r.kind
	if r.floor > l.knownPosition || r.isExclusive {
		kind.unreachedFloor = r.floor
	}
	return kind
}

// findCoveringCall returns an open call that has every key of r, or nil.
func (l *link) findCoveringCall(r *read) *call {
	open := l.callsByKey[string(r.keys[0].item.Key)]
	if open == nil || r.isExclusive || open.kind != l.computeCallKind(r) || slices.ContainsFunc(r.keys, open.lacksKey) {
		return nil
	}
	if l.unsentCalls[open.kind] == open {
		open.floor = max(open.floor, r.floor)
	}
	return open
}

func (c *call) lacksKey(key readKey) bool {
	_, isFound := c.keyIndexes[string(key.item.Key)]
	return !isFound
}

// addToCall adds the keys of r to an unsent call of l. It returns nil if tokens are short.
func (c *Client) addToCall(l *link, r *read, now time.Time) *call {
	kind := l.computeCallKind(r)
	unsent := l.unsentCalls[kind]
	if unsent == nil || r.isExclusive ||
		r.countTokens(len(unsent.keys)+len(r.keys)) > min(maxMergedKeyCount, c.computeMemberShare()/burstDivisor) {
		unsent = &call{kind: kind, keyIndexes: map[string]int{}, pacedKeyCounts: map[*classDemand]int{}, done: make(chan struct{})}
	}
	keyCounts := r.countKeysByClass(unsent.lacksKey)
	if l.needsTokens() && !l.takeTokens(keyCounts) {
		return nil
	}
	for class := range keyCounts {
		if !l.needsTokens() && c.getClass(class).isShort(now) {
			return nil
		}
	}
	for class, keyCount := range keyCounts {
		if !l.needsTokens() {
			c.paceClass(class, keyCount, now)
			unsent.pacedKeyCounts[c.getClass(class)] += keyCount
		}
	}
	previousCount := len(unsent.keys)
	for _, key := range r.keys {
		name := string(key.item.Key)
		// A key that r repeats is sent again, because its token has been taken.
		if index, isFound := unsent.keyIndexes[name]; !isFound || index >= previousCount {
			unsent.keyIndexes[name], unsent.keys, l.callsByKey[name] = len(unsent.keys), append(unsent.keys, name), unsent
		}
	}
	c.sentCount.Add(float64(r.countTokens(len(unsent.keys) - previousCount)))
	c.coalescedCount.Add(float64(len(r.keys) - (len(unsent.keys) - previousCount)))
	unsent.floor = max(unsent.floor, r.floor)
	if unsent.id == 0 {
		c.startCall(l, unsent, r.isExclusive)
	}
	return unsent
}

func (c *Client) startCall(l *link, started *call, isExclusive bool) {
	l.lastCallID++
	started.id, l.calls[l.lastCallID] = l.lastCallID, started
	if len(l.calls) == 1 || isExclusive {
		c.sendCall(l, started)
		return
	}
	l.unsentCalls[started.kind] = started
	time.AfterFunc(mergeDelay, func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if l.unsentCalls[started.kind] == started {
			delete(l.unsentCalls, started.kind)
		}
		// Even an abandoned call is sent, because both ends must count its tokens alike.
		c.sendCall(l, started)
	})
}

func (c *Client) sendCall(l *link, sent *call) {
	sent.sentAt = c.env.Clock.Now()
	sendFrame(l.conn, kindRead, func(buffer []byte) []byte {
		buffer = codec.AppendUint(codec.AppendUint(buffer, sent.sentAt), sent.id)
		return lookup.AppendUniformRequest(buffer, sent.kind.header, sent.keys, sent.floor, 0)
	})
}

// receiveReply retains payload.
func (l *link) receiveReply(payload []byte) error {
	id, response, err := splitCallID(payload)
	answered := l.calls[id]
	if err != nil || answered == nil {
		return err
	}
	answers := make([]lookup.Answer, len(answered.keys))
	if err := lookup.DecodeResponse(response, len(answers), answered.sentAt, func(index int, answer lookup.Answer) {
		answers[index], l.knownPosition = answer, max(l.knownPosition, answer.AsOf)
	}); err != nil {
		return err
	}
	for demand, keyCount := range answered.pacedKeyCounts {
		if answers[0].State == lookup.StateAnswered {
			demand.recordAnswers(keyCount, time.Now())
		}
	}
	l.finishCall(answered, answers)
	return nil
}

func (l *link) finishCall(finished *call, answers []lookup.Answer) {
	delete(l.calls, finished.id)
	for _, key := range finished.keys {
		if l.callsByKey[key] == finished {
			delete(l.callsByKey, key)
		}
	}
	finished.answers = answers
	close(finished.done)
}

// abandonCalls makes the reads of every open call select a link again.
func (l *link) abandonCalls() {
	clear(l.unsentCalls)
	for _, open := range l.calls {
		l.finishCall(open, nil)
	}
}

// abandonSilentLinks moves reads away from an upstream that is late with a probe, if another is healthy.
func (c *Client) abandonSilentLinks(now time.Time) {
	for _, l := range c.links {
		if len(l.calls) > 0 && !l.isResponsive(now) && c.hasHealthyLink(now) {
			l.abandonCalls()
			c.probeLinks()
		}
	}
}

func (c *Client) hasHealthyLink(now time.Time) bool {
	return slices.ContainsFunc(c.links, func(l *link) bool { return !l.isImpaired(now) })
}
