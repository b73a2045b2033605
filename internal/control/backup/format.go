// Package backup sends the base tables at one commit index, in the format of a backup file, and
// prepares a new cluster to receive them.
//
// Invariants:
//   - A damaged, reordered or truncated file is an error, and no row of a damaged frame is returned
//     (TestReaderRejectsEveryDamage).
//   - A restored cluster reuses no commit index of the original (TestBackupAndRestore in cmd/freshpath).
package backup

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// A file is magic, the version byte, and frames: a JSON Header, any number of change.Batch values, and
// an empty one. A frame is its length, its payload, and the CRC-32C of all lengths and payloads so far.
const (
	magic         = "freshpath backup\n"
	formatVersion = 1
	maxFrameBytes = 64 << 20
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// Header describes the rows of a file.
type Header struct {
	ClusterID string                `json:"cluster_id"`
	AsOf      freshness.CommitIndex `json:"as_of"`
	// LowestAsOf is zero, unless the rows are from shards that a lost source has left at different indexes up to AsOf.
	LowestAsOf freshness.CommitIndex `json:"lowest_as_of,omitempty"`
	// AgeMilliseconds is the age of AsOf at CreatedAt, or nil if it is unknown.
	AgeMilliseconds *int64    `json:"age_ms"`
	CreatedAt       time.Time `json:"created_at"`
	// ConfigText is empty for a cluster with the default configuration.
	ConfigText string `json:"config_text"`
	// Typing is nil in the backup of a release whose views had no types.
	Typing *config.Typing `json:"typing"`
	// RevokedHashes are those of the first tokens of the node identity, if the cluster has revoked them.
	RevokedHashes []string `json:"revoked_token_sha256,omitempty"`
	// Gaps are the config.Restore.Gaps of a cluster that was itself restored.
	Gaps config.IndexGaps `json:"gaps,omitempty"`
}

// ListUntypedViews returns the config.Typing.UntypedViews of ConfigText.
func (h *Header) ListUntypedViews() []string {
	if h.Typing == nil {
		return []string{config.AllViews}
	}
	return h.Typing.UntypedViews
}

// ListGaps returns the config.Restore.Gaps of a cluster that has restored the backup. added is RestoreReply.Gap.
func (h *Header) ListGaps(added config.IndexGap) config.IndexGaps {
	if added == (config.IndexGap{}) {
		// A leader of an earlier release refuses a change that has gaps.
		return nil
	}
	if h.LowestAsOf != 0 {
		// A shard lacks the commits above it.
		added.After = h.LowestAsOf
	}
	return append(slices.Clip(h.Gaps), added)
}

// Writer writes a file.
type Writer struct {
	output   io.Writer
	checksum uint32
	frame    []byte
}

// NewWriter writes header to output.
func NewWriter(output io.Writer, header Header) (*Writer, error) {
	payload, err := json.Marshal(header)
	if err == nil {
		_, err = output.Write(append([]byte(magic), formatVersion))
	}
	if err != nil {
		return nil, err
	}
	w := &Writer{output: output}
	return w, w.writeFrame(payload)
}

// WriteRows writes nothing for empty rows.
func (w *Writer) WriteRows(rows change.Batch) error {
	if len(rows) == 0 {
		return nil
	}
	return w.writeFrame(rows)
}

// Finish marks the file as complete.
func (w *Writer) Finish() error { return w.writeFrame(nil) }

func (w *Writer) writeFrame(payload []byte) error {
	w.frame = append(binary.BigEndian.AppendUint32(w.frame[:0], uint32(len(payload))), payload...)
	w.checksum = crc32.Update(w.checksum, checksumTable, w.frame)
	w.frame = binary.BigEndian.AppendUint32(w.frame, w.checksum)
	_, err := w.output.Write(w.frame)
	return err
}

// Reader reads a file.
type Reader struct {
	Header   Header
	input    io.Reader
	checksum uint32
	offset   int64
}

// NewReader reads the Header of input.
func NewReader(input io.Reader) (*Reader, error) {
	r := &Reader{input: input}
	prefix, err := r.readBytes(len(magic) + 1)
	switch {
	case err != nil:
		return nil, err
	case string(prefix[:len(magic)]) != magic:
		return nil, fmt.Errorf("not a backup: it starts with %q, expected %q", prefix, magic)
	case prefix[len(magic)] != formatVersion:
		return nil, fmt.Errorf("the backup has format version=%d, expected %d", prefix[len(magic)], formatVersion)
	}
	payload, err := r.readFrame()
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(payload, &r.Header); err != nil {
		return nil, fmt.Errorf("decode the backup's header: %w", err)
	}
	return r, nil
}

// VisitRows calls visit, which may keep its argument, for each row in key order. It returns nil only
// if the whole file is intact.
func (r *Reader) VisitRows(visit func(change.Change) error) error {
	for {
		payload, err := r.readFrame()
		if err != nil {
			return err
		}
		if len(payload) == 0 {
			return r.checkEnd()
		}
		rows := change.Batch(payload)
		if err := rows.Validate(); err != nil {
			return fmt.Errorf("the backup is damaged before offset=%d: %w", r.offset, err)
		}
		for row := range rows.All() {
			if err := visit(row); err != nil {
				return err
			}
		}
	}
}

func (r *Reader) checkEnd() error {
	switch _, err := io.ReadFull(r.input, make([]byte, 1)); {
	case err == nil:
		return fmt.Errorf("the backup is damaged: bytes follow its end at offset=%d", r.offset)
	case !errors.Is(err, io.EOF):
		return err
	}
	return nil
}

func (r *Reader) readFrame() ([]byte, error) {
	start := r.offset
	encodedLength, err := r.readBytes(4)
	if err != nil {
		return nil, err
	}
	length := binary.BigEndian.Uint32(encodedLength)
	if length > maxFrameBytes {
		return nil, fmt.Errorf("the backup is damaged: the frame at offset=%d has length=%d, above the limit of %d", start, length, maxFrameBytes)
	}
	frame, err := r.readBytes(int(length) + 4)
	if err != nil {
		return nil, err
	}
	r.checksum = crc32.Update(crc32.Update(r.checksum, checksumTable, encodedLength), checksumTable, frame[:length])
	if r.checksum != binary.BigEndian.Uint32(frame[length:]) {
		return nil, fmt.Errorf("the backup is damaged: the frame at offset=%d has a wrong checksum", start)
	}
	return frame[:length], nil
}

func (r *Reader) readBytes(count int) ([]byte, error) {
	content := make([]byte, count)
	readCount, err := io.ReadFull(r.input, content)
	r.offset += int64(readCount)
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, fmt.Errorf("the backup is truncated at offset=%d", r.offset)
	}
	return content, err
}
