package cache

import (
	"bufio"
	"context"
	"errors"
	"io"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/replication/hotkeys"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	// partitionFileName, in the data directory, has the rows of the most read complete partitions of the base tables
	// (journal/warm-starts.md). It is never synced: after a damaged record the rest comes from the replicas.
	partitionFileName = "partitions"
	// maxPartitionFileBytes bounds the disk space, and the time for which the partitions delay a starting stream.
	maxPartitionFileBytes = 256 << 20
	// The replay of one commit costs about as much as the transfer of bytesPerCommit. A file is used while its replay
	// costs less than its transfer, and is renewed at half of that, so its cost follows the rate of commits.
	bytesPerCommit = 256
	// A commit can be large, so a replay is also limited to replayFactor times the size of the file, or to
	// minReplayBytes. The upstream measures it in the log of all slots, up to maxLogBytes.
	replayFactor     = 2
	minReplayBytes   = 8 << 20
	maxLogBytes      = 256 << 20
	writeBufferBytes = 1 << 20
	// No restart can use a file that the commits of minFileLifetime make too old.
	minFileLifetime = time.Second
)

func (c *Cache) getPartitionFilePath() string {
	return c.env.FileSystem.PathJoin(c.env.DataDirectory, partitionFileName)
}

// usesPartitionFile is false on PostgreSQL, where the rows of a table can change their meaning while a cache is down.
func (d *dataset) usesPartitionFile() bool { return d.view == nil && !d.HasTableStatuses() }

func computeLastUsefulIndex(header hotkeys.PartitionFileHeader) freshness.CommitIndex {
	return header.Position + freshness.CommitIndex(header.ByteCount/bytesPerCommit)
}

// computeReplayLimit returns the most bytes of changes that are replayed for a file, in the slots of d and in all.
func (d *dataset) computeReplayLimit(header hotkeys.PartitionFileHeader) (ownBytes, logBytes int) {
	slots := d.request.Filter.Slots
	slotCount := max(1, int(slots.End-slots.Start))
	logBytes = min(max(replayFactor*header.ByteCount, minReplayBytes)*keyspace.SlotCount/slotCount, maxLogBytes)
	return logBytes * slotCount / keyspace.SlotCount, logBytes
}

// partitionSaver writes the partition file.
type partitionSaver struct {
	saved         hotkeys.PartitionFileHeader
	isPrefixSaved map[string]bool
	// replayBytes is the size of the changes that the stream has delivered since saved.
	replayBytes int
	// checkedPosition is that of the stream at checkedAt, which is the time of the last savePartitions or zero.
	checkedPosition freshness.CommitIndex
	checkedAt       time.Time
}

// checkLifetime reports whether a file of header would last minFileLifetime, at the commit rate since the last call.
func (s *partitionSaver) checkLifetime(header hotkeys.PartitionFileHeader) bool {
	commitCount, elapsed := header.Position-min(s.checkedPosition, header.Position), time.Since(s.checkedAt)
	s.checkedPosition, s.checkedAt = header.Position, time.Now()
	usefulCount := computeLastUsefulIndex(header) - header.Position
	return float64(commitCount)*minFileLifetime.Seconds() <= float64(usefulCount)*elapsed.Seconds()
}

