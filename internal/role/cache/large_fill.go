package cache

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A read that expects minLargeFillBytes shares no fill.
	minLargeFillBytes = 256 << 10
	// unknownValueBytes is the estimate for a value that takes over half of a shared fill, and was refused.
	unknownValueBytes = keyspace.MaxValueBytes
	// maxLargeFillWait leaves the other half of lookup.MaxDuration for the transfer.
	maxLargeFillWait = lookup.MaxDuration / 2
	// slowLinkBytesPerSecond extends fillTimeout, to about lookup.MaxDuration for the largest read.
	slowLinkBytesPerSecond = 24 << 20
	// After pingDelay without a reply, the upstreams have the rest of fillTimeout to answer a ping.
	pingDelay = 100 * time.Millisecond
)

var errSilentUpstreams = errors.New("no upstream has answered a ping")

var largeFillOverload = failure{lookup.CodeOverloaded, "overloaded: too many reads of large values are waiting"}

// largeFills fetches large values on connections of their own, so that other fills never wait behind them.
type largeFills struct {
	pool *routing.Pool
	// turn orders the waiting reads. Only the first estimates its size, since each reply corrects the estimate.
	turn *semaphore.Weighted
	// expectedBytes keeps the replies in flight below the unsent output that an upstream allows one connection.
	expectedBytes *semaphore.Weighted
}

func newLargeFills(env *environment.Environment) *largeFills {
	return &largeFills{
		pool: routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock),
		turn: semaphore.NewWeighted(1), expectedBytes: semaphore.NewWeighted(keyspace.MaxReadBytes),
	}
}

// recordLargeValue raises the estimate for the tables of the lease's readers. The caller holds the store's lock.
func (l *fillLease) recordLargeValue(byteCount int) {
	for task := l.firstTask; task != nil; task = task.nextInLease {
		t := task.read
		t.route.valueBytes, t.hasLargeValue = max(t.route.valueBytes, byteCount), t.hasLargeValue || byteCount == unknownValueBytes
	}
}

// estimateFillBytes requires the store's lock.
func (t *tableRead) estimateFillBytes() (byteCount int) {
	for i := 0; i < len(t.tasks) && t.route.valueBytes > 0; i++ {
		if t.tasks[i].needsFill() {
			byteCount += t.route.valueBytes
		}
	}
	return min(byteCount, keyspace.MaxReadBytes)
}

// needsLargeFill requires the store's lock.
func (t *tableRead) needsLargeFill() bool {
	return t.hasLargeValue || t.estimateFillBytes() >= minLargeFillBytes
}

// largeCall is a fill of large values, which the reads of the same keys share.
type largeCall struct {
	// done is closed after the other fields are set.
	done chan struct{}
	// answers has those that another read can use, by key.
	answers      map[string]lookup.Answer
	isOverloaded bool
}

// fillLargeValues blocks, and t must not be used afterwards.
func (t *tableRead) fillLargeValues() {
	d := t.route.dataset
	call, endCall := t.joinLargeCall()
	if endCall != nil {
		byteCount, err := t.reserveLargeFill()
		if call.isOverloaded = err != nil; err == nil && byteCount > 0 {
			call.answers = t.fetchLargeValues(byteCount)
			t.parent.cache.largeFills.expectedBytes.Release(int64(byteCount))
		}
		endCall()
	} else if !t.waitForLargeCall(call) {
		t.resumeRead()
		return
	}
	if !call.isOverloaded {
		t.resumeRead()
		return
	}
	d.store.Lock()
	t.load(t.parent.layout, t.route, t.parent.batch, t.parent.cache.env.Clock.Now())
	t.observeKeys()
	d.store.Unlock()
	t.cause = largeFillOverload
	t.finish()
}

// joinLargeCall returns endCall only for a new call, which the caller must perform.
func (t *tableRead) joinLargeCall() (_ *largeCall, endCall func()) {
	d := t.route.dataset
	d.store.Lock()
	defer d.store.Unlock()
	var identity []byte
	for i := range t.tasks {
		// A key that has an answer is asked for with a floor.
		if task := &t.tasks[i]; task.needsFill() {
			identity = codec.AppendBool(codec.AppendBytes(identity, task.item.Key), task.item.State == lookup.StateAnswered)
		}
	}
	if call := d.largeCalls[string(identity)]; call != nil {
		return call, nil
	}
	call := &largeCall{done: make(chan struct{})}
	d.largeCalls[string(identity)] = call
	return call, func() {
		d.store.Lock()
		defer d.store.Unlock()
		delete(d.largeCalls, string(identity))
		close(call.done)
	}
}

// waitForLargeCall takes the answers of another read's call. It reports false if the read's deadline comes first.
func (t *tableRead) waitForLargeCall(call *largeCall) bool {
	select {
	case <-call.done:
	case <-time.After(t.parent.computeTimeout()):
		return false
	}
	d, batch := t.route.dataset, &lookup.Batch{}
	var tasks []*keyTask
	d.store.Lock()
	t.load(t.parent.layout, t.route, t.parent.batch, t.parent.cache.env.Clock.Now())
	t.observeKeys()
	for i := range t.tasks {
		if answer, isFound := call.answers[string(t.tasks[i].item.Key)]; isFound && t.tasks[i].needsFill() {
			tasks = append(tasks, &t.tasks[i])
			batch.Items = append(batch.Items, lookup.Item{Key: t.tasks[i].item.Key, Floor: t.tasks[i].takeFillFloor(), Answer: answer})
		}
	}
	t.hasLargeValue = t.hasLargeValue && len(tasks) == 0
	d.store.Unlock()
	t.acceptLargeValues(tasks, batch)
	return true
}

