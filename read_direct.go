package freshpath

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// directRead is a read of one table from one cache. It goes from the keys to the request, and from the
// reply to the results, with no readState unless an answer is late or not fresh (journal/client-read-path.md).
type directRead struct {
	read    *routing.Read
	routes  *client.RouteTable
	table   *discovery.Table
	options *routing.ReadOptions
	floor   freshness.CommitIndex
	// overloadedCount is the number of keys that the reply refuses for an overload. They share refusal.
	overloadedCount int
	refusal         *RefusalError
}

// findCommonRoute reports whether all keys are valid, of one known table, and of one route.
func (d *directRead) findCommonRoute(c *Client, keys []string) bool {
	finder := c.router.NewRouteFinder()
	d.routes = finder.Table
	common := finder.FindRoute(keys[0])
	common.PrefetchPeers()
	if d.table = finder.Table.FindTable(keyspace.GetTable(client.ViewBytes(keys[0]))); d.table == nil {
		return false
	}
	d.options = common.SelectReadOptions(finder.Slot)
	for i, key := range keys {
		if !isValidKeyOf(d.table, key) || i > 0 && finder.FindRoute(key) != common {
			return false
		}
	}
	return true
}

// readDirectly reports false if it has done nothing. The values alias replyBuffer unless that is nil.
func (s *Session) readDirectly(ctx context.Context, keys []string, results []Result, option ReadOption, replyBuffer *[]byte) (isDone bool, err error) {
	var d directRead
	if len(keys) == 0 || s.client.localCache != nil || !d.findCommonRoute(s.client, keys) {
		return false, nil
	}
	d.floor = freshness.CommitIndex(s.GetFloor(d.table.Path))
	d.read = s.client.router.Pool.StartRead(ctx, d.options, d.options.Timeout, d.table.ShedRank, replyBuffer,
		func(buffer []byte, timeout time.Duration) []byte {
			header := lookup.RequestHeader{Budget: option.budget, Reserve: client.RequestedReserve, Timeout: timeout}
			buffer = lookup.AppendUniformRequest(buffer, header, keys, d.floor, d.table.DefinitionID)
			if d.table.Definition != "" {
				buffer = lookup.AppendWriteFloors(buffer, s.floors.AppendWriteFloors(nil, d.floor))
			}
			return buffer
		})
	switch {
	case s.decodeFreshReply(&d, results):
		d.read.Accept()
	case d.overloadedCount == len(keys) && d.read.AcceptOverload():
		for i := range results {
			results[i] = Result{Err: d.refusal}
		}
	default:
		return true, s.resumeRead(ctx, &d, keys, results, option)
	}
	return true, nil
}

// decodeFreshReply reports whether every answer is fresh, and at one as-of that meets the floor. It raises
// the floor first, so that the age check is the last step.
func (s *Session) decodeFreshReply(d *directRead, results []Result) bool {
	reply, sentAt := d.read.WaitForReply()
	// The goroutine has usually woken on another core.
	prefetch.LoadSlice(reply)
	prefetch.LoadSlice(results)
	prefetch.Load(s)
	prefetch.Load(d.read)
	var first lookup.Answer
	isUniform := true
	err := lookup.DecodeMonitoredResponse(reply, len(results), sentAt, d.read.GetClockMonitor(), func(i int, answer lookup.Answer) {
		if i == 0 {
			first = answer
		}
		if negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) && answer.AsOf >= d.floor {
			// The control is also the baseline of the cost of snapshots, so it must stay on this path.
			results[i].AsOf, first.AsOf, first.Moment = uint64(answer.AsOf), max(first.AsOf, answer.AsOf), min(first.Moment, answer.Moment)
			answer.AsOf, answer.Moment = first.AsOf, first.Moment
		}
		isUniform = isUniform && answer.State == lookup.StateAnswered && answer.AsOf == first.AsOf && answer.Moment == first.Moment && answer.Limits == first.Limits
		results[i].setValue(&answer)
		if answer.Code == lookup.CodeOverloaded {
			d.overloadedCount++
		}
	})
	if d.overloadedCount == len(results) {
		d.refusal = &RefusalError{Code: RefusalOverloaded, Reason: first.Reason}
	}
	if err != nil || !isUniform || first.AsOf < d.floor {
		return false
	}
	if first.AsOf > d.floor {
		s.floors.RaiseFloor(d.table.Path, first.AsOf)
		s.floors.CoverMovedTables(d.routes, first.AsOf)
	}
	measuredAt, now := s.client.readClocks()
	status, age := first.Classify(now, 0)
	for i := range results {
		if negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) {
			first.AsOf = freshness.CommitIndex(results[i].AsOf)
		}
		results[i].setLabel(&first, status, age, measuredAt)
	}
	return status == freshness.StatusFresh && now.Sub(sentAt) <= freshness.LimitsLease
}

// resumeRead continues d with hedges and retries.
func (s *Session) resumeRead(ctx context.Context, d *directRead, keys []string, results []Result, option ReadOption) error {
	state := readStatePool.Get().(*readState)
	defer readStatePool.Put(state)
	_, sentAt := d.read.WaitForReply()
	state.reset(option, sentAt)
	state.ownsValues, state.routes = false, d.routes
	if d.table.Definition != "" {
		state.batch.WriteFloors = s.floors.AppendWriteFloors(state.batch.WriteFloors, d.floor)
	}
	for i, key := range keys {
		state.tables = append(state.tables, d.table)
		state.batch.AddKey(client.ViewBytes(key), d.floor)
		state.batch.Items[i].DefinitionID = d.table.DefinitionID
		state.groups.AddItem(nil, d.options, i)
	}
	d.read.Finish(&state.batch, state.groups[0].ItemIndexes)
	s.client.completeSnapshots(ctx, state)
	if err := s.finishRead(ctx, state, keys, results); err != nil {
		return err
	}
	return s.repeatIfOutdated(ctx, state, keys, results, option)
}
