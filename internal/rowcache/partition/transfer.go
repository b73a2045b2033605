package partition

import (
	"fmt"
	"iter"
	"math"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// Request asks for every row of a partition.
type Request struct {
	Prefix string
	// MaxBytes is the largest Rows.GetBytes that the caller accepts.
	MaxBytes int
	// Definition is as in lookup.RequestHeader.
	Definition string
}

const tagDefinition codec.Tag = 1

// AppendTo appends the encoding of r.
func (r Request) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendBytes(buffer, r.Prefix), r.MaxBytes)
	return codec.EndFields(codec.AppendBytesField(buffer, tagDefinition, r.Definition))
}

// DecodeRequest fails unless the prefix is that of a partition.
func DecodeRequest(payload []byte) (Request, error) {
	decoder := codec.NewDecoder(payload)
	prefix, maxBytes := decoder.ReadBytes(), int(min(decoder.ReadUint(), MaxBytes))
	definition := decoder.ReadFields().GetString(tagDefinition)
	if err := decoder.Finish(); err != nil {
		return Request{}, err
	}
	if !keyspace.IsPartitionPrefix(prefix) {
		return Request{}, fmt.Errorf("prefix=%.80q is not the start of a key through its hash tag", prefix)
	}
	return Request{Prefix: string(prefix), MaxBytes: maxBytes, Definition: definition}, nil
}

// Transfer is the reply to a Request: every row of the partition at Index, or only its size.
type Transfer struct {
	// ExcessBytes is zero, or exceeds Request.MaxBytes and estimates the partition's size from below. The other
	// fields are then unset.
	ExcessBytes int
	Index       freshness.CommitIndex
	// AbsentFrom is an index since which each key without a row has been absent.
	AbsentFrom freshness.CommitIndex
	// Lineage is the sender's freshness.Lineage.EncodeRange of Index.
	Lineage string
	// BlockedViews is as in lookup.Answer.
	BlockedViews *keyspace.ViewSet
	Size         Size
	encodedRows  []byte
}

// Reset empties t, and gives it memory for about byteCount bytes of rows. It overwrites the earlier rows.
func (t *Transfer) Reset(byteCount int) {
	*t = Transfer{encodedRows: slices.Grow(t.encodedRows[:0], byteCount)}
}

// AddRow adds a value whose key t does not have yet.
func (t *Transfer) AddRow(row *Row) {
	t.Size.AddRow(row)
	t.encodedRows = codec.AppendUint(t.encodedRows, row.Version)
	t.encodedRows = codec.AppendBytes(codec.AppendBytes(t.encodedRows, row.Suffix), row.Value)
}

// AppendTo appends the encoding of t.
func (t *Transfer) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, t.ExcessBytes), t.Index), t.AbsentFrom)
	buffer = codec.AppendBytes(codec.AppendBytes(buffer, t.Lineage), t.BlockedViews.Encode())
	return append(codec.EndFields(buffer), t.encodedRows...)
}

// DecodeTransfer returns a Transfer that aliases payload.
func DecodeTransfer(payload []byte) (*Transfer, error) {
	decoder := codec.NewDecoder(payload)
	t := &Transfer{
		ExcessBytes: int(decoder.ReadBoundedUint(math.MaxInt32)),
		Index:       freshness.ReadIndex(&decoder), AbsentFrom: freshness.ReadIndex(&decoder),
		Lineage: decoder.ReadString(), BlockedViews: keyspace.DecodeViewSet(decoder.ReadString()),
	}
	decoder.SkipFields()
	t.encodedRows = decoder.GetRemaining()
	for row := range decodeRows(&decoder) {
		if t.Size.AddRow(row); row.Version == 0 || row.Version > t.Index {
			decoder.MarkMalformed()
		}
	}
	if t.ExcessBytes == 0 && (t.AbsentFrom == 0 || t.AbsentFrom > t.Index) {
		decoder.MarkMalformed()
	}
	return t, decoder.Finish()
}

func decodeRows(decoder *codec.Decoder) iter.Seq[*Row] {
	return func(yield func(*Row) bool) {
		for row := new(Row); len(decoder.GetRemaining()) > 0; {
			row.Version, row.Suffix, row.Value = freshness.ReadIndex(decoder), decoder.ReadBytes(), decoder.ReadBytes()
			if !yield(row) {
				return
			}
		}
	}
}

// BuildRows returns the rows of t, whose entries have generation.
func (t *Transfer) BuildRows(allocator *Allocator, prefix string, generation uint32) (*Rows, error) {
	rows := &Rows{generation: generation, absentFrom: t.AbsentFrom, prefix: prefix, allocator: allocator}
	decoder := codec.NewDecoder(t.encodedRows)
	if sampled := decoder; allocator.CompressesValues.Load() {
		rows.template = selectTemplate(template{}, decodeRows(&sampled), max(1, t.Size.recordCount/sampleCount))
	}
	return rows, rows.build(t.Size, decodeRows(&decoder))
}
