package cache

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// pendingRead is a batch that has to wait. It holds no goroutine: each of its parts, a table or the keys of
// another shard, continues where its fill or its index arrives, and the last one completes the batch.
type pendingRead struct {
	pendingRequest
	// The usual read, of a few keys of one table, is one block of memory.
	tableArray [2]*tableRead
	firstTable tableRead
	taskArray  [usualKeyCount]keyTask
}

type pendingRequest struct {
	cache  *Cache
	layout *layout
	batch  *lookup.Batch
	// items are those of batch.
	items               []lookup.Item
	startedAt, deadline clock.Time
	output              lookup.Output
	onDone              func()
	// tables keeps its elements beyond its length for the next read.
	tables []*tableRead
	// forwarded holds the answers of the other shards.
	forwarded     []*lookup.Batch
	openPartCount atomic.Int32
	// hasWaitedForFloor becomes that of batch.
	hasWaitedForFloor atomic.Bool
}

const usualKeyCount = 40

// ReadPending implements lookup.Reader.
func (c *Cache) ReadPending(ctx context.Context, batch *lookup.Batch) {
	timeout, now := batch.GetTimeout(), c.env.Clock.Now()
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		timeout = min(timeout, time.Until(deadline))
	}
	c.waitForRead(c.layout.Load(), batch, now, now.Add(timeout))
}

func (c *Cache) waitForRead(current *layout, batch *lookup.Batch, startedAt, deadline clock.Time) {
	done, nextRequest := make(chan struct{}), batch.NextRequest
	c.startRead(current, batch, startedAt, deadline, nil, func() { close(done) })
	current.sendFills()
	select {
	case <-done:
	case <-nextRequest:
		current.reviewCutOffReads()
		<-done
	}
}

// StartRead implements lookup.AsyncReader.
func (c *Cache) StartRead(batch *lookup.Batch, output lookup.Output, onDone func()) {
	now := c.env.Clock.Now()
	c.startRead(c.layout.Load(), batch, now, now.Add(batch.GetTimeout()), output, onDone)
}

// startRead leaves it to the caller to send the fills.
func (c *Cache) startRead(current *layout, batch *lookup.Batch, startedAt, deadline clock.Time, output lookup.Output, onDone func()) {
	p := c.pendingReads.Get()
	if p.cache == nil {
		p.cache, p.tables, p.tableArray[0], p.firstTable.parent = c, p.tableArray[:0], &p.firstTable, p
		p.firstTable.tasks = p.taskArray[:0]
	}
	p.layout, p.batch, p.startedAt, p.deadline, p.output, p.onDone = current, batch, startedAt, deadline, output, onDone
	p.items = batch.Items
	p.openPartCount.Store(1)
	for items := range batch.IterateRequests() {
		if lookup.HasPendingItem(items) {
			p.addRequest(items)
		}
	}
	for _, t := range p.tables {
		p.openPartCount.Add(1)
		if t.route.isComputed {
			t.startComputation()
		} else {
			t.takeAction()
		}
	}
	p.finishPart()
}

// addRequest adds the parts of one request, which shares none with the others.
func (p *pendingRead) addRequest(items []lookup.Item) {
	var foreignItems []*lookup.Item
	firstTable := len(p.tables)
	for i := range items {
		item := &items[i]
		if item.State != lookup.StatePending && item.State != lookup.StateAnswered {
			continue
		}
		t := p.findTableRead(firstTable, item)
		if t == nil {
			continue
		}
		item.Group = p.batch.Scope.SelectGroup(t.route.Index, t.route.View != nil)
		// ReadResident may have used another layout.
		if !item.BindDefinition(t.route.definitionID) {
			t.route.counters.add(0, counterRefusals+int(lookup.CodeUnavailable), 1)
		} else if p.layout.holdsKey(item.Key) {
			hash := entrytable.ComputeHash(item.Key)
			if t.tasks = append(t.tasks, keyTask{read: t, item: item, hash: hash}); item.State == lookup.StatePending {
				prefetch.Load(t.route.dataset.fills.getBucket(hash))
			}
		} else if item.State == lookup.StatePending {
			foreignItems = append(foreignItems, item)
			t.route.counters.add(0, counterForwarded, 1)
		}
	}
	p.forwardItems(foreignItems)
}

