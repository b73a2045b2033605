package lookup

import (
	"time"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// DefinitionID identifies what a reader assumes about a table: its path and, for a view, its definition.
// Access, floors and local-cache entries follow from those. Zero assumes nothing.
type DefinitionID uint64

// The retries of a read after CodeOtherDefinition cover the time between two caches' changes of their settings.
const (
	DefinitionRetryInterval = 10 * time.Millisecond
	MaxDefinitionRetries    = 30
)

const otherDefinitionReason = "the table's definition or path is changing: the read and the cache have different configurations"

// ComputeDefinitionID takes an empty viewFingerprint for a base table.
func ComputeDefinitionID(pathName, viewFingerprint string) DefinitionID {
	return DefinitionID(xxh3.HashStringSeed(viewFingerprint, xxh3.HashString(pathName)) | 1)
}

// BindDefinition restricts every later lookup of i, on any cache, to id. If i is bound to another
// definition, it refuses i and returns false.
func (i *Item) BindDefinition(id DefinitionID) bool {
	if i.DefinitionID == 0 {
		i.DefinitionID = id
	} else if i.DefinitionID != id {
		i.RefuseWithCode(CodeOtherDefinition, otherDefinitionReason)
		return false
	}
	return true
}

// HasOtherDefinition reports whether an item is refused with CodeOtherDefinition.
func (b *Batch) HasOtherDefinition() bool {
	for i := range b.Items {
		if b.Items[i].Code == CodeOtherDefinition {
			return true
		}
	}
	return false
}

// AddRepeatedKey adds a pending item for another lookup of original.
func (b *Batch) AddRepeatedKey(original *Item, floor freshness.CommitIndex) {
	b.AddKey(original.Key, floor)
	item := &b.Items[len(b.Items)-1]
	item.DefinitionID, item.isFloorRaised = original.DefinitionID, original.isFloorRaised && floor == original.Floor
}
