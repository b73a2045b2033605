package hotkeys

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/cockroachdb/pebble/v2/record"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// A partition file is a sequence of checksummed records: its header, and then one partition.Transfer for each
// partition, in the order of their indexes. Each is checked against the stream like the delayed reply of another
// cache.
const partitionFileFormat = 1

// PartitionFileHeader describes a partition file.
type PartitionFileHeader struct {
	ClusterID string
	// Position is at most the index of every partition.
	Position freshness.CommitIndex
	// ByteCount is about the memory of the partitions.
	ByteCount int
}

// WritePartitionFile writes those of partitions that are still complete. header.Position must be from before the call.
func WritePartitionFile(
	output io.Writer, d *rowcache.Dataset, header PartitionFileHeader, partitions []rowcache.PartitionInfo,
) error {
	records := record.NewWriter(output)
	buffer := codec.AppendBytes(codec.AppendUint(nil, partitionFileFormat), header.ClusterID)
	buffer = codec.AppendUint(codec.AppendUint(buffer, header.Position), header.ByteCount)
	_, err := records.WriteRecord(buffer)
	var copier rowcache.PartitionCopier
	for i := 0; i < len(partitions) && err == nil; i++ {
		request := partition.Request{Prefix: partitions[i].Prefix, MaxBytes: partition.MaxBytes}
		if transfer, copyErr := copier.CopyPartition(d, request); copyErr == nil {
			buffer = codec.AppendUint(codec.AppendBytes(buffer[:0], request.Prefix), math.Float64bits(partitions[i].Score))
			buffer = transfer.AppendTo(buffer)
			_, err = records.WriteRecord(buffer)
		}
	}
	return errors.Join(err, records.Close())
}

// PartitionFileReader installs the partitions of a partition file.
type PartitionFileReader struct {
	PartitionFileHeader
	records *record.Reader
	buffer  bytes.Buffer
	// transfer, unless it is nil, is that of info, and waits for the stream.
	info     rowcache.PartitionInfo
	transfer *partition.Transfer
}

// NewPartitionFileReader reads the header.
func NewPartitionFileReader(input io.Reader) (*PartitionFileReader, error) {
	r := &PartitionFileReader{records: record.NewReader(input, 0)}
	decoder, err := r.readRecord()
	if err != nil {
		return nil, err
	}
	if format := decoder.ReadUint(); format != partitionFileFormat {
		return nil, fmt.Errorf("partition file format=%d, expected %d", format, partitionFileFormat)
	}
	r.ClusterID, r.Position = decoder.ReadString(), freshness.ReadIndex(&decoder)
	r.ByteCount = int(decoder.ReadBoundedUint(math.MaxInt32))
	return r, decoder.Finish()
}

func (r *PartitionFileReader) readRecord() (codec.Decoder, error) {
	input, err := r.records.Next()
	if r.buffer.Reset(); err == nil {
		_, err = r.buffer.ReadFrom(input)
	}
	return codec.NewDecoder(r.buffer.Bytes()), err
}

func (r *PartitionFileReader) readTransfer() error {
	decoder, err := r.readRecord()
	if err != nil {
		return err
	}
	r.info.Prefix, r.info.Score = decoder.ReadString(), math.Float64frombits(decoder.ReadUint())
	r.info.ByteCount = partition.MaxBytes
	r.transfer, err = partition.DecodeTransfer(decoder.GetRemaining())
	return err
}

// InstallPartitions makes those partitions complete whose index is at most position, that of the stream of d, and
// whose slot is in slots. It returns io.EOF after the last one.
func (r *PartitionFileReader) InstallPartitions(
	d *rowcache.Dataset, position freshness.CommitIndex, slots keyspace.SlotRange,
) error {
	for ; ; r.transfer = nil {
		if r.transfer == nil {
			if err := r.readTransfer(); err != nil {
				return err
			}
		}
		switch {
		case r.transfer.Index > position:
			return nil
		case r.transfer.Lineage == "" || d.Tracker.GetLineage() == nil:
			// The source can have had another history since the file was written.
			return fmt.Errorf("the lineage at index=%d is unknown", r.transfer.Index)
		case !slots.Contains(keyspace.ComputeSlot([]byte(r.info.Prefix))):
			continue
		}
		if load := d.BeginPartitionLoad(r.info); load != nil {
			err := partition.ErrTooLarge
			if r.transfer.Size.GetBytes() <= load.Request.MaxBytes {
				err = load.InstallTransfer(r.transfer)
			}
			if load.End(); err != nil {
				return fmt.Errorf("partition=%.80q: %w", r.info.Prefix, err)
			}
		}
	}
}
