package freshpath

import (
	"context"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// Replicate keeps every row of prefixes in this process, and up to date. Get, GetMany and GetRange then need no network
// if all their keys are under those. A read goes to the caches by itself while a prefix loads, lags, or is below the
// session's floor. A prefix is as in Prefix.
//
// Replicate returns when the rows are loaded. ctx bounds only that wait. A prefix that exceeds Options.ReplicaBytes or
// 32 MiB, or has a value of 64 KiB, is left to the caches, now with an error that matches ErrInvalid, or when it grows.
// While a row has failed, so are the prefixes of its path and shard, and Replicate does not wait for the repair.
func (c *Client) Replicate(ctx context.Context, prefixes []string) error {
	return c.replicas.AddPrefixes(ctx, prefixes)
}

// StopReplicating leaves prefixes of earlier calls of Replicate to the caches, and frees their memory.
func (c *Client) StopReplicating(prefixes []string) { c.replicas.RemovePrefixes(prefixes) }

// replicaRun is some adjacent keys of a read that one replica has answered.
type replicaRun struct {
	table *discovery.Table
	end   int
}

// readReplicas reports whether it has given every key a fresh answer. The values alias valueBuffer unless that is nil.
func (s *Session) readReplicas(keys []string, results []Result, option ReadOption, valueBuffer *[]byte) bool {
	c := s.client
	var values []byte
	if valueBuffer != nil {
		values = (*valueBuffer)[:0]
	}
	routes, runs, items := c.router.GetRoutes(), make([]replicaRun, 0, 2), make([]lookup.Item, 0, 2)
	for start := 0; start < len(keys); {
		items = append(items, lookup.Item{})
		item, rest := &items[len(items)-1], results[start:]
		setValue := func(i int, value []byte, version uint64) {
			result := &rest[i]
			result.Value, result.Found, result.Version = value, version != 0, version
			result.NeededSecondRound, result.Err = false, nil
		}
		count, table := c.replicas.ReadKeys(routes, keys[start:], &values, &item.Answer, setValue)
		if count == 0 || !s.applyFloorAndBudget(table, &item.Answer, option) {
			return false
		}
		start, runs = start+count, append(runs, replicaRun{table, start + count})
		tableIndex := slices.IndexFunc(runs, func(run replicaRun) bool { return run.table == table })
		item.Group = option.scope.SelectGroup(tableIndex, table.Definition != "")
	}
	if valueBuffer != nil {
		*valueBuffer = values
	}
	if len(items) > 1 && !lookup.AlignSnapshots(items) {
		return false
	}
	// A read that goes to the caches must not carry the as-of of expired rows, which the source may have lost.
	for i, now := 0, c.clock.Now(); i < len(items); i++ {
		if !mayUseReplica(items[i].Classify(now, 0)) {
			return false
		}
	}
	// The floors rise first, so that the age check is the last step.
	for i, run := range runs {
		s.floors.RaiseFloor(run.table.Path, items[i].AsOf)
		s.floors.CoverMovedTables(routes, items[i].AsOf)
	}
	measuredAt, now := c.readClocks()
	start := 0
	for i, run := range runs {
		answer := &items[i].Answer
		status, age := answer.Classify(now, 0)
		if !mayUseReplica(status, age) {
			return false
		}
		for ; start < run.end; start++ {
			results[start].setLabel(answer, status, age, measuredAt)
		}
	}
	c.replicas.CountRead()
	return true
}

// applyFloorAndBudget reports whether the session may see watermark, which is that of a replica of table.
func (s *Session) applyFloorAndBudget(table *discovery.Table, watermark *lookup.Answer, option ReadOption) bool {
	floor := s.floors.ComputeTableFloor(table)
	watermark.AsOf = max(watermark.AsOf, floor)
	watermark.Limits = watermark.Limits.TightenBudget(table.Budget).TightenBudget(option.budget)
	return watermark.State == lookup.StateAnswered && watermark.AsOf <= watermark.ValidThrough &&
		table.AllowsLocalAnswer(floor, watermark.AsOf)
}

// mayUseReplica leaves the policy to the caches. The age of a watermark is also that of its settings and credentials.
func mayUseReplica(status freshness.Status, age time.Duration) bool {
	return status == freshness.StatusFresh && age <= discovery.LocalCacheLease
}

// readReplicaPage reports whether a replica has given a fresh answer to item, the only one of state.
func (s *Session) readReplicaPage(state *readState, item *lookup.Item) bool {
	c := s.client
	var answer lookup.Answer
	table := c.replicas.ReadPage(state.routes, string(item.Key), &state.batch.Range, &answer)
	if answer.AsOf = max(answer.AsOf, item.Floor); table == nil || table.DefinitionID != item.DefinitionID ||
		!s.applyFloorAndBudget(table, &answer, ReadOption{budget: state.batch.Budget}) ||
		!mayUseReplica(answer.Classify(c.clock.Now(), client.RequestedReserve)) {
		return false
	}
	item.Answer = answer
	c.replicas.CountRead()
	return true
}
