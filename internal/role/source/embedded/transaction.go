package embedded

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	// maxPairwiseWrites is the size up to which comparing all pairs of keys beats a map.
	maxPairwiseWrites   = 8
	maxRetainedVersions = 4096
)

// hashSeed affects no result.
var hashSeed = maphash.MakeSeed()

// segmentBuilder executes the transactions of one Apply call against the store and each other.
type segmentBuilder struct {
	store   *storage.Store
	segment change.Segment
	// versions holds the keys of segment.Changes[:indexedBytes]. Only a read fills it, so blind writes
	// cost neither a read nor a map entry.
	versions     map[string]freshness.CommitIndex
	indexedBytes int
}

// reset starts a segment. It keeps the memory of a small map.
func (b *segmentBuilder) reset(store *storage.Store) {
	if len(b.versions) > maxRetainedVersions {
		b.versions = nil
	}
	clear(b.versions)
	*b = segmentBuilder{store: store, versions: b.versions}
}

// getVersion returns the version of key after every transaction so far, or zero if it is absent.
func (b *segmentBuilder) getVersion(key []byte) (freshness.CommitIndex, error) {
	for pending := range b.segment.Changes[b.indexedBytes:].All() {
		if b.versions == nil {
			b.versions = map[string]freshness.CommitIndex{}
		}
		if pending.Kind == change.KindDelete {
			pending.Index = 0
		}
		// Changes only grows, so the key never changes.
		b.versions[unsafe.String(unsafe.SliceData(pending.Key), len(pending.Key))] = pending.Index
	}
	b.indexedBytes = len(b.segment.Changes)
	if version, ok := b.versions[string(key)]; ok {
		return version, nil
	}
	return b.store.GetVersion(key)
}

// executeRequest gives request the next commit index, and writes it unless a condition fails. No key has two writes.
func (b *segmentBuilder) executeRequest(request *commit.Request) (commit.Result, error) {
	b.segment.Through = max(b.segment.Through+1, getFirstIndex(request))
	result := commit.Result{Outcome: commit.OutcomeCommitted, Index: b.segment.Through}
	for _, condition := range request.Conditions {
		version, err := b.getVersion(condition.Key)
		if err != nil {
			return result, err
		}
		if version != condition.Version {
			result.Outcome = commit.OutcomeConflict
			result.Conflicts = append(result.Conflicts, commit.Condition{Key: condition.Key, Version: version})
		}
	}
	if result.Outcome == commit.OutcomeConflict {
		return result, nil
	}
	for _, write := range request.Writes {
		if !write.IsDelete {
			b.segment.Changes = b.segment.Changes.AppendSet(result.Index, write.Key, write.Value)
			continue
		}
		version, err := b.getVersion(write.Key)
		if err != nil {
			return result, err
		}
		if version != 0 {
			result.DeletedCount++
			b.segment.Changes = b.segment.Changes.AppendDelete(result.Index, write.Key)
		}
	}
	return result, nil
}

// hasDistinctHashes shows that no key repeats, at a fifth of the cost of a map.
func hasDistinctHashes(writes []commit.Write) bool {
	slots := make([]uint64, 1<<bits.Len(uint(len(writes)*3/2)))
	for i := range writes {
		hash := maphash.Bytes(hashSeed, writes[i].Key) | 1
		for position := hash >> 1; ; position++ {
			if slot := &slots[position&uint64(len(slots)-1)]; *slot == hash {
				return false
			} else if *slot == 0 {
				*slot = hash
				break
			}
		}
	}
	return true
}

// removeOverwritten keeps the last write of each key. It reuses the memory of writes.
func removeOverwritten(writes []commit.Write) []commit.Write {
	var lastIndexes map[string]int
	if len(writes) > maxPairwiseWrites {
		if hasDistinctHashes(writes) {
			return writes
		}
		lastIndexes = make(map[string]int, len(writes))
		for i := range writes {
			lastIndexes[string(writes[i].Key)] = i
		}
	}
	kept := writes[:0]
	for i, write := range writes {
		isLast := lastIndexes[string(write.Key)] == i
		if lastIndexes == nil {
			isLast = !slices.ContainsFunc(writes[i+1:], func(later commit.Write) bool { return string(later.Key) == string(write.Key) })
		}
		if isLast {
			kept = append(kept, write)
		}
	}
	return kept
}
