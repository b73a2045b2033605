package rowcache

import (
	"bytes"
	"iter"
	"slices"
	"sort"

	"github.com/tidwall/btree"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const (
	// maxScannedChanges is the longest part of the window that a page examines change by change.
	maxScannedChanges = 1024
	orderClassCount   = 4096
	// Passing a key of an orderClass takes as long as examining scannedChangesPerKey changes.
	scannedChangesPerKey = 16
	// orderKeyOverheadBytes is the memory of a key in an orderClass, beyond its bytes, and numberBytes that of a number.
	orderKeyOverheadBytes = 40
	numberBytes           = 8
)

// windowOrder finds the changed keys of a range in a long window. Only pages extend it, so it costs the stream
// nothing, and it ends once the changes that it began with are discarded.
type windowOrder struct {
	// It began when the window ended at initialEnd, and has classified the changes below classifiedEnd.
	initialEnd, classifiedEnd int
	// classes is indexed by a hash of the partition.
	classes   [orderClassCount]*orderClass
	byteCount int
}

type orderClass struct {
	// unsorted holds the numbers of the changes whose keys are yet to be added to keys.
	unsorted []int
	// keys can hold some that have left the window.
	keys btree.Set[string]
}

func (w *window) findFirstAfter(index freshness.CommitIndex) (number int) {
	return w.first + sort.Search(w.end-w.first, func(i int) bool { return w.getRecord(w.first+i).index > index })
}

func (d *Dataset) getOrderClass(key []byte) *orderClass {
	class := &d.windowOrder.classes[identifyPrefix(key).computeHash(d.partitions.seed)%orderClassCount]
	if *class == nil {
		*class = new(orderClass)
	}
	return *class
}

func (d *Dataset) getWindowOrderBytes() int {
	if d.windowOrder == nil {
		return 0
	}
	return d.windowOrder.byteCount
}

// releaseWindowOrder requires the Store's lock.
func (d *Dataset) releaseWindowOrder() {
	if d.windowOrder != nil && d.window.first >= d.windowOrder.initialEnd {
		d.windowOrder = nil
	}
}

// extendWindowOrder takes a bounded step toward an order of the changes of prefix's partition, and reports whether
// that is complete. It requires the Store's lock.
func (d *Dataset) extendWindowOrder(prefix []byte) (isComplete bool) {
	w := &d.window
	if d.releaseWindowOrder(); d.windowOrder == nil {
		d.windowOrder = &windowOrder{initialEnd: w.end}
	}
	order, class := d.windowOrder, d.getOrderClass(prefix)
	order.classifiedEnd = max(order.classifiedEnd, w.first)
	for end := min(w.end, order.classifiedEnd+4*maxScannedChanges); order.classifiedEnd < end; order.classifiedEnd++ {
		other := d.getOrderClass(w.getKey(order.classifiedEnd))
		other.unsorted = append(other.unsorted, order.classifiedEnd)
		order.byteCount += numberBytes
	}
	count := min(len(class.unsorted), maxScannedChanges)
	for _, number := range class.unsorted[:count] {
		if number >= w.first {
			key, keyCount := w.getKey(number), class.keys.Len()
			class.keys.Insert(string(key))
			order.byteCount += (class.keys.Len() - keyCount) * (orderKeyOverheadBytes + len(key))
		}
	}
	if class.unsorted, order.byteCount = class.unsorted[count:], order.byteCount-count*numberBytes; len(class.unsorted) == 0 {
		class.unsorted = nil
	}
	return order.classifiedEnd == w.end && len(class.unsorted) == 0
}

// LockForPatch acquires the Store's lock for the patch of a page of prefix that was read at knownIndex. It first does
// the part of that work that grows with the window, and releases the lock between its steps.
func (d *Dataset) LockForPatch(prefix []byte, knownIndex freshness.CommitIndex) {
	d.store.Lock()
	for d.window.end-d.window.findFirstAfter(knownIndex) > maxScannedChanges && !d.extendWindowOrder(prefix) {
		d.store.Unlock()
		d.store.Lock()
	}
}

// iterateChangedKeys yields, in order, at least the keys within bounds that have changed after knownIndex. The
// order would also yield olderKeyCount keys that changed earlier.
func (d *Dataset) iterateChangedKeys(bounds keyspace.Bounds, knownIndex freshness.CommitIndex, olderKeyCount int) iter.Seq[[]byte] {
	w := &d.window
	first := w.findFirstAfter(knownIndex)
	if w.end-first <= max(maxScannedChanges, scannedChangesPerKey*olderKeyCount) {
		var keys [][]byte
		for number := first; number < w.end; number++ {
			if key := w.getKey(number); bounds.Contains(key) {
				keys = append(keys, key)
			}
		}
		if slices.SortFunc(keys, bytes.Compare); bounds.IsReverse {
			slices.Reverse(keys)
		}
		return slices.Values(slices.CompactFunc(keys, bytes.Equal))
	}
	for !d.extendWindowOrder(bounds.Lower) {
		continue
	}
	keys := &d.getOrderClass(bounds.Lower).keys
	return func(yield func([]byte) bool) {
		visit := func(text string) bool {
			key := []byte(text)
			return bounds.Contains(key) && yield(key)
		}
		if upper := string(bounds.Upper); bounds.IsReverse {
			keys.Descend(upper, func(text string) bool { return text == upper || visit(text) })
		} else {
			keys.Ascend(string(bounds.Lower), visit)
		}
	}
}
