package rowcache

import "github.com/betterfield/freshpath/internal/protocol/freshness"

// A partition is complete while that costs less memory than entries for the keys that are read would. Time is counted
// in misses of the entry table. A partition's horizon is the number of misses that would fill the table with its
// entries: a key that is read less often than once in that time is not worth an entry. Its score is the memory of
// entries for the distinct keys that are read in one horizon, divided by its own (journal/complete-partitions.md).
const (
	// A score of minLoadScore loads a partition. It is below one because the last miss of a request costs a whole fill.
	minLoadScore = 1. / 3
	// minIdleMemoryScore applies while half of the memory is unused. The fills so far have then cost about a transfer.
	minIdleMemoryScore = 1. / 8
	// A partition is dropped once its score over keptHorizonCount horizons has been below minKeptScore for
	// minFailedRoundCount rounds, so that a burst of misses does not drop it.
	minKeptScore        = 1. / 5
	keptHorizonCount    = 2
	minFailedRoundCount = 15
	// retryRoundCount rounds follow a failed load. That doubles with each further failure, up to maxRetryRoundCount.
	retryRoundCount    = 25
	maxRetryRoundCount = 32 * retryRoundCount
	// After maxIdleRoundCount rounds without a miss, a partition that is not complete is no longer measured.
	maxIdleRoundCount = 300
	// maxPlannedCount bounds the loads of one round.
	maxPlannedCount = 256

	// entryOverheadBytes is the header of an entry with its share of the index.
	entryOverheadBytes = 36
	// A page that is not in memory costs as much as entries for its bytes and pageFillBytes, of pageEntryBytes each.
	pageFillBytes, pageEntryBytes = 2 << 10, 256
	// minPartitionBytes is one page.
	minPartitionBytes = 4 << 10
	// A partition is measured from its minTrackedMissCount-th miss on. Those that are not complete are limited to one
	// for each bytesPerCandidate of the memory.
	minTrackedMissCount = 16
	bytesPerCandidate   = 32 << 10
	minCandidateCount   = 256
	missCounterCount    = 1 << 14
)

// partitionUsage holds the measurements of one partition.
type partitionUsage struct {
	// startedAt is the Store's missCount at which the partition's sketch was cleared.
	startedAt uint64
	// missCount and missedBytes sum up its missed entries, and decay by half with each measurement.
	missCount, missedBytes float64
	isLoading              bool
	// needsOrder says that a page of the partition has missed.
	needsOrder bool
	// minBytes is its size as far as that is known.
	minBytes int
	// score is that of its load or of its last whole measurement.
	score float64
	// missedRound is the round that followed its last miss.
	missedRound, passedRound, retryRound int
	// backoffRoundCount is the delay that the last load has set, or zero if that has not failed.
	backoffRoundCount int
}

// partitionPolicy is guarded by the Store's lock.
type partitionPolicy struct {
	round, completeCount int
	// trimIndex is the last argument of TrimWindow. loadTrimIndexes has its value at the start of each open load.
	trimIndex       freshness.CommitIndex
	loadTrimIndexes map[*PartitionLoad]freshness.CommitIndex
	// missCounters finds the prefixes that miss often. Another prefix decrements a counter, and takes it at zero.
	missCounters *[missCounterCount]missCounter
	compression  compressionQueue
}

type missCounter struct {
	fingerprint, count uint16
	// minBytes is that of a candidate that has made room for others. Otherwise each of its returns would cost a scan.
	minBytes uint32
}

// RecordMiss counts a fetched key, and reports whether PlanPartitions has something to decide. mayBeComplete says that
// the caller can load partitions of d. The caller holds the Store's lock.
func (d *Dataset) RecordMiss(key, value []byte, mayBeComplete bool) (needsPlan bool) {
	d.store.missCount++
	if !mayBeComplete {
		return false
	}
	if tracked := d.trackMissedPartition(key); tracked != nil {
		tracked.usage.recordMisses(d.policy.round, 1, entryOverheadBytes+len(key)+len(value))
	}
	return !d.partitions.isEmpty()
}

func (u *partitionUsage) recordMisses(round, missCount, byteCount int) {
	u.missCount, u.missedBytes, u.missedRound = u.missCount+float64(missCount), u.missedBytes+float64(byteCount), round+1
}

