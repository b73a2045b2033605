package freshpath

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// directRead is a read of one table from one cache. It goes from the keys to the request, and from the
// reply to the results, with no readState unless an answer is late or not fresh (journal/client-read-path.md).
type directRead struct {
	routing.DirectRead
	table *discovery.Table
	route *route
	floor freshness.CommitIndex
}

// findCommonRoute reports whether all keys are valid, of one known table, and of one route.
func (d *directRead) findCommonRoute(c *Client, keys []string) bool {
	routes, spillChoice := c.routes.Load(), rand.Uint32()
	if d.table, d.route = routes.findTable(keyspace.GetTable(viewBytes(keys[0]))), &routes.routes[0]; d.table == nil {
		return false
	}
	for i, key := range keys {
		if !isValidKeyOf(d.table, key) {
			return false
		}
		if len(routes.routes) > 1 {
			next := routes.findRoute(keyspace.ComputeSlot(viewBytes(key)), &c.hotSlots, spillChoice)
			if i > 0 && next != d.route {
				return false
			}
			d.route = next
		}
	}
	return true
}

// readDirectly reports false if it has done nothing. The values alias replyBuffer unless that is nil.
func (s *Session) readDirectly(ctx context.Context, keys []string, results []Result, budget time.Duration, replyBuffer *[]byte) (isDone bool, err error) {
	var d directRead
	if len(keys) == 0 || s.client.localCache != nil || !d.findCommonRoute(s.client, keys) {
		return false, nil
	}
	d.floor = freshness.CommitIndex(s.GetFloor(d.table.Path))
	var replyMemory []byte
	if replyBuffer != nil {
		replyMemory = *replyBuffer
	}
	isSent := s.client.pool.ReadDirectly(ctx, &d.DirectRead, &d.route.readOptions, replyMemory, func(buffer []byte, peer *wire.Hello) []byte {
		if buffer = lookup.AppendUniformRequest(buffer, lookup.RequestHeader{Budget: budget, Reserve: requestedReserve}, keys, d.floor); d.table.Definition != "" {
			if peer.Revision >= wire.RevisionWriteFloors {
				buffer = lookup.AppendWriteFloors(buffer, s.appendWriteFloors(nil, d.floor))
			}
		}
		return buffer
	})
	if !isSent {
		return false, nil
	}
	if d.IsShed() {
		for i := range results {
			results[i] = Result{Err: errShed}
		}
	} else if !s.decodeFreshReply(&d, results) {
		return true, s.resumeRead(ctx, &d, keys, results, budget, replyBuffer)
	}
	if replyBuffer != nil {
		*replyBuffer = d.Reply
	}
	d.Accept()
	return true, nil
}

// decodeFreshReply reports whether every answer is fresh and at the floor. The first pass raises the
// floor, so that the age check is the last step.
func (s *Session) decodeFreshReply(d *directRead, results []Result) (isFresh bool) {
	isFresh = len(d.Reply) > 0
	var asOf freshness.CommitIndex
	err := lookup.DecodeResponse(d.Reply, len(results), d.SentAt, func(_ int, answer lookup.Answer) {
		asOf, isFresh = max(asOf, answer.AsOf), isFresh && answer.State == lookup.StateAnswered && answer.AsOf >= d.floor
	})
	if err != nil || !isFresh {
		return false
	}
	if asOf > d.floor {
		s.raiseFloor(d.table.Path, asOf)
	}
	measuredAt, now := s.client.readClocks()
	_ = lookup.DecodeResponse(d.Reply, len(results), d.SentAt, func(i int, answer lookup.Answer) {
		status, age := answer.Classify(now, 0)
		results[i].setAnswer(&answer, status, age, measuredAt)
		isFresh = isFresh && status == freshness.StatusFresh
	})
	return isFresh
}

// resumeRead continues d with hedges and retries.
func (s *Session) resumeRead(ctx context.Context, d *directRead, keys []string, results []Result, budget time.Duration, replyBuffer *[]byte) error {
	state := readStatePool.Get().(*readState)
	defer readStatePool.Put(state)
	if state.reset(budget); d.table.Definition != "" {
		state.batch.WriteFloors = s.appendWriteFloors(state.batch.WriteFloors, d.floor)
	}
	for i, key := range keys {
		state.tables = append(state.tables, d.table)
		state.batch.AddKey(viewBytes(key), d.floor)
		state.addToGroup(d.route, i)
	}
	d.Resume(ctx, &state.batch, state.groups[0].itemIndexes, &d.route.readOptions, replyBuffer).Finish()
	return s.finishRead(ctx, state, keys, results)
}
