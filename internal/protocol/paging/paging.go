// Package paging converts between what a user states and sees of a range, and its stored keys: prefixes, the keys of
// rows, and cursors. The front ends and the Go client share it.
package paging

import (
	"bytes"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// A cursor is the base64url text of a digest, a format byte, an as-of, and the suffix of the last key of its page.
const (
	cursorFormat = 1
	digestBytes  = 12
	// MaxCursorLength is that of a cursor for the longest key.
	MaxCursorLength = (digestBytes + 1 + 9 + keyspace.MaxKeyBytes + 2) / 3 * 4
	// stackBytes holds the input of a usual digest.
	stackBytes = 256
)

var cursorEncoding = base64.RawURLEncoding.Strict()

// ErrInvalidCursor rejects a cursor that no page of the same range has returned.
var ErrInvalidCursor = errors.New("invalid cursor: it is damaged, or from another prefix, direction, cluster or " +
	"definition of the view; start again without one")

// Query is a range read as a user states it.
type Query struct {
	Prefix []byte
	Limit  int
	// Cursor is empty for the first page.
	Cursor    []byte
	IsReverse bool
}

// Table is what the pages of one table depend on.
type Table struct {
	ClusterID string
	// Definition is the fingerprint of a view, and IsOrdered says that it has order_by.
	Definition string
	IsOrdered  bool
}

// CheckLimit returns an error unless limit is one that a user may state.
func CheckLimit[T int | uint64](limit T) error {
	if limit < 1 || limit > lookup.MaxPageRows {
		return fmt.Errorf("limit=%d: expected 1 to %d rows", limit, lookup.MaxPageRows)
	}
	return nil
}

// AppendStoredPrefix appends the prefix of the stored keys that a user's prefix selects.
func (t *Table) AppendStoredPrefix(buffer, prefix []byte) []byte {
	if t.IsOrdered {
		return keyspace.AppendGroupPrefix(buffer, prefix)
	}
	return append(buffer, prefix...)
}

// AppendKeyPrefix appends what precedes the lookup.PageRow.Suffix in the keys that a user sees.
func (t *Table) AppendKeyPrefix(buffer, storedPrefix []byte) []byte {
	if t.IsOrdered {
		return keyspace.AppendPrintableKey(buffer, storedPrefix)
	}
	return append(buffer, storedPrefix...)
}

// ResolveQuery returns the range of query, and the floor that its cursor sets.
func (t *Table) ResolveQuery(query *Query, storedPrefix []byte) (lookup.Range, freshness.CommitIndex, error) {
	selected := lookup.Range{Limit: query.Limit, IsReverse: query.IsReverse}
	if err := CheckLimit(query.Limit); err != nil || len(query.Cursor) == 0 {
		return selected, 0, err
	}
	if len(query.Cursor) > MaxCursorLength {
		return selected, 0, ErrInvalidCursor
	}
	decoded, err := cursorEncoding.AppendDecode(make([]byte, 0, stackBytes), query.Cursor)
	if err != nil || len(decoded) < digestBytes {
		return selected, 0, ErrInvalidCursor
	}
	digest := t.computeDigest(storedPrefix, query.IsReverse, decoded[digestBytes:])
	decoder := codec.NewDecoder(decoded[digestBytes:])
	format, floor := decoder.ReadUint(), freshness.ReadIndex(&decoder)
	selected.Start, selected.HasStart = string(decoder.ReadRemaining()), true
	if !bytes.HasPrefix(decoded, digest[:digestBytes]) || format != cursorFormat || decoder.Finish() != nil ||
		len(selected.Start) > keyspace.MaxKeyBytes {
		return lookup.Range{}, 0, ErrInvalidCursor
	}
	return selected, floor, nil
}

// AppendCursor appends the cursor that follows the row with lastSuffix, in a page as of asOf.
func (t *Table) AppendCursor(
	buffer, storedPrefix []byte, isReverse bool, lastSuffix []byte, asOf freshness.CommitIndex,
) []byte {
	decoded := append(codec.AppendUint(append(make([]byte, digestBytes, stackBytes), cursorFormat), asOf), lastSuffix...)
	digest := t.computeDigest(storedPrefix, isReverse, decoded[digestBytes:])
	copy(decoded, digest[:digestBytes])
	return cursorEncoding.AppendEncode(buffer, decoded)
}

// computeDigest binds content to its range. No access depends on it: a cursor holds only the part of a key after the
// prefix, so even one that is computed from a known cluster ID selects rows of the request's own prefix.
func (t *Table) computeDigest(storedPrefix []byte, isReverse bool, content []byte) [sha256.Size]byte {
	input := codec.AppendBytes(codec.AppendBytes(make([]byte, 0, stackBytes), t.ClusterID), t.Definition)
	return sha256.Sum256(append(codec.AppendBool(codec.AppendBytes(input, storedPrefix), isReverse), content...))
}