// findTableRead returns the part for item's table, or marks the item invalid and returns nil.
func (p *pendingRead) findTableRead(firstTable int, item *lookup.Item) *tableRead {
	for _, t := range p.tables[firstTable:] {
		if t.route.hasKey(item.Key) {
			return t
		}
	}
	route := p.layout.findTableRoute(p.batch, item)
	if route == nil {
		return nil
	}
	last := len(p.tables)
	if p.tables = slices.Grow(p.tables, 1)[:last+1]; p.tables[last] == nil {
		p.tables[last] = &tableRead{parent: p}
	}
	p.tables[last].route, p.tables[last].arena.Memory.Budget = route, p.batch.Arena.Memory.Budget
	return p.tables[last]
}

// finishPart completes the batch after its last part.
func (p *pendingRead) finishPart() {
	if p.openPartCount.Add(-1) > 0 {
		return
	}
	var mixed [][]lookup.Item
	for items := range p.batch.IterateRequests() {
		if !lookup.AlignSnapshots(items) {
			mixed = append(mixed, items)
		}
	}
	switch {
	case len(mixed) > 0:
		p.startSecondRounds(mixed)
	case p.needsStandInCheck():
		p.cache.startWork(p.checkStandIns)
	default:
		p.complete()
	}
}

// startSecondRounds completes the batch once each of requests, whose parts have different as-ofs, has one.
func (p *pendingRead) startSecondRounds(requests [][]lookup.Item) {
	p.cache.metrics.repeatedSnapshots.Add(float64(len(requests)))
	p.openPartCount.Store(int32(len(requests)))
	for _, items := range requests {
		p.cache.startWork(func() {
			request := &lookup.Batch{RequestHeader: p.batch.RequestHeader, Items: items}
			lookup.CompleteSnapshots(request, p.cache.env.Clock, func(pinned *lookup.Batch) {
				// Its values replace ones that are charged until the read completes.
				pinned.Arena.Memory.Budget = p.batch.Arena.Memory.Budget
				defer pinned.Arena.ReleaseValues()
				p.readNested(pinned)
			})
			for i := range items {
				p.countRefusal(&items[i], lookup.CodeNoSnapshot)
			}
			if p.openPartCount.Add(-1) == 0 {
				p.complete()
			}
		})
	}
}

// countRefusal counts item if it is refused with one of codes.
func (p *pendingRead) countRefusal(item *lookup.Item, codes ...lookup.Code) {
	if item.State != lookup.StateRefused || !slices.Contains(codes, item.Code) {
		return
	}
	if route := p.layout.findTableRoute(p.batch, item); route != nil {
		route.counters.add(0, counterRefusals+int(item.Code), 1)
	}
}

// readNested reads batch from this cache, within the remaining time.
func (p *pendingRead) readNested(batch *lookup.Batch) {
	batch.BlocksReplies, batch.NextRequest = p.batch.BlocksReplies, p.batch.NextRequest
	p.cache.waitForRead(p.layout, batch, p.cache.env.Clock.Now(), p.deadline)
	p.inheritFloorWait(batch)
}

func (p *pendingRead) inheritFloorWait(nested *lookup.Batch) {
	if nested.HasWaitedForFloor {
		p.hasWaitedForFloor.Store(true)
	}
}

func (p *pendingRead) computeTimeout() time.Duration {
	return max(1, p.deadline.Sub(p.cache.env.Clock.Now()))
}

func (p *pendingRead) complete() {
	batch := p.batch
	if batch.HasWaitedForFloor = p.hasWaitedForFloor.Load(); batch.HasWaitedForFloor {
		p.hasWaitedForFloor.Store(false)
	}
	// An epoch can have started while the read waited.
	p.cache.getEpochs(p.cache.layout.Load()).RefuseLostFloors(batch)
	admittedBytes := batch.Arena.GetValueBytes()
	for _, t := range p.tables {
		admittedBytes += t.arena.GetValueBytes()
	}
	for _, part := range p.forwarded {
		admittedBytes += part.Arena.GetValueBytes()
	}
	batch.Arena.ReleaseValues()
	batch.Arena.AdmittedBytes = admittedBytes
	for i := range batch.Items {
		if item := &batch.Items[i]; item.Found {
			prefetch.LoadSlice(item.Value)
			batch.Arena.ReserveValue(&item.Answer, len(item.Value)+countRepeatedPrefixBytes(batch, item))
		} else {
			item.CorrectFloorRefusal()
		}
	}
	if p.output == nil {
		for _, t := range p.tables {
			t.moveValues()
		}
	}
	p.onDone()
	for _, t := range p.tables {
		t.release()
	}
	for _, part := range p.forwarded {
		part.Arena.ReleaseValues()
	}
	p.layout, p.batch, p.items, p.output, p.onDone, p.tables, p.forwarded = nil, nil, nil, nil, nil, p.tables[:0], nil
	p.cache.pendingReads.Put(p)
}