// savePartitions does nothing while the file is recent and lacks few of the partitions, or a new one would soon be too old.
func (s *partitionSaver) savePartitions(d *dataset) error {
	if !d.usesPartitionFile() {
		return nil
	}
	env, partitions, newBytes := d.cache.env, d.rows.ListPartitions(), 0
	header := hotkeys.PartitionFileHeader{ClusterID: env.Endpoint.GetClusterID(), Position: d.rows.Tracker.Load().Position}
	isPrefixSaved := map[string]bool{}
	for _, info := range partitions {
		if header.ByteCount+info.ByteCount > maxPartitionFileBytes {
			break
		}
		header.ByteCount, isPrefixSaved[info.Prefix] = header.ByteCount+info.ByteCount, true
		if !s.isPrefixSaved[info.Prefix] {
			newBytes += info.ByteCount
		}
	}
	s.replayBytes += int(d.streamedBytes.Swap(0))
	maxReplayBytes, _ := d.computeReplayLimit(s.saved)
	isRecent := header.Position <= (s.saved.Position+computeLastUsefulIndex(s.saved))/2 &&
		s.replayBytes <= maxReplayBytes/2
	if !s.checkLifetime(header) || header.ByteCount == 0 || isRecent && newBytes <= header.ByteCount/checkpointChangeDivisor {
		return nil
	}
	s.saved, s.isPrefixSaved, s.replayBytes = header, isPrefixSaved, 0
	if header.ByteCount > maxLightCheckpointBytes {
		threads.Expand()
	}
	path := d.cache.getPartitionFilePath()
	file, err := env.FileSystem.Create(path+atomicfile.TemporarySuffix, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	output := bufio.NewWriterSize(file, writeBufferBytes)
	err = hotkeys.WritePartitionFile(output, d.rows, header, partitions[:len(isPrefixSaved)])
	if err = errors.Join(err, output.Flush(), file.Close()); err != nil {
		return errors.Join(err, env.FileSystem.Remove(path+atomicfile.TemporarySuffix))
	}
	// A rename onto an existing file makes ext4 write it to the disk at once.
	_ = env.FileSystem.Remove(path) // The first one does not exist.
	return env.FileSystem.Rename(path+atomicfile.TemporarySuffix, path)
}

// restoringSink installs each partition of the file as soon as the stream has reached its index. Later, each would
// have to be joined with the whole replay.
type restoringSink struct {
	stream.Sink
	dataset *dataset
	file    vfs.File
	// reader is nil once the file is closed.
	reader *hotkeys.PartitionFileReader
}

// openPartitionFile wraps the sink of a stream that would start at position, and returns where it must start.
func (d *dataset) openPartitionFile(
	inner stream.Sink, position freshness.CommitIndex,
) (*restoringSink, freshness.CommitIndex) {
	env, sink := d.cache.env, &restoringSink{Sink: inner, dataset: d}
	if !d.usesPartitionFile() || position == 0 {
		return sink, position
	}
	file, err := env.FileSystem.Open(d.cache.getPartitionFilePath())
	if err != nil {
		return sink, position
	}
	reader, err := hotkeys.NewPartitionFileReader(file)
	if err == nil && reader.ClusterID == env.Endpoint.GetClusterID() && reader.Position > 1 &&
		position <= computeLastUsefulIndex(reader.PartitionFileHeader) {
		_, logBytes := d.computeReplayLimit(reader.PartitionFileHeader)
		// The first segment then has the file's position, even if nothing has been committed since.
		if start := min(position, reader.Position-1); d.hasLogAfter(start, logBytes) {
			sink.file, sink.reader = file, reader
			// A larger file may omit partitions.
			d.isRestored.Store(reader.ByteCount <= maxPartitionFileBytes-partition.MaxBytes)
			return sink, start
		}
	}
	env.Logger.Info("the saved partitions are too old or unreadable", "error", errors.Join(err, file.Close()))
	return sink, position
}

// hasLogAfter reports whether the preferred upstream of the stream can start at position, and has at most maxBytes of
// later changes.
func (d *dataset) hasLogAfter(position freshness.CommitIndex, maxBytes int) bool {
	candidates, request := d.listCandidates(), d.request
	if len(candidates) == 0 {
		return false
	}
	ctx, cancel := context.WithTimeout(d.ctx, statusTimeout)
	defer cancel()
	request.From, request.MaxLogBytes = position, maxBytes
	peer := d.cache.pool.GetPeer(candidates[0].Node.NodeAddress)
	status, err := stream.FetchStatus(ctx, d.cache.env.Clock, peer, &request)
	return err == nil && status.HasLog
}

// ApplySegment implements stream.Sink.
func (s *restoringSink) ApplySegment(segment change.Segment) error {
	s.dataset.linkShare.streamedBytes.Add(int64(len(segment.Changes)))
	if s.dataset.streamedBytes.Add(int64(len(segment.Changes))); s.reader == nil {
		return s.Sink.ApplySegment(segment)
	}
	d, startedAt := s.dataset, time.Now()
	d.trimMutex.Lock()
	defer d.trimMutex.Unlock()
	if err := s.Sink.ApplySegment(segment); err != nil {
		return err
	}
	if err := s.reader.InstallPartitions(d.rows, segment.Through, d.request.Filter.Slots); err != nil {
		attributes := []any{"partition_count", len(d.rows.ListPartitions()), "duration", time.Since(startedAt)}
		if !errors.Is(err, io.EOF) {
			attributes = append(attributes, "error", err)
			d.isRestored.Store(false)
		}
		d.cache.env.Logger.Info("loaded the saved partitions", attributes...)
		s.closeFile()
	}
	return nil
}

func (s *restoringSink) closeFile() {
	if s.reader != nil {
		s.reader, _ = nil, s.file.Close() // It was only read.
	}
}
