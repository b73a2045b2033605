package checkpoint

import (
	"context"
	"errors"
	"fmt"
	"math"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Loader receives the stored state. Its arguments are valid only during each call.
type Loader interface {
	BeginLoad(index freshness.CommitIndex)
	LoadRows(rows change.Batch)
	ReplaySegment(segment change.Segment)
}

// Recover passes the newest checkpoint and the segments that continue it to loader, and returns the
// index that they reach, or zero if there is no checkpoint. After an error, discard what was loaded.
func (d *Directory) Recover(ctx context.Context, loader Loader) (freshness.CommitIndex, error) {
	checkpointNumbers, checkpointErr := d.listNumbers(checkpointSuffix)
	logNumbers, logErr := d.listNumbers(logSuffix)
	if err := errors.Join(checkpointErr, logErr, d.removeFiles(math.MaxUint64, temporarySuffix)); err != nil || len(checkpointNumbers) == 0 {
		return 0, err
	}
	checkpointNumber := checkpointNumbers[len(checkpointNumbers)-1]
	position, err := d.loadCheckpoint(ctx, checkpointNumber, loader)
	if err != nil {
		return 0, fmt.Errorf("read %s: %w", d.getFilePath(checkpointNumber, checkpointSuffix), err)
	}
	for _, number := range logNumbers {
		if number >= checkpointNumber {
			position = d.replayLog(ctx, number, position, loader)
		}
	}
	return position, ctx.Err()
}

func (d *Directory) loadCheckpoint(ctx context.Context, number uint64, loader Loader) (freshness.CommitIndex, error) {
	reader, err := d.openFile(number, checkpointSuffix)
	if err != nil {
		return 0, err
	}
	defer reader.closeFile()
	payload, err := reader.readRecord()
	decoder := codec.NewDecoder(payload)
	index := readIndex(&decoder)
	if err := errors.Join(err, decoder.Finish()); err != nil {
		return 0, err
	}
	loader.BeginLoad(index)
	for rowBytes := 0; ctx.Err() == nil; {
		if payload, err = reader.readRecord(); err != nil {
			return 0, err
		}
		decoder = codec.NewDecoder(payload)
		if decoder.ReadUint() != recordRows {
			if expected := decoder.ReadUint(); decoder.Finish() != nil || expected != uint64(rowBytes) {
				return 0, fmt.Errorf("%w: row_bytes=%d, expected %d", codec.ErrMalformed, rowBytes, expected)
			}
			return index, nil
		}
		rows := change.Batch(decoder.ReadRemaining())
		if err := rows.Validate(); err != nil {
			return 0, err
		}
		loader.LoadRows(rows)
		rowBytes += len(rows)
	}
	return 0, ctx.Err()
}

// replayLog stops at the first record that is damaged or does not start at position. A later log can
// still continue from there, because a restart begins one at the position that it recovered.
func (d *Directory) replayLog(ctx context.Context, number uint64, position freshness.CommitIndex, loader Loader) freshness.CommitIndex {
	d.logBytes += logOverheadBytes
	reader, err := d.openFile(number, logSuffix)
	if err != nil {
		return position
	}
	defer reader.closeFile()
	for ctx.Err() == nil {
		payload, err := reader.readRecord()
		decoder := codec.NewDecoder(payload)
		segment := change.Segment{From: readIndex(&decoder), Through: readIndex(&decoder), Changes: decoder.ReadRemaining()}
		if err != nil || decoder.IsMalformed() || segment.From != position || segment.Validate() != nil {
			break
		}
		loader.ReplaySegment(segment)
		position = segment.Through
		d.logBytes += len(payload)
	}
	return position
}

func readIndex(decoder *codec.Decoder) freshness.CommitIndex {
	return freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
}
