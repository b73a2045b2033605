package service

import (
	"context"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// ReadPending is lookup.Reader.ReadPending. A key whose view changes its definition during the read is read again
// under the current one, if the read's access and floors hold for that too.
func (s *Service) ReadPending(ctx context.Context, read *Read) {
	s.Reader.ReadPending(ctx, &read.Batch)
	for retryCount := 0; retryCount < lookup.MaxDefinitionRetries && read.Batch.HasOtherDefinition(); retryCount++ {
		if retryCount > 0 && !watch.Sleep(ctx, lookup.DefinitionRetryInterval) || !s.rebindItems(read) {
			return
		}
		s.Reader.ReadPending(ctx, &read.Batch)
	}
}

// rebindItems makes pending the items that a cache has refused for their definition, as far as the current one can
// replace that of read.Catalog. It reports whether there were any.
func (s *Service) rebindItems(read *Read) (hasPendingItem bool) {
	current := s.LoadCatalog()
	for i := range read.Batch.Items {
		item := &read.Batch.Items[i]
		if item.Code != lookup.CodeOtherDefinition {
			continue
		}
		table := current.findReplacement(read.Catalog, item.Key)
		if table == nil {
			continue
		}
		if read.Batch.Range.IsSet() {
			if err := read.rebindPage(i, table); err != nil {
				item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
				continue
			}
		}
		item.Answer, item.DefinitionID, hasPendingItem = lookup.Answer{}, table.definitionID, true
	}
	for i := 0; i < len(read.Batch.Items) && hasPendingItem; i++ {
		// The keys that were to be aligned with a refused one get another attempt too.
		if item := &read.Batch.Items[i]; item.Code == lookup.CodeNoSnapshot {
			item.Answer = lookup.Answer{}
		}
	}
	return hasPendingItem
}

// ReopenOutdatedItems gives the answers of a queued read the limits of a later configuration, and makes pending those
// whose status or definition that changes. One that the new definition cannot replace keeps the old one, for which its
// repeat is refused.
func (s *Service) ReopenOutdatedItems(read *Read) {
	if read.checkedConfig == s.Env.Config.Load() {
		return
	}
	current := s.LoadCatalog()
	read.checkedConfig = current.config
	now := s.Env.Clock.Now()
	for i := range read.Batch.Items {
		item := &read.Batch.Items[i]
		table, err := current.findTable(item.Key)
		if item.State != lookup.StateAnswered {
			continue
		} else if err == nil && table.definitionID == item.DefinitionID {
			earlierStatus, _ := item.Classify(now, read.Batch.Reserve)
			item.Limits = item.Limits.Intersect(table.definition.Path.Limits)
			if status, _ := item.Classify(now, read.Batch.Reserve); status == earlierStatus {
				continue
			}
		}
		if item.Answer = (lookup.Answer{}); !read.Batch.Range.IsSet() && current.findReplacement(read.Catalog, item.Key) != nil {
			item.DefinitionID = table.definitionID
		}
	}
}

// findReplacement returns the table of key, or nil if it needs more access or other floors than it did in earlier.
func (c *Catalog) findReplacement(earlier *Catalog, key []byte) *tableEntry {
	before, beforeErr := earlier.findTable(key)
	after, afterErr := c.findTable(key)
	if beforeErr != nil || afterErr != nil || before.route != after.route ||
		c.inputRevisions[after.route.Path] > earlier.Revision {
		return nil
	}
	for _, path := range after.definition.ExposedPaths {
		hasName := func(other *config.Path) bool { return other.Name == path.Name }
		if !slices.ContainsFunc(before.definition.ExposedPaths, hasName) {
			return nil
		}
	}
	return after
}