// trackMissedPartition returns the partition of key, or nil if it is not measured yet.
func (d *Dataset) trackMissedPartition(key []byte) *trackedPartition {
	tracked := d.partitions.findPartition(key)
	if tracked == nil {
		id := identifyPrefix(key)
		if id.length > 0 && d.countUntrackedMiss(id) && isTrackable(key[:id.length]) &&
			d.countCandidates() < d.store.getMaxCandidateCount() {
			tracked = d.trackPartition(string(key[:id.length]))
			counter, _ := d.findMissCounter(id)
			tracked.usage.minBytes, counter.minBytes = max(minPartitionBytes, int(counter.minBytes)), 0
		}
	}
	return tracked
}

// HasPartitions reports whether PlanPartitions has something to review. It takes no lock.
func (d *Dataset) HasPartitions() bool { return !d.partitions.isEmpty() }

// findMissCounter returns a counter that belongs to id if it has fingerprint.
func (d *Dataset) findMissCounter(id prefixID) (_ *missCounter, fingerprint uint16) {
	if d.policy.missCounters == nil {
		d.policy.missCounters = new([missCounterCount]missCounter)
	}
	hash := id.computeHash(d.partitions.seed)
	return &d.policy.missCounters[hash%missCounterCount], uint16(hash >> 48)
}

// countUntrackedMiss reports whether a prefix has had minTrackedMissCount misses.
func (d *Dataset) countUntrackedMiss(id prefixID) bool {
	counter, fingerprint := d.findMissCounter(id)
	if counter.fingerprint != fingerprint {
		if counter.count > 0 {
			counter.count--
			return false
		}
		*counter = missCounter{fingerprint: fingerprint}
	}
	counter.count = (counter.count + 1) % minTrackedMissCount
	return counter.count == 0
}

func (d *Dataset) countCandidates() int {
	return d.partitions.count - d.policy.completeCount
}

func (s *Store) getMaxCandidateCount() int {
	return max(minCandidateCount, s.maxBytes/bytesPerCandidate)
}

func (d *Dataset) trackPartition(prefix string) *trackedPartition {
	tracked := d.partitions.addPartition(prefix)
	tracked.usage.startedAt, tracked.usage.minBytes = d.store.missCount, minPartitionBytes
	return tracked
}

func (d *Dataset) recordInstallation(tracked *trackedPartition, score float64) {
	usage, byteCount := &tracked.usage, tracked.rows.Load().GetBytes()
	if usage.missCount > 0 {
		// The plan has divided by a lower bound.
		score *= float64(usage.minBytes) / float64(byteCount)
	}
	usage.score, usage.minBytes, usage.passedRound = score, byteCount, d.policy.round
	usage.retryRound, usage.backoffRoundCount = 0, 0
}

func (d *Dataset) restartMeasurement(tracked *trackedPartition) {
	usage := &tracked.usage
	usage.startedAt = d.store.missCount
	usage.missCount, usage.missedBytes = usage.missCount/2, usage.missedBytes/2
	tracked.readKeys.clearKeys()
	tracked.pageBytes.Store(0)
}

// estimateReadBytes returns the memory that entries of entryBytes would take for the reads of the measurement so far.
func (p *trackedPartition) estimateReadBytes(entryBytes float64) float64 {
	return p.readKeys.estimateCount()*entryBytes + float64(p.pageBytes.Load())
}

// lacksOrder reports whether the partition is complete, but must be built again for its pages.
func (p *trackedPartition) lacksOrder() bool {
	rows := p.rows.Load()
	return rows != nil && p.usage.needsOrder && !rows.IsOrdered()
}

// countHorizons returns the length of the partition's measurement so far, for entries of entryBytes.
func (d *Dataset) countHorizons(tracked *trackedPartition, entryBytes float64) float64 {
	return float64(d.store.missCount-tracked.usage.startedAt) * entryBytes / float64(d.store.getTableLimit())
}

