package cache

// leaseBucketCount keeps the chains short even when every queued call is full.
const leaseBucketCount = 1 << 13

// leaseIndex finds the lease of a key. The stream consults it for every change, and with a map each
// lookup would miss the processor's cache once an overload had grown it. It is guarded by store.mutex.
type leaseIndex struct {
	// buckets is nil before the first lease. Each starts a chain through lease.next.
	buckets *[leaseBucketCount]*lease
}

// findLease returns the lease of key, or nil.
func (x *leaseIndex) findLease(hash uint64, key []byte) *lease {
	if x.buckets == nil {
		return nil
	}
	pending := x.buckets[hash%leaseBucketCount]
	for pending != nil && (pending.hash != hash || string(pending.key) != string(key)) {
		pending = pending.next
	}
	return pending
}

func (x *leaseIndex) addLease(pending *lease) {
	if x.buckets == nil {
		x.buckets = new([leaseBucketCount]*lease)
	}
	head := &x.buckets[pending.hash%leaseBucketCount]
	pending.next, *head, pending.isIndexed = *head, pending, true
}

// removeLease does nothing unless pending was added.
func (x *leaseIndex) removeLease(pending *lease) {
	if !pending.isIndexed {
		return
	}
	link := &x.buckets[pending.hash%leaseBucketCount]
	for *link != pending {
		link = &(*link).next
	}
	*link, pending.next, pending.isIndexed = pending.next, nil, false
}
