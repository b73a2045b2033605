package verify

import (
	"math/rand/v2"
	"sort"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// The estimated memory of a key and of a version, besides their text.
const (
	keyOverheadBytes     = 200
	versionOverheadBytes = 120
)

// rowVersion is the value or the absence of a key from index on.
type rowVersion struct {
	index   freshness.CommitIndex
	value   string
	isFound bool
}

type rowHistory struct {
	// key is as replies show it. prefix selects its partition or group in a range read, and is empty if it has none.
	key, prefix string
	slot        keyspace.Slot
	versions    []rowVersion
}

func (h *rowHistory) findVersion(index freshness.CommitIndex) rowVersion {
	count := sort.Search(len(h.versions), func(i int) bool { return h.versions[i].index > index })
	if count == 0 {
		return rowVersion{}
	}
	return h.versions[count-1]
}

type receivedChange struct {
	row        *rowHistory
	receivedAt clock.Time
}

// reference holds every version that the sampled rows of one table have had since a snapshot. It is safe for
// concurrent use.
type reference struct {
	isOrdered bool

	mutex     sync.RWMutex
	rows      map[string]*rowHistory
	rowList   []*rowHistory
	ranges    map[string][]*rowHistory
	changes   []receivedChange
	byteCount int
}

func newReference(isOrdered bool) *reference {
	return &reference{isOrdered: isOrdered, rows: map[string]*rowHistory{}, ranges: map[string][]*rowHistory{}}
}

// addVersion takes the versions of a key in ascending order. receivedAt is zero for a row of the snapshot.
func (r *reference) addVersion(storedKey []byte, version rowVersion, receivedAt clock.Time) {
	key, prefix := string(storedKey), string(keyspace.GetPartitionPrefix(storedKey))
	if r.isOrdered {
		key = string(keyspace.AppendPrintableKey(nil, storedKey))
		group := keyspace.AppendPrintableKey(nil, keyspace.GetGroupPrefix(storedKey))
		prefix = string(group[:len(group)-1])
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	row := r.rows[key]
	if row == nil {
		row = &rowHistory{key: key, prefix: prefix, slot: keyspace.ComputeSlot(storedKey)}
		r.rows[key], r.rowList = row, append(r.rowList, row)
		if r.byteCount += len(key) + len(prefix) + keyOverheadBytes; prefix != "" {
			r.ranges[prefix] = append(r.ranges[prefix], row)
		}
	}
	row.versions = append(row.versions, version)
	if r.byteCount += len(version.value) + versionOverheadBytes; receivedAt != 0 {
		r.changes = append(r.changes, receivedChange{row, receivedAt})
	}
}

func (r *reference) getSize() (keyCount, byteCount int) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return len(r.rows), r.byteCount
}

// findVersion returns the zero value for a key that the reference has never had.
func (r *reference) findVersion(key string, index freshness.CommitIndex) rowVersion {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if row := r.rows[key]; row != nil {
		return row.findVersion(index)
	}
	return rowVersion{}
}

// listVersions returns those that key has had at any index from first through last.
func (r *reference) listVersions(key string, first, last freshness.CommitIndex) []rowVersion {
	versions := []rowVersion{r.findVersion(key, first)}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if row := r.rows[key]; row != nil {
		for _, version := range row.versions {
			if version.index > first && version.index <= last {
				versions = append(versions, version)
			}
		}
	}
	return versions
}

// listRangeKeys returns every key that the range of prefix has had, in no particular order.
func (r *reference) listRangeKeys(prefix string) (keys []string) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	for _, row := range r.ranges[prefix] {
		keys = append(keys, row.key)
	}
	return keys
}

// sampleRows returns up to rowCount distinct rows: in turn one of the latest changes, which race with fills, a change
// that has just become older than budget, any change, and any row. Their versions must not be read.
func (r *reference) sampleRows(rowCount int, now clock.Time, budget time.Duration) (rows []*rowHistory) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	dueCount := sort.Search(len(r.changes), func(i int) bool { return now.Sub(r.changes[i].receivedAt) < budget })
	isSampled := map[*rowHistory]bool{}
	for i := range min(rowCount, 4*len(r.rowList)) {
		row := r.rowList[rand.IntN(len(r.rowList))]
		positions := [...]int{len(r.changes) - 1 - i/4, dueCount - 1 - i/4, rand.IntN(len(r.changes)+1) - 1, -1}
		if position := positions[i%len(positions)]; position >= 0 {
			row = r.changes[position].row
		}
		if !isSampled[row] {
			isSampled[row], rows = true, append(rows, row)
		}
	}
	return rows
}
