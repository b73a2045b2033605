// Package serving offers Read and Subscribe on stored datasets. Source members, replicas and view
// builders all serve through it.
package serving

import (
	"context"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/lookup"
	"github.com/betterfield/freshpath/internal/stream"
)

// maxAgeToWait is the age above which a dataset is too far behind for a floor to be worth waiting for.
const maxAgeToWait = time.Second

// Dataset is a set of rows with its change log.
type Dataset interface {
	stream.Feed
	// ReadRows reads keys at one index, no lower than the Tracker's position, and returns that index.
	// It calls visit for each key that exists; value is valid during the call.
	ReadRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) (freshness.CommitIndex, error)
}

// Reader is a lookup.Reader of stored datasets. It applies no policy: it reports each answer's age,
// and the caller checks it. The keys of one batch and one dataset are read at the same index.
type Reader struct {
	Clock clock.Clock
	// FindDataset returns the dataset of key. It must fail unless the dataset holds the key's slot.
	FindDataset func(key []byte) (Dataset, error)
	// FloorTimeout is how long a read waits for a dataset that is below its floor.
	FloorTimeout time.Duration
}

// ReadResident implements lookup.Reader. Every key stays pending, because a disk read can block.
func (r *Reader) ReadResident(batch *lookup.Batch) bool { return len(batch.Items) == 0 }

// ReadPending implements lookup.Reader.
func (r *Reader) ReadPending(ctx context.Context, batch *lookup.Batch) {
	itemIndexes := map[Dataset][]int{}
	for i := range batch.Items {
		item := &batch.Items[i]
		if item.State != lookup.StatePending {
			continue
		}
		if keyspace.IsPrivate(item.Key) {
			item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: "invalid key: it starts with a zero byte"}
		} else if dataset, err := r.FindDataset(item.Key); err != nil {
			item.Refuse(err.Error())
		} else {
			itemIndexes[dataset] = append(itemIndexes[dataset], i)
		}
	}
	for dataset, indexes := range itemIndexes {
		r.readDataset(ctx, dataset, batch, indexes)
	}
}

func (r *Reader) readDataset(ctx context.Context, dataset Dataset, batch *lookup.Batch, itemIndexes []int) {
	keys := make([][]byte, len(itemIndexes))
	var floor freshness.CommitIndex
	for position, i := range itemIndexes {
		keys[position], floor = batch.Items[i].Key, max(floor, batch.Items[i].Floor)
	}
	r.waitForFloor(ctx, dataset.GetTracker(), floor)

	progress := dataset.GetTracker().Load()
	valueBytes := 0
	asOf, err := dataset.ReadRows(keys, func(position int, value []byte, version freshness.CommitIndex) {
		item := &batch.Items[itemIndexes[position]]
		if valueBytes += len(value); valueBytes > keyspace.MaxReadBytes {
			item.Refuse(fmt.Sprintf("the values of one read exceed the limit of %d bytes", keyspace.MaxReadBytes))
			return
		}
		item.Found, item.Value, item.Version = true, batch.CopyBytes(value), version
	})
	for _, i := range itemIndexes {
		switch item := &batch.Items[i]; {
		case err != nil:
			item.Refuse(err.Error())
		case item.State != lookup.StatePending:
		case progress.Position == 0:
			item.Refuse("the node has no data yet")
		case asOf < item.Floor:
			item.Refuse(fmt.Sprintf("as_of=%d is below the session's floor=%d", asOf, item.Floor))
		default:
			item.State, item.AsOf, item.Moment = lookup.StateAnswered, asOf, progress.Newest.Moment
		}
	}
}

func (r *Reader) waitForFloor(ctx context.Context, tracker *stream.Tracker, floor freshness.CommitIndex) {
	if progress := tracker.Load(); progress.Position >= floor || progress.ComputeAge(r.Clock.Now()) > maxAgeToWait {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.FloorTimeout)
	defer cancel()
	tracker.WaitForPosition(ctx, floor)
}
