package cache

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config/viewdef"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	hedgeDelay = 10 * time.Millisecond
	// A fill, a refill and an escalation together fit in lookup.MaxDuration.
	fillTimeout   = 800 * time.Millisecond
	refillTimeout = 600 * time.Millisecond
	ownerTimeout  = 900 * time.Millisecond
	// maxUpstreamReplies is how many replicas or view builders may answer one call insufficiently.
	maxUpstreamReplies = 3
	anyKnownAge        = freshness.UnknownAge - 1
)

// fetchItems answers or refuses every item of batch.
func (d *dataset) fetchItems(call *fetchCall, batch *lookup.Batch) {
	c := d.cache
	switch call.kind {
	case fetchFill:
		batch.Definition = d.request.Definition
		// A window renews any fill, so a younger replica, which may be remote, gains nothing.
		c.readFromUpstreams(batch, d.orderPeers(len(*d.windows.Load()) == 0), call.kind, anyKnownAge)
	case fetchRefill:
		batch.Definition = d.request.Definition
		c.readFromUpstreams(batch, d.orderRefillPeers(batch), call.kind, call.maxAge)
	case fetchInputs:
		d.computeRows(batch, func(inputs *lookup.Batch) {
			c.readFromUpstreams(inputs, c.layout.Load().selectInputPeers(inputs), call.kind, call.maxAge)
		})
	case fetchFromOwner:
		c.readFromOwner(call, batch)
	case fetchFromSource:
		readFromSource := func(keys *lookup.Batch) { c.source.Read(c.ctx, keys, listItemIndexes(keys)) }
		if d.view == nil {
			readFromSource(batch)
		} else {
			d.computeRows(batch, readFromSource)
		}
	}
}

func listItemIndexes(batch *lookup.Batch) []int {
	itemIndexes := make([]int, len(batch.Items))
	for i := range itemIndexes {
		itemIndexes[i] = i
	}
	return itemIndexes
}

// readFromUpstreams asks further peers for the keys whose answer is older than maxAge.
func (c *Cache) readFromUpstreams(batch *lookup.Batch, peers []*routing.Peer, kind fetchKind, maxAge time.Duration) {
	timeout := refillTimeout
	if kind == fetchFill {
		timeout = fillTimeout
	}
	c.pool.Read(c.ctx, batch, listItemIndexes(batch), &routing.ReadOptions{
		Peers: peers, HedgeDelay: hedgeDelay, Timeout: timeout, MaxReplies: maxUpstreamReplies, IsSearch: kind != fetchFill,
		IsFinal: func(item *lookup.Item) bool {
			return item.Moment.ComputeAge(c.env.Clock.Now()) <= maxAge
		},
	})
}

func (c *Cache) readFromOwner(call *fetchCall, batch *lookup.Batch) {
	batch.IsForwarded, batch.Reserve = true, c.layout.Load().config.Cache.DeliveryReserve
	startedAt := time.Now()
	c.pool.Read(c.ctx, batch, listItemIndexes(batch), &routing.ReadOptions{
		Peers: []*routing.Peer{call.owner}, HedgeDelay: ownerTimeout, Timeout: ownerTimeout, MaxReplies: 1,
	})
	if call.hasTimedOut = time.Since(startedAt) >= ownerTimeout; call.hasTimedOut {
		call.owner.Eject()
	}
}

// selectInputPeers returns the replicas that hold every key of inputs.
func (l *layout) selectInputPeers(inputs *lookup.Batch) []*routing.Peer {
	if !slices.ContainsFunc(inputs.Items, func(item lookup.Item) bool { return !l.holdsKey(item.Key) }) {
		return l.getBaseDataset().orderPeers(true)
	}
	peers := make([]*routing.Peer, len(l.heads))
	for i, head := range l.heads {
		peers[i] = head.peer
	}
	return peers
}

// computeRows answers the view rows of batch from their inputs, which readInputs answers.
func (d *dataset) computeRows(batch *lookup.Batch, readInputs func(*lookup.Batch)) {
	inputs := lookup.Batch{Budget: batch.Budget}
	inputCounts := make([]int, len(batch.Items))
	for i := range batch.Items {
		keys := d.view.ListInputKeys(batch.Items[i].Key)
		inputCounts[i] = len(keys)
		for _, key := range keys {
			inputs.AddKey(key, batch.Items[i].Floor)
		}
	}
	if len(inputs.Items) > 0 {
		readInputs(&inputs)
	}
	for i, inputCount := range inputCounts {
		d.computeRow(&batch.Items[i], inputs.Items[:inputCount])
		inputs.Items = inputs.Items[inputCount:]
	}
}

// computeRow answers row if one index lies in the validity interval of every input.
func (d *dataset) computeRow(row *lookup.Item, inputs []lookup.Item) {
	if len(inputs) == 0 {
		// The key can never have a row, so it is absent at any index that is known to exist.
		progress := d.cache.layout.Load().getBaseDataset().tracker.Load()
		if row.Refuse("the node has no data yet"); progress.Position > 0 {
			row.Answer = lookup.Answer{State: lookup.StateAnswered, AsOf: progress.Position, Moment: progress.Newest.Moment}
		}
		return
	}
	asOf, moment, validFrom := freshness.MaxCommitIndex, inputs[0].Moment, freshness.CommitIndex(0)
	values := make([]viewdef.Input, len(inputs))
	for i := range inputs {
		input := &inputs[i].Answer
		if input.State != lookup.StateAnswered {
			row.Refuse(input.Reason)
			return
		}
		asOf, moment, validFrom = min(asOf, input.AsOf), min(moment, input.Moment), max(validFrom, getValidFrom(input))
		values[i] = viewdef.Input{Value: input.Value, Version: input.Version}
	}
	if validFrom > asOf {
		row.Refuse("the inputs of the view row were read at different indexes")
		return
	}
	row.Answer = lookup.Answer{State: lookup.StateAnswered, AsOf: asOf, Moment: moment}
	if row.Value, row.Found = d.view.ComputeRow(row.Key, values); row.Found {
		row.Version = validFrom
	}
}