// reserveLargeFill returns the bytes that it has acquired, which are zero if the read no longer expects large values.
func (t *tableRead) reserveLargeFill() (byteCount int, _ error) {
	c, d := t.parent.cache, t.route.dataset
	ctx, cancel := context.WithTimeout(c.ctx, min(maxLargeFillWait, t.parent.computeTimeout()))
	defer cancel()
	if err := c.largeFills.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer c.largeFills.turn.Release(1)
	d.store.Lock()
	if t.needsLargeFill() {
		byteCount = max(t.estimateFillBytes(), minLargeFillBytes)
	}
	d.store.Unlock()
	return byteCount, c.largeFills.expectedBytes.Acquire(ctx, int64(byteCount))
}

// fetchLargeValues returns largeCall.answers.
func (t *tableRead) fetchLargeValues(expectedBytes int) map[string]lookup.Answer {
	p, c, d := t.parent, t.parent.cache, t.route.dataset
	batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{Definition: d.request.Definition}}
	var tasks []*keyTask
	d.store.Lock()
	t.load(p.layout, t.route, p.batch, c.env.Clock.Now())
	// Another read may have stored the values meanwhile.
	isTerminated := t.observeKeys().isTerminated
	for i := range t.tasks {
		if task := &t.tasks[i]; task.needsFill() {
			tasks = append(tasks, task)
			batch.AddKey(task.item.Key, task.takeFillFloor())
		}
	}
	transferTime := time.Duration(expectedBytes) * time.Second / slowLinkBytesPerSecond
	options := d.prepareFill(batch, t.now, min(p.computeTimeout(), fillTimeout+transferTime))
	t.hasLargeValue = false
	d.store.Unlock()
	if isTerminated || len(tasks) == 0 {
		return nil
	}
	ctx, cancel := context.WithCancelCause(c.ctx)
	defer cancel(nil)
	sharedPeers := options.Peers
	defer time.AfterFunc(pingDelay, func() {
		if !isAnyResponsive(ctx, sharedPeers) {
			cancel(errSilentUpstreams)
		}
	}).Stop()
	options.Peers, options.HedgeDelay = c.largeFills.convertPeers(options.Peers), fillTimeout/4+transferTime/2
	c.metrics.countFetch(fetchFill, len(tasks))
	c.largeFills.pool.Read(ctx, batch, listItemIndexes(batch), &options)
	// Another read can have the time that this one lacked.
	isConclusive := options.Timeout == fillTimeout+transferTime || ctx.Err() != nil
	answers := map[string]lookup.Answer{}
	for i := range batch.Items {
		if item := &batch.Items[i]; isConclusive || item.State == lookup.StateAnswered || item.Code == lookup.CodeTooLarge {
			answers[string(item.Key)] = item.Answer
		}
	}
	if errors.Is(context.Cause(ctx), errSilentUpstreams) {
		// No reply can correct the estimate, and the waiting reads may be of small values.
		d.store.Lock()
		t.route.valueBytes = 0
		d.store.Unlock()
	}
	t.acceptLargeValues(tasks, batch)
	return answers
}

// isAnyResponsive tells silent upstreams from a slow transfer, so that a read has the time to escalate.
func isAnyResponsive(ctx context.Context, peers []*routing.Peer) bool {
	ctx, cancel := context.WithTimeout(ctx, fillTimeout-pingDelay)
	defer cancel()
	outcomes := make(chan error, len(peers))
	for _, peer := range peers {
		go func() {
			_, err := peer.Call(ctx, wire.MethodPing, nil)
			outcomes <- err
		}()
	}
	return slices.ContainsFunc(peers, func(*routing.Peer) bool { return <-outcomes == nil })
}

// convertPeers returns the peers of f.pool for those of the shared fills, whose ejections it follows.
func (f *largeFills) convertPeers(shared []*routing.Peer) (peers []*routing.Peer) {
	var ejected []*routing.Peer
	for _, peer := range shared {
		if peer.IsEjected() {
			ejected = append(ejected, f.pool.GetPeer(peer.Address))
		} else {
			peers = append(peers, f.pool.GetPeer(peer.Address))
		}
	}
	return append(peers, ejected...)
}

func (t *tableRead) acceptLargeValues(tasks []*keyTask, batch *lookup.Batch) {
	d := t.route.dataset
	d.store.Lock()
	defer d.store.Unlock()
	admitsEntries, streamMoment := d.admitsEntries(d.cache.env.Clock.Now()), d.loadProgress().Newest.Moment
	valueBytes, answerCount := 0, 0
	for i, task := range tasks {
		item := &batch.Items[i]
		if item.Code == lookup.CodeTooLarge {
			// No other read has shared the limit.
			task.item.Answer = item.Answer
			continue
		} else if item.State == lookup.StateAnswered {
			valueBytes, answerCount = valueBytes+len(item.Value), answerCount+1
		}
		entry, isCovered := d.storeFill(task.hash, item, admitsEntries, streamMoment)
		task.acceptFill(&item.Answer, &entry, isCovered)
	}
	if answerCount > 0 {
		t.route.valueBytes = valueBytes / answerCount
	}
}
