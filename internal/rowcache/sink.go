package rowcache

import (
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// ApplySegment implements stream.Sink.
func (d *Dataset) ApplySegment(segment change.Segment) error {
	offset := d.decoded.decodeBatch(segment.Changes, 0)
	d.store.Lock()
	defer d.store.Unlock()
	previousBytes := d.window.byteCount
	if len(segment.Changes) > 0 {
		bufferNumber := d.window.segments.addBuffer(segment.Changes)
		for d.applyDecodedChanges(bufferNumber); offset < len(segment.Changes); d.applyDecodedChanges(bufferNumber) {
			offset = d.decoded.decodeBatch(segment.Changes, offset)
		}
	}
	d.window.through = segment.Through
	maxBytes := max(0, d.owner.ComputeWindowLimit())
	maxBytes -= min(d.getWindowOrderBytes(), maxBytes/2)
	if truncationCount := d.window.limitBytes(maxBytes, d.window.byteCount-previousBytes); truncationCount > 0 {
		d.releaseWindowOrder()
		d.owner.CountTruncations(truncationCount)
	}
	return nil
}

// applyDecodedChanges takes the number of their segment in window.segments.
func (d *Dataset) applyDecodedChanges(bufferNumber uint32) {
	changes, hashes := d.decoded.changes, d.decoded.hashes
	for start := 0; start < len(changes); start += entrytable.PrefetchCount {
		end := min(len(changes), start+entrytable.PrefetchCount)
		d.applyGroup(changes[start:end], hashes[start:end], bufferNumber, d.decoded.offsets[start:end])
	}
}

// applyGroup takes up to entrytable.PrefetchCount changes, and overlaps the cache misses of their entries and rows.
func (d *Dataset) applyGroup(changes []change.Change, hashes []uint64, bufferNumber uint32, offsets []uint32) {
	var partitions [entrytable.PrefetchCount]*trackedPartition
	d.window.prefetchBuckets(hashes)
	d.partitions.locateChanges(changes, hashes, partitions[:len(changes)])
	if d.hasEntries {
		d.store.Table.Prefetch(hashes)
	}
	for i := range changes {
		committed := &changes[i]
		if table, isStatus := keyspace.CutTableStatusKey(committed.Key); isStatus {
			d.applyTableStatus(table, committed)
			continue
		}
		var next windowChange
		next.hash, next.key, next.replacedLocation = hashes[i], committed.Key, d.window.replacedValues.getLastLocation()
		next.index, next.value, next.isFound = committed.Index, committed.Value, committed.Kind == change.KindSet
		if d.hasEntries {
			d.updateEntry(&next)
		}
		d.updatePartition(partitions[i], &next)
		d.window.addChange(&next, logLocation{bufferNumber: bufferNumber, offset: offsets[i]})
		// Only the absences of a complete partition need the deletes.
		if !next.isFound && !d.HasPartitionsOnlyForPages {
			d.window.deletes.addDelete(next.hash, next.index)
		}
	}
}

// updateEntry applies next to the key's entry, if it has an older one. It keeps the replaced version for
// pinned reads.
func (d *Dataset) updateEntry(next *windowChange) {
	var resident entrytable.Entry
	if !d.peekTable(next.hash, next.key, &resident) || next.index <= resident.GetKnownIndex() {
		return
	}
	d.keepReplacedVersion(next, &resident)
	d.store.Table.Put(next.hash, next.key,
		&entrytable.Entry{Value: next.value, ValidFrom: next.index, Generation: resident.Generation,
			Found: next.isFound})
}

func (d *Dataset) keepReplacedVersion(next *windowChange, replaced *entrytable.Entry) {
	if !negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) {
		next.replaced = replacedVersion{index: replaced.ValidFrom, byteCount: uint32(len(replaced.Value)), isFound: replaced.Found}
		next.replacedLocation = d.window.replacedValues.addValues(replaced.Value)
	}
}

// BeginReset implements stream.Sink.
func (d *Dataset) BeginReset(index freshness.CommitIndex) (change.Restore, error) {
	return positionReset{dataset: d, index: index}, nil
}

// positionReset skips a gap in the stream. No entry can be shown to have survived it.
type positionReset struct {
	dataset *Dataset
	index   freshness.CommitIndex
}

func (positionReset) AddRows(change.Batch) error { return nil }

func (positionReset) Abort() {}

func (r positionReset) Commit() error {
	r.dataset.StartGeneration(r.index)
	r.dataset.owner.CountReset()
	return nil
}