// PlanPartitions is one round of the policy. It drops the partitions that no longer pay, and returns those to be
// loaded, each with the largest size that would pay. A round changes the table's limit by at most about half, because
// that limit sets every horizon.
func (d *Dataset) PlanPartitions() (planned []PartitionInfo) {
	d.compressPartitions()
	d.store.Lock()
	defer d.store.Unlock()
	d.policy.round++
	var failed []PartitionInfo
	for tracked := range d.partitions.iteratePartitions() {
		if usage := &tracked.usage; tracked.lacksOrder() && !usage.isLoading && d.policy.round >= usage.retryRound &&
			usage.missedRound == d.policy.round {
			planned = append(planned, PartitionInfo{tracked.prefix, 2 * tracked.rows.Load().GetExpandedBytes(), usage.score})
		} else if tracked.rows.Load() != nil {
			failed = d.reviewCompletePartition(tracked, failed)
		} else if !tracked.usage.isLoading {
			planned = d.reviewCandidate(tracked, planned)
		}
	}
	sortByScore(failed)
	for i, endLimit := len(failed)-1, d.store.getTableLimit()*3/2; i >= 0 && d.store.getTableLimit() < endLimit; i-- {
		d.dropPartition(d.partitions.findPartition([]byte(failed[i].Prefix)))
	}
	sortByScore(planned)
	count := 0
	for room := d.store.getTableLimit() / 2; count < min(len(planned), maxPlannedCount) && room > 0; count++ {
		room -= 2 * planned[count].ByteCount
	}
	return planned[:count]
}

// reviewCompletePartition appends tracked to failed if it is to be dropped.
func (d *Dataset) reviewCompletePartition(tracked *trackedPartition, failed []PartitionInfo) []PartitionInfo {
	rows, usage := tracked.rows.Load(), &tracked.usage
	entryBytes := float64(entryOverheadBytes + rows.ComputeMeanRowBytes())
	horizonCount := d.countHorizons(tracked, entryBytes)
	if horizonCount < keptHorizonCount {
		return failed
	}
	usage.minBytes = rows.GetBytes()
	readBytes := tracked.estimateReadBytes(entryBytes) * keptHorizonCount / horizonCount
	usage.score = readBytes / float64(usage.minBytes)
	d.restartMeasurement(tracked)
	if usage.score >= minKeptScore {
		usage.passedRound = d.policy.round
	} else if d.policy.round-usage.passedRound >= minFailedRoundCount {
		failed = append(failed, PartitionInfo{Prefix: tracked.prefix, Score: usage.score})
	}
	return failed
}

// reviewCandidate appends tracked to planned if it is to be loaded, and stops measuring it if it is far from that.
func (d *Dataset) reviewCandidate(tracked *trackedPartition, planned []PartitionInfo) []PartitionInfo {
	store, usage := d.store, &tracked.usage
	entryBytes := max(entryOverheadBytes, usage.missedBytes/max(1, usage.missCount))
	horizonCount := d.countHorizons(tracked, entryBytes)
	hasNewMiss := usage.missedRound == d.policy.round
	if !hasNewMiss && horizonCount < 1 {
		return planned
	}
	readBytes := tracked.estimateReadBytes(entryBytes) / max(1, horizonCount)
	idleBytes := store.maxBytes/2 - int(store.GetStatistics().ResidentBytes)
	maxBytes := max(int(readBytes/minLoadScore), min(int(readBytes/minIdleMemoryScore), idleBytes))
	maxBytes = min(maxBytes, store.getTableLimit()/2, store.computePartitionRoom(), store.getMaxPartitionBytes())
	score := readBytes / float64(usage.minBytes)
	switch {
	case hasNewMiss && maxBytes >= usage.minBytes && d.policy.round >= usage.retryRound:
		return append(planned, PartitionInfo{Prefix: tracked.prefix, ByteCount: maxBytes, Score: score})
	case horizonCount < 1:
	case d.policy.round-usage.missedRound > maxIdleRoundCount:
		d.partitions.removePartition(tracked)
	case score < minIdleMemoryScore && d.countCandidates() > store.getMaxCandidateCount()/2:
		counter, fingerprint := d.findMissCounter(tracked.id)
		*counter = missCounter{fingerprint: fingerprint, minBytes: uint32(usage.minBytes)}
		d.partitions.removePartition(tracked)
	default:
		d.restartMeasurement(tracked)
	}
	return planned
}
