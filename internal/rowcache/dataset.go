package rowcache

import (
	"math/rand/v2"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Owner is the user of a Dataset. Its methods may be called with the Store's lock.
type Owner interface {
	// ComputeWindowLimit returns how many bytes the window may have now.
	ComputeWindowLimit() int
	// HasTableStatuses reports whether the source can make a table unavailable, as PostgreSQL does. A row that was read
	// before the generation then proves nothing.
	HasTableStatuses() bool
	// CountTruncations follows the discarding of changes for that limit, and CountReset a gap in the stream.
	CountTruncations(count int)
	CountReset()
}

// Dataset is the base tables or one view.
type Dataset struct {
	// Tracker follows the window's end. The stream.Follower advances it.
	Tracker *freshness.Tracker
	// HasPartitionsOnlyForPages is set before use in all but one Dataset of a Store. Its keys are then always entries.
	HasPartitionsOnlyForPages bool

	store *Store
	owner Owner
	// generation changes, under the lock, before Tracker shows a position that follows a gap.
	generation atomic.Uint32
	// minValidFrom is window.minKnownIndex, for use without the lock. It changes before generation.
	minValidFrom atomic.Uint64
	statuses     atomic.Pointer[TableStatuses]
	partitions   partitionDirectory

	// decoded belongs to ApplySegment.
	_           [cacheLineBytes]byte
	decoded     decodedChanges
	window      window
	windowOrder *windowOrder
	policy      partitionPolicy
	// hasEntries says that the table may have an entry of the generation.
	hasEntries bool
	isClosed   bool
	// lastStoredCount is the Store's storedCount after the last StoreEntry of this Dataset.
	lastStoredCount uint64
}

// NewDataset returns an empty Dataset at position zero.
func NewDataset(store *Store, owner Owner) *Dataset {
	d := &Dataset{Tracker: freshness.NewTracker(0), store: store, owner: owner}
	d.partitions.seed, d.policy.loadTrimIndexes = rand.Uint64(), map[*PartitionLoad]freshness.CommitIndex{}
	d.StartGeneration(0)
	return d
}

// State is what a reader knows about a Dataset at one instant.
type State struct {
	// An entry of Generation that is looked up afterwards is valid through Progress.Position.
	Progress   *freshness.Progress
	Generation uint32
	// MinValidFrom is the lowest index at which an entry counts as valid. Before it, its table may have been
	// unavailable, or the source may have had another history.
	MinValidFrom freshness.CommitIndex
}

// LoadState takes no lock. It reads the progress before the generation: in the other order, an entry from before a gap
// could get a position from after it.
func (d *Dataset) LoadState() State {
	progress := d.Tracker.Load()
	generation := d.generation.Load()
	historyStart := d.Tracker.GetLineage().ComputeMinValidFrom(progress.Position)
	return State{progress, generation, max(freshness.CommitIndex(d.minValidFrom.Load()), historyStart)}
}

// StartGeneration invalidates every entry and partition, and continues from position.
func (d *Dataset) StartGeneration(position freshness.CommitIndex) {
	d.store.Lock()
	defer d.store.Unlock()
	d.dropPartitions("")
	d.window, d.windowOrder, d.hasEntries = newWindow(position), nil, false
	if d.owner.HasTableStatuses() {
		d.window.minKnownIndex = position
	}
	d.minValidFrom.Store(uint64(d.window.minKnownIndex))
	d.store.lastGeneration++
	d.generation.Store(d.store.lastGeneration)
	d.statuses.Store(nil)
}

// TrimWindow discards the changes through index, and reports whether none is left. It releases the lock between chunks.
// It keeps what an open PartitionLoad needs to join its transfer, however long that takes.
func (d *Dataset) TrimWindow(index freshness.CommitIndex) (isEmpty bool) {
	d.store.Lock()
	d.policy.trimIndex = index
	for _, loadIndex := range d.policy.loadTrimIndexes {
		index = min(index, loadIndex)
	}
	d.store.Unlock()
	for hasDiscarded := true; hasDiscarded; {
		d.store.Lock()
		hasDiscarded, isEmpty = d.window.discardThrough(index), d.window.byteCount == 0
		d.releaseWindowOrder()
		d.store.Unlock()
	}
	return isEmpty
}
