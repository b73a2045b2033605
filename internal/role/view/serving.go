package view

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
	"github.com/betterfield/freshpath/internal/stream"
)

// floorTimeout is how long a read waits for a view that is just below the session's floor.
const floorTimeout = 250 * time.Millisecond

// reader is the lookup.Reader of a Builder.
type reader struct{ builder *Builder }

func (r reader) bindDefinition(fingerprint string) *serving.Reader {
	return &serving.Reader{
		Clock: r.builder.env.Clock, Config: r.builder.env.Config, FloorTimeout: floorTimeout,
		FindDataset: func(key []byte) (serving.Dataset, error) { return r.builder.findReadableDataset(key, fingerprint) },
	}
}

// ReadResident implements lookup.Reader.
func (r reader) ReadResident(batch *lookup.Batch) bool {
	return r.bindDefinition(batch.Definition).ReadResident(batch)
}

// ReadPending implements lookup.Reader.
func (r reader) ReadPending(ctx context.Context, batch *lookup.Batch) {
	r.bindDefinition(batch.Definition).ReadPending(ctx, batch)
}

// ReadPartition implements serving.PartitionReader.
func (r reader) ReadPartition(request partition.Request) (*partition.Transfer, error) {
	return r.bindDefinition(request.Definition).ReadPartition(request)
}

// findDataset fails unless the view called name is built from the definition with this fingerprint.
func (b *Builder) findDataset(name []byte, fingerprint string) (*dataset, error) {
	if standby := b.findStandbyDataset(name, fingerprint); standby != nil {
		return standby, nil
	}
	switch w := b.getWorkers()[string(name)]; {
	case w == nil:
		return nil, fmt.Errorf("view=%.80q is not built by node=%s", string(name), b.env.Self.Name)
	case w.dataset.view.Fingerprint != fingerprint:
		return nil, fmt.Errorf("view=%s has fingerprint=%s on node=%s, expected %.80q", w.dataset.view.Name, w.dataset.view.Fingerprint, b.env.Self.Name, fingerprint)
	default:
		return w.dataset, w.refusal
	}
}

func (b *Builder) findFeed(request *stream.Request) (stream.Feed, error) {
	switch d, err := b.findDataset([]byte(request.Dataset), request.Definition); {
	case err != nil:
		return nil, err
	case !d.slots.Covers(request.Filter.Slots):
		return nil, fmt.Errorf("node=%s builds slots=%s, which do not cover %s", b.env.Self.Name, d.slots, request.Filter.Slots)
	default:
		return d, nil
	}
}

func (b *Builder) findReadableDataset(key []byte, fingerprint string) (serving.Dataset, error) {
	switch d, err := b.findDataset(keyspace.GetTable(key), fingerprint); {
	case err != nil:
		return nil, err
	case !d.slots.Contains(keyspace.ComputeSlot(key)):
		return nil, fmt.Errorf("node=%s builds slots=%s, not slot=%d", b.env.Self.Name, d.slots, keyspace.ComputeSlot(key))
	case d.mayLackStandIn(key):
		return nil, fmt.Errorf("view=%s has sharded builders, and so cannot serve a hash tag above %d bytes",
			d.view.Name, d.view.MaxRoutedTagBytes)
	case d.tracker.Load().Newest.Moment == freshness.UnknownMoment:
		return nil, fmt.Errorf("view=%s has not caught up yet on node=%s", d.view.Name, b.env.Self.Name)
	default:
		return d, nil
	}
}

// mayLackStandIn reports whether an input of the row at key whose own key is too long would go to another builder.
func (d *dataset) mayLackStandIn(key []byte) bool {
	maxBytes := d.view.MaxRoutedTagBytes
	return 0 < maxBytes && maxBytes < len(key) && d.slots != keyspace.AllSlots &&
		len(keyspace.GetHashTag(key)) > maxBytes && slices.ContainsFunc(d.view.BaseTables, d.view.IsPartitionedBy)
}
