// Package cacheaside is the system with which scenarios compare freshpath: Valkey as a cache-aside with
// TTL = budget, whose misses go to a local cluster's replicas and view builders with no check of their age.
//
// Invariant: every answer was the source's state at its as-of, so the checker finds only staleness
// (TestValkeyServesOldButRealValues in internal/testing/scenario).
package cacheaside

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/redis/rueidis"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
	"github.com/betterfield/freshpath/internal/write"
)

// stampBytes precede a cached value: its as-of and its version, which only the checker uses.
const stampBytes = 16

// Store is a workload.Store. While it is enabled it needs no cache. Writes go to the source and do not touch Valkey.
type Store struct {
	database  workload.Store
	config    *config.Config
	faults    *watch.Value[*fault.State]
	regions   []*region
	servers   []*server
	isEnabled atomic.Bool
	missCount atomic.Int64
}

// region is what the applications of one region connect to.
type region struct {
	servers []*server
	// forwarder is their database driver.
	forwarder     *write.Forwarder
	stopForwarder func()
}

// IsEnabled reports the last argument of SetEnabled.
func (s *Store) IsEnabled() bool { return s.isEnabled.Load() }

// SetEnabled switches between Valkey and Options.Database.
func (s *Store) SetEnabled(isEnabled bool) { s.isEnabled.Store(isEnabled) }

// TakeMissCount returns the number of keys that were read from replicas since the last call.
func (s *Store) TakeMissCount() int64 { return s.missCount.Swap(0) }

// CountRegions implements workload.Store.
func (s *Store) CountRegions() int { return len(s.regions) }

// NewSession implements workload.Store.
func (s *Store) NewSession(regionIndex int) workload.Session {
	return &session{Session: s.database.NewSession(regionIndex), store: s, region: s.regions[regionIndex]}
}

type session struct {
	workload.Session
	store  *Store
	region *region
}

func (s *session) MoveTo(regionIndex int) error {
	s.region = s.store.regions[regionIndex]
	return s.Session.MoveTo(regionIndex)
}

// Read relies on the keys of a request having one table and one hash tag, as those of the mix do.
func (s *session) Read(ctx context.Context, answers []history.Answer) (time.Time, error) {
	if !s.store.isEnabled.Load() {
		return s.Session.Read(ctx, answers)
	}
	keys := make([]string, len(answers))
	for i := range answers {
		keys[i], answers[i].Status = answers[i].Key, history.StatusRefused
	}
	slot := int(keyspace.ComputeSlot([]byte(keys[0])))
	owner := s.region.servers[slot%len(s.region.servers)]
	client := owner.client
	// A context without cancellation spares the client a goroutine per call. Its connections have timeouts.
	replies, err := client.Do(context.WithoutCancel(ctx), client.B().Mget().Key(keys...).Build()).ToArray()
	if err != nil {
		return time.Time{}, fmt.Errorf("MGET: %w", err)
	}
	var misses []*history.Answer
	for i := range replies {
		if entry, err := replies[i].AsBytes(); err == nil {
			decodeEntry(entry, &answers[i])
		} else {
			misses = append(misses, &answers[i])
		}
	}
	if len(misses) == 0 {
		return time.Time{}, nil
	}
	return time.Time{}, s.fill(ctx, owner, slot, misses)
}

func decodeEntry(entry []byte, answer *history.Answer) {
	answer.AsOf, answer.Version = binary.LittleEndian.Uint64(entry), binary.LittleEndian.Uint64(entry[8:])
	answer.Status, answer.Found, answer.Value = history.StatusFresh, answer.Version != 0, entry[stampBytes:]
}

// fill also caches absences.
func (s *session) fill(ctx context.Context, owner *server, slot int, misses []*history.Answer) (err error) {
	table, err := s.store.config.ResolveKey([]byte(misses[0].Key))
	if err != nil {
		return err
	}
	s.store.missCount.Add(int64(len(misses)))
	var batch lookup.Batch
	peers, view := owner.replicas, table.View
	isComputed := view != nil && view.IsComputedOnRead()
	if view != nil && !isComputed {
		peers, batch.Definition = owner.builders, view.Fingerprint
	}
	for _, miss := range misses {
		if !isComputed {
			batch.AddKey([]byte(miss.Key), 0)
		} else if err := addInputKeys(&batch, view, miss.Key); err != nil {
			return err
		}
	}
	itemIndexes := make([]int, len(batch.Items))
	for i := range itemIndexes {
		itemIndexes[i] = i
	}
	first := slot / len(s.region.servers) % len(peers)
	owner.pool.Read(ctx, &batch, itemIndexes, &routing.ReadOptions{
		Peers: slices.Concat(peers[first:], peers[:first]), HedgeDelay: 100 * time.Millisecond, Timeout: lookup.MaxDuration, MaxReplies: len(peers),
	})
	items := batch.Items
	if isComputed {
		items = computeRows(view, misses, items)
	}
	var commands rueidis.Commands
	for i, item := range items {
		if item.State != lookup.StateAnswered {
			err = errors.New(item.Reason)
			continue
		}
		entry := binary.LittleEndian.AppendUint64(make([]byte, 0, stampBytes+len(item.Value)), uint64(item.AsOf))
		entry = append(binary.LittleEndian.AppendUint64(entry, uint64(item.Version)), item.Value...)
		decodeEntry(entry, misses[i])
		commands = append(commands, owner.client.B().Set().Key(misses[i].Key).Value(rueidis.BinaryString(entry)).Px(table.Path.Limits.Budget).Build())
	}
	// A failed SET only causes another miss.
	owner.client.DoMulti(context.WithoutCancel(ctx), commands...)
	return err
}
