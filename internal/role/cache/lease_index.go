package cache

import (
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// leaseBucketCount keeps the chains short even when the fill queue is full.
const leaseBucketCount = 1 << 13

// fillLease is the one fetch of a key. It belongs to its call, so that any of its readers can leave.
type fillLease struct {
	call         *fillCall
	itemIndex    int
	hash         uint64
	nextInBucket *fillLease
	// firstTask starts the list of the readers.
	firstTask *keyTask
}

// leaseIndex finds the lease of a key. With a map each lookup would miss the processor's cache once an
// overload had grown it.
type leaseIndex struct {
	buckets [leaseBucketCount]*fillLease
}

func (x *leaseIndex) getBucket(hash uint64) **fillLease { return &x.buckets[hash%leaseBucketCount] }

// findLease returns a lease of task's key that has at least floor, and whose call lasts until deadline, or nil.
func (x *leaseIndex) findLease(task *keyTask, floor freshness.CommitIndex, deadline clock.Time) *fillLease {
	for lease := *x.getBucket(task.hash); lease != nil; lease = lease.nextInBucket {
		if lease.hash != task.hash || lease.call.endsAtDeadline && deadline > lease.call.lastDeadline {
			continue
		}
		if item := &lease.call.batch.Items[lease.itemIndex]; item.Floor >= floor && string(item.Key) == string(task.item.Key) {
			return lease
		}
	}
	return nil
}

func (x *leaseIndex) addLease(lease *fillLease) {
	head := x.getBucket(lease.hash)
	lease.nextInBucket, *head = *head, lease
}

func (x *leaseIndex) removeLease(lease *fillLease) {
	link := x.getBucket(lease.hash)
	for *link != lease {
		link = &(*link).nextInBucket
	}
	*link = lease.nextInBucket
}
