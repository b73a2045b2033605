package dataflow

import "github.com/betterfield/freshpath/internal/role/view/sortedmap"

// maxInlineBytes bounds the entries that a group keeps in its own row, which each of its changes copies.
const maxInlineBytes = 2 << 10

// entrySet orders the terms of each top-k, projection, min and max. A key is the group's id, the term's number, its
// rank and its delta.keySuffix. A value is JSON text. Its methods apply to the group that is being updated.
type entrySet struct {
	// shared holds the entries of each group that has ever exceeded maxInlineBytes.
	shared sortedmap.Map
	// inline is a copy of the group's entries, unless isShared.
	inline   sortedmap.Leaf
	isShared bool
}

func (e *entrySet) selectGroup(current *group) {
	e.inline, e.isShared = append(e.inline[:0], current.inlineEntries...), current.hasSharedEntries
}

func (e *entrySet) putEntry(key, value []byte) {
	if !e.isShared && len(e.inline)+len(key)+len(value) > maxInlineBytes {
		entries := e.inline.Seek(nil)
		for key, value := entries.ReadNext(nil); key != nil; key, value = entries.ReadNext(nil) {
			e.shared.Put(key, value)
		}
		e.inline, e.isShared = e.inline[:0], true
	}
	if e.isShared {
		e.shared.Put(key, value)
	} else {
		e.inline = e.inline.Put(key, value)
	}
}

func (e *entrySet) deleteEntry(key []byte) {
	if e.isShared {
		e.shared.Delete(key)
	} else {
		e.inline = e.inline.Delete(key)
	}
}

func (e *entrySet) seekEntry(start []byte) sortedmap.Iterator {
	if e.isShared {
		return e.shared.Seek(start)
	}
	return e.inline.Seek(start)
}

// findEntry returns the first entry from start on, or a nil key unless that has prefix.
func (e *entrySet) findEntry(start, prefix []byte) (key, value []byte) {
	entries := e.seekEntry(start)
	return entries.ReadNext(prefix)
}
