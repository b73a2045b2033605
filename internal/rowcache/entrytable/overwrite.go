package entrytable

// Overwrite replaces the key's entry within its record, and removes it if entry is too large for that.
// Unlike Put, it never takes memory and so never evicts.
func (t *Table) Overwrite(hash uint64, key []byte, entry *Entry) (wasResident, isStored bool) {
	if t.isClosed {
		return false, false
	}
	tag := t.computeTag(hash)
	var previous Entry
	position, slot := t.findEntry(t.index.Load(), tag, key, &previous)
	if slot == 0 {
		return false, false
	}
	if computeRecordBytes(key, entry) > t.getHeader(getOffset(slot)).layout.getRecordBytes() || !t.rewriteRecord(slot, key, entry) {
		t.removeEntry(position, slot)
		return true, false
	}
	return true, true
}
