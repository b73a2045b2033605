package service

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/security"
)

// Read holds the keys of one or more requests that have the same options. It is reusable after Reset.
type Read struct {
	Catalog *Catalog
	// checkedConfig is the latest configuration with which ReopenOutdatedItems has compared the answers.
	checkedConfig *config.Config
	Batch         lookup.Batch
	// Routes has an element for each item of Batch.
	Routes []Route
	// StartedAt is a clock reading from after the resident keys were looked up.
	StartedAt clock.Time
	// prefixes holds the keys of the items of AddPage.
	prefixes []byte
	// pageTables holds the table of each of those items, under the definition to which it is bound.
	pageTables []*tableEntry
}

// BeginRead gives an empty read the current Catalog, the delivery reserve and the budget for reply memory.
func (s *Service) BeginRead(read *Read) {
	read.Catalog = s.LoadCatalog()
	read.checkedConfig = read.Catalog.config
	read.Batch.Reserve, read.Batch.Arena.Memory.Budget = read.Catalog.config.Cache.DeliveryReserve, &s.Env.ReplyMemory
}

// Reset empties r and releases its values.
func (r *Read) Reset() {
	r.Batch.Reset()
	clear(r.pageTables)
	r.Routes, r.prefixes, r.pageTables = r.Routes[:0], r.prefixes[:0], r.pageTables[:0]
}

// ConvertBudget returns the lookup.RequestHeader.Budget for a positive number of milliseconds. It saturates.
func ConvertBudget(milliseconds uint64) time.Duration {
	return time.Duration(min(milliseconds, math.MaxInt64/uint64(time.Millisecond))) * time.Millisecond
}

// AddKeys adds an item that aliases each of keys, or none if a key is invalid or principal may not read it.
// Batch.Scope must be set.
func (r *Read) AddKeys(principal *security.Principal, keys [][]byte, floors *Floors) (err error) {
	start, end := len(r.Batch.Items), len(r.Batch.Items)+len(keys)
	if end > keyspace.MaxBatchKeys {
		return fmt.Errorf("key_count=%d exceeds the limit of %d", end, keyspace.MaxBatchKeys)
	}
	r.Batch.Items, r.Routes = slices.Grow(r.Batch.Items, len(keys)), slices.Grow(r.Routes, len(keys))
	items, routes := r.Batch.Items[start:end], r.Routes[start:end]
	clear(items)
	var table *tableEntry
	var floor freshness.CommitIndex
	var route Route
	for i, key := range keys {
		if table == nil || !table.keyPrefix.HasKey(key) {
			if table, err = r.Catalog.findReadTable(key); err != nil {
				return err
			}
			if err := principal.CheckRead(table.definition); err != nil {
				return err
			}
			floor, route = floors.getFloor(table.route.Path), table.route
			route.Group = r.Batch.Scope.SelectGroup(table.definition.Index, route.IsView)
		}
		items[i].Key, items[i].Floor, items[i].DefinitionID, routes[i] = key, floor, table.definitionID, route
	}
	r.Batch.Items, r.Routes = r.Batch.Items[:end], r.Routes[:end]
	return nil
}

var floorsPool = sync.Pool{New: func() any { return new(Floors) }}

// BindItems is Read.AddKeys for the decoded items of one request of the binary protocol, which reports an error for
// each key: one that is invalid, or that principal may not read, gets lookup.StateInvalid.
func (s *Service) BindItems(principal *security.Principal, items []lookup.Item, writeFloors lookup.EncodedWriteFloors) {
	if principal == nil && len(writeFloors) == 0 {
		// Nothing follows from the tables, so the Reader is the first to resolve them.
		return
	}
	catalog, floors := s.LoadCatalog(), floorsPool.Get().(*Floors)
	var highestFloor freshness.CommitIndex
	for name, index := range writeFloors.IterateFloors {
		floors.AddWriteFloor(catalog, name, index)
		highestFloor = max(highestFloor, index)
	}
	var table *tableEntry
	var err error
	for i := range items {
		item := &items[i]
		if table == nil || !table.keyPrefix.HasKey(item.Key) {
			if table, err = catalog.findReadTable(item.Key); err == nil {
				err = principal.CheckRead(table.definition)
			}
		}
		switch {
		case err == nil:
			item.BindDefinition(table.definitionID)
			item.Floor = max(item.Floor, floors.getFloor(table.route.Path))
		case principal == nil:
			// A table that is unknown now may be known at the lookup.
			item.Floor = max(item.Floor, highestFloor)
		default:
			item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
			if _, isDenied := errors.AsType[*security.DeniedError](err); isDenied {
				item.Code = lookup.CodeUnauthorized
			} else if refusal, isRefused := errors.AsType[*Failure](err); isRefused {
				item.RefuseWithCode(refusal.Refusal, refusal.Message)
			}
		}
	}
	floors.Paths = floors.Paths[:0]
	floorsPool.Put(floors)
}

// ReadResident answers the keys that need no waiting, and reports whether that was all of them.
func (s *Service) ReadResident(read *Read) (isComplete bool) {
	isComplete = len(read.Batch.Items) == 0 || s.Reader.ReadResident(&read.Batch)
	if read.Batch.HasOtherDefinition() && s.rebindItems(read) {
		isComplete = false
	}
	read.StartedAt = s.Env.Clock.Now()
	return isComplete
}

// GetPathName returns the path of the item at itemIndex.
func (r *Read) GetPathName(itemIndex int) string {
	return r.Catalog.PathNames[r.Routes[itemIndex].Path]
}
