package history

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Input is a complete history. *bytes.Reader and *io.SectionReader implement it.
type Input interface {
	io.ReaderAt
	Size() int64
}

type block struct {
	position int64
	length   int
	checksum uint32
}

// file is an Input whose blocks have been located.
type file struct {
	input  Input
	header Header
	footer footer
	// offset converts the file's times to those of the earliest file.
	offset       time.Duration
	sessionLanes [laneCount][]block
	writeBlocks  []block
	sampleBlocks []block
	commitBlocks []block
}

func openFile(input Input) (*file, error) {
	signature := make([]byte, len(magic)+1)
	if _, err := input.ReadAt(signature, 0); err != nil || string(signature[:len(magic)]) != magic {
		return nil, fmt.Errorf("%w: the input does not start with %q", ErrMalformed, magic)
	}
	if version := signature[len(magic)]; version < minFormatVersion || version > formatVersion {
		return nil, fmt.Errorf("%w: format version=%d, expected %d to %d",
			ErrMalformed, version, minFormatVersion, formatVersion)
	}
	f := &file{input: input}
	position := int64(len(signature))
	for blockCount := 0; ; blockCount++ {
		var prefix [blockHeaderBytes]byte
		_, err := input.ReadAt(prefix[:], position)
		if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("%w: it ends at byte %d without a footer: the recording did not finish", ErrMalformed, input.Size())
		} else if err != nil {
			return nil, err
		}
		kind, laneIndex := blockKind(prefix[0]), int(prefix[1])
		b := block{position + blockHeaderBytes, int(binary.LittleEndian.Uint32(prefix[2:])), binary.LittleEndian.Uint32(prefix[6:])}
		position = b.position + int64(b.length)
		if b.length > maxBlockBytes || position > input.Size() || laneIndex >= laneCount || (kind == blockHeader) != (blockCount == 0) {
			return nil, fmt.Errorf("%w: truncated or invalid block at byte %d", ErrMalformed, b.position)
		}
		if err := f.addBlock(kind, laneIndex, b); err != nil {
			return nil, err
		}
		if kind == blockFooter {
			if f.footer.BlockCount != blockCount || position != input.Size() {
				return nil, fmt.Errorf("%w: the footer at byte %d does not match block_count=%d size=%d", ErrMalformed, b.position, blockCount, input.Size())
			}
			return f, nil
		}
	}
}

func (f *file) addBlock(kind blockKind, laneIndex int, b block) error {
	switch kind {
	case blockHeader:
		if err := f.readJSON(b, &f.header); err != nil {
			return err
		}
		if err := f.header.validate(); err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
	case blockFooter:
		return f.readJSON(b, &f.footer)
	case blockSessions:
		f.sessionLanes[laneIndex] = append(f.sessionLanes[laneIndex], b)
	case blockWrites:
		f.writeBlocks = append(f.writeBlocks, b)
	case blockSamples:
		f.sampleBlocks = append(f.sampleBlocks, b)
	case blockCommits:
		f.commitBlocks = append(f.commitBlocks, b)
	default:
		return fmt.Errorf("%w: unknown block kind=%d at byte %d", ErrMalformed, kind, b.position)
	}
	return nil
}

// readPayload reuses buffer.
func (f *file) readPayload(b block, buffer []byte) ([]byte, error) {
	payload := slices.Grow(buffer[:0], b.length)[:b.length]
	if length, err := f.input.ReadAt(payload, b.position); length < b.length {
		return nil, fmt.Errorf("read the block at byte %d: %w", b.position, err)
	}
	if computeChecksum(payload) != b.checksum {
		return nil, fmt.Errorf("%w: checksum mismatch in the block at byte %d", ErrMalformed, b.position)
	}
	return payload, nil
}

func (f *file) readJSON(b block, target any) error {
	payload, err := f.readPayload(b, nil)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(payload, target); err != nil {
		return fmt.Errorf("%w: block at byte %d: %w", ErrMalformed, b.position, err)
	}
	return nil
}

// decodeBlock calls readRecord until it has consumed the payload, which it returns for reuse.
func (f *file) decodeBlock(b block, buffer []byte, readRecord func(*decoder)) ([]byte, error) {
	payload, err := f.readPayload(b, buffer)
	if err != nil {
		return nil, err
	}
	d := decoder{data: payload}
	for len(d.data) > 0 {
		readRecord(&d)
	}
	if d.hasFailed {
		return nil, fmt.Errorf("%w: invalid record in the block at byte %d", ErrMalformed, b.position)
	}
	return payload, nil
}

func (f *file) readTransactions(ctx context.Context) ([]*transaction, error) {
	byBlock := make([][]*transaction, len(f.writeBlocks))
	err := runParallel(ctx, len(f.writeBlocks), func(blockIndex int) error {
		_, err := f.decodeBlock(f.writeBlocks[blockIndex], nil, func(d *decoder) {
			byBlock[blockIndex] = append(byBlock[blockIndex], d.readTransaction(f.offset))
		})
		return err
	})
	return slices.Concat(byBlock...), err
}

// readSamples returns each node's samples in the order of their recording.
func (f *file) readSamples() (map[string][]Sample, error) {
	byNode := map[string][]Sample{}
	for _, b := range f.sampleBlocks {
		_, err := f.decodeBlock(b, nil, func(d *decoder) {
			sample := Sample{Node: string(d.readBytes())}
			sample.Start, sample.End = d.readInterval(f.offset)
			sample.Count = d.readUvarint()
			byNode[sample.Node] = append(byNode[sample.Node], sample)
		})
		if err != nil {
			return nil, err
		}
	}
	return byNode, nil
}

// scanLane passes the lane's records to visit, which must not retain them.
func (f *file) scanLane(ctx context.Context, laneIndex int, visit func(*sessionRecord)) error {
	var buffer []byte
	var record sessionRecord
	for _, b := range f.sessionLanes[laneIndex] {
		var err error
		buffer, err = f.decodeBlock(b, buffer, func(d *decoder) {
			d.readSessionRecord(&record, f.offset, len(f.header.Tables))
			if !d.hasFailed {
				visit(&record)
			}
		})
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// runParallel calls run for each task index on all cores, and returns the first error.
func runParallel(ctx context.Context, taskCount int, run func(taskIndex int) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var nextIndex atomic.Int64
	var workers sync.WaitGroup
	for range min(taskCount, runtime.GOMAXPROCS(0)) {
		workers.Go(func() {
			for i := int(nextIndex.Add(1)) - 1; i < taskCount && ctx.Err() == nil; i = int(nextIndex.Add(1)) - 1 {
				if err := run(i); err != nil {
					cancel(err)
				}
			}
		})
	}
	workers.Wait()
	return context.Cause(ctx)
}
