package cache

import (
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// leaseBucketCount keeps the chains short even when the fill queue is full.
const leaseBucketCount = 1 << 13

// fillLease makes a keyTask the one fetch of its key. Concurrent reads of the key join it.
type fillLease struct {
	floor freshness.CommitIndex
	// deadline is the latest of the readers'.
	deadline clock.Time
	// endsAtDeadline says that the call has been sent with a timeout below fillTimeout, so no later read may join.
	endsAtDeadline           bool
	nextInBucket, nextJoined *keyTask
}

// leaseIndex finds the lease of a key. With a map each lookup would miss the processor's cache once an
// overload had grown it.
type leaseIndex struct {
	// buckets is nil before the first lease.
	buckets *[leaseBucketCount]*keyTask
}

// acquireLease reports whether task has become the lease of its key. Otherwise it has joined that lease.
func (x *leaseIndex) acquireLease(task *keyTask) bool {
	if x.buckets == nil {
		x.buckets = new([leaseBucketCount]*keyTask)
	}
	head := &x.buckets[task.hash%leaseBucketCount]
	for lease := *head; lease != nil; lease = lease.nextInBucket {
		if lease.hash == task.hash && lease.floor >= task.floor && (!lease.endsAtDeadline || task.deadline <= lease.deadline) &&
			string(lease.item.Key) == string(task.item.Key) {
			task.nextJoined, lease.nextJoined, lease.deadline = lease.nextJoined, task, max(lease.deadline, task.deadline)
			return false
		}
	}
	task.nextInBucket, *head = *head, task
	return true
}

func (x *leaseIndex) removeLease(lease *keyTask) {
	link := &x.buckets[lease.hash%leaseBucketCount]
	for *link != lease {
		link = &(*link).nextInBucket
	}
	*link = lease.nextInBucket
}
