package dataflow

import (
	"bytes"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/sortedmap"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	// maxInlineBytes bounds the entries that a group keeps in its own row, which each of its changes copies.
	maxInlineBytes = 2 << 10
	// headOverheadBytes is the memory of a termHead without entries.
	headOverheadBytes = 600
	// spareHeadLength entries are read beyond those that are needed.
	spareHeadLength = 8
)

// entrySet orders the terms of each top-k, projection, min and max. A key is the group's id, the term's number, its
// rank and its delta.keySuffix. A value is JSON text. Its methods apply to the group that is being updated.
type entrySet struct {
	// shared holds the entries of each group that has ever exceeded maxInlineBytes.
	shared *tiered.Sorted
	// heads copies the first shared entries of some terms on disk. Each scan there would pass every entry that has been
	// deleted since the last compaction.
	heads                   map[string]*termHead
	headBytes, maxHeadBytes int
	// inline is a copy of the group's entries, unless isShared.
	inline   sortedmap.Leaf
	isShared bool
}

// termHead holds all entries of a term of a group whose keys are below end.
type termHead struct {
	entries sortedmap.Map
	end     []byte
}

// getTermPrefix returns the result of appendEntryPrefix with which key starts.
func getTermPrefix(key []byte) []byte {
	_, rest := codec.CutUint(key)
	_, rest = codec.CutUint(rest)
	return key[:len(key)-len(rest)]
}

func (e *entrySet) selectGroup(current *group) {
	e.inline, e.isShared = append(e.inline[:0], current.inlineEntries...), current.hasSharedEntries
	if e.headBytes > e.maxHeadBytes {
		e.heads, e.headBytes = nil, 0
	}
}

func (e *entrySet) putEntry(key, value []byte) {
	if !e.isShared && len(e.inline)+len(key)+len(value) > maxInlineBytes {
		entries := e.inline.Seek(nil)
		for key, value := entries.ReadNext(nil); key != nil; key, value = entries.ReadNext(nil) {
			e.shared.Put(key, value)
		}
		e.inline, e.isShared = e.inline[:0], true
	}
	if !e.isShared {
		e.inline = e.inline.Put(key, value)
		return
	}
	e.shared.Put(key, value)
	if head := e.findHead(key); head != nil {
		e.headBytes -= head.entries.GetMemoryBytes()
		head.entries.Put(key, value)
		e.headBytes += head.entries.GetMemoryBytes()
	}
}

func (e *entrySet) deleteEntry(key []byte) {
	if !e.isShared {
		e.inline = e.inline.Delete(key)
		return
	}
	e.shared.Delete(key)
	if head := e.findHead(key); head != nil {
		e.headBytes -= head.entries.GetMemoryBytes()
		head.entries.Delete(key)
		e.headBytes += head.entries.GetMemoryBytes()
	}
}

// findHead returns the termHead that covers key, or nil.
func (e *entrySet) findHead(key []byte) *termHead {
	if e.heads != nil {
		if head := e.heads[string(getTermPrefix(key))]; head != nil && bytes.Compare(key, head.end) < 0 {
			return head
		}
	}
	return nil
}

// seekTerm returns an iterator that has at least the first count entries with prefix, or viewlang.MaxRowBytes of their
// values.
func (e *entrySet) seekTerm(prefix []byte, count int) sortedmap.Iterator {
	if !e.isShared {
		return e.inline.Seek(prefix)
	} else if resident := e.shared.GetResidentMap(); resident != nil {
		return resident.Seek(prefix)
	}
	head := e.heads[string(prefix)]
	if head == nil {
		if head = (&termHead{end: slices.Clone(prefix)}); e.heads == nil {
			e.heads = map[string]*termHead{}
		}
		e.heads[string(prefix)], e.headBytes = head, e.headBytes+headOverheadBytes
	}
	for range head.entries.ListPrefix(prefix) {
		if count--; count == 0 {
			return head.entries.Seek(prefix)
		}
	}
	e.headBytes -= head.entries.GetMemoryBytes()
	head.extend(e.shared, keyspace.ComputePrefixEnd(prefix), count+spareHeadLength)
	e.headBytes += head.entries.GetMemoryBytes()
	return head.entries.Seek(prefix)
}

// extend copies up to count more entries that are below termEnd.
func (h *termHead) extend(shared *tiered.Sorted, termEnd []byte, count int) {
	if bytes.Equal(h.end, termEnd) {
		return
	}
	bounds, valueBytes := keyspace.Bounds{Lower: h.end, Upper: termEnd}, 0
	h.end = termEnd
	shared.Scan(bounds, func(key, value []byte) bool {
		if count == 0 || valueBytes > viewlang.MaxRowBytes {
			h.end = slices.Clone(key)
			return false
		}
		h.entries.Put(key, value)
		count, valueBytes = count-1, valueBytes+len(value)
		return true
	})
}

// findFirstEntry returns the first entry of the term with prefix, or a nil key.
func (e *entrySet) findFirstEntry(prefix []byte) (key, value []byte) {
	entries := e.seekTerm(prefix, 1)
	return entries.ReadNext(prefix)
}

// findKey returns the first key from start on of the term with prefix, or nil.
func (e *entrySet) findKey(start, prefix []byte) (found []byte) {
	if !e.isShared {
		entries := e.inline.Seek(start)
		found, _ = entries.ReadNext(prefix)
		return found
	}
	e.shared.Scan(keyspace.Bounds{Lower: start, Upper: keyspace.ComputePrefixEnd(prefix)}, func(key, _ []byte) bool {
		found = slices.Clone(key)
		return false
	})
	return found
}
