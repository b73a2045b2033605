package rowcache

// Expanding a row takes about 50 instructions for each of its members, so a Store compresses no partition until it
// has used half of its memory (journal/compressed-partitions.md).

// compressionStepBytes of partitions, and the remainder of the last one, are compressed in one call.
const compressionStepBytes = 2 << 20

// compressionQueue is guarded by the Store's lock.
type compressionQueue struct {
	// isFilled says that partitions has received those that were complete when the Store began to compress.
	isFilled   bool
	partitions []*trackedPartition
}

// compressPartitions starts the compression if that is due, and continues with the earlier partitions. It takes the
// Store's lock for each of them.
func (d *Dataset) compressPartitions() {
	for byteCount, hasMore := 0, true; hasMore && byteCount < compressionStepBytes; {
		d.store.Lock()
		d.fillCompressionQueue()
		queue := &d.policy.compression
		if hasMore = len(queue.partitions) > 0; hasMore {
			byteCount += d.compressPartition(queue.partitions[0])
			queue.partitions[0], queue.partitions = nil, queue.partitions[1:]
		}
		d.store.Unlock()
	}
}

func (d *Dataset) fillCompressionQueue() {
	store, queue := d.store, &d.policy.compression
	if int(store.GetStatistics().ResidentBytes) > store.maxBytes/2 {
		store.allocator.CompressesValues.Store(true)
	}
	if queue.isFilled || !store.allocator.CompressesValues.Load() {
		return
	}
	queue.isFilled = true
	for tracked := range d.partitions.iteratePartitions() {
		if tracked.rows.Load() != nil {
			queue.partitions = append(queue.partitions, tracked)
		}
	}
}

// compressPartition returns the size of the rows that it has copied.
func (d *Dataset) compressPartition(tracked *trackedPartition) (byteCount int) {
	rows := tracked.rows.Load()
	if rows == nil {
		return 0
	}
	compressed := rows.Compress()
	if compressed == rows {
		return minPartitionBytes
	}
	if byteCount = rows.GetBytes(); compressed.GetBytes() >= byteCount {
		compressed.Free()
		return byteCount
	}
	tracked.rows.Store(compressed)
	rows.Free()
	d.store.addPartitionBytes(compressed.GetBytes() - byteCount)
	return byteCount
}
