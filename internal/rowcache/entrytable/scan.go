package entrytable

import (
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

// MaxPopularity is that of a key in the main queue whose frequency has saturated.
const MaxPopularity = frequencyMask/frequencyUnit + 1

// VisitKeys passes the keys of one of partCount parts of the index to visit. A key that stays resident is in about the
// same part across writes, so the caller can release its lock between parts. popularity is the key's frequency, plus
// one in the main queue. key aliases the table.
func (t *Table) VisitKeys(partIndex, partCount int, visit func(key []byte, popularity int)) {
	if t.isClosed {
		return
	}
	slots := t.index.Load().slots
	var offsets, frequencies [PrefetchCount]int
	for position, end := len(slots)*partIndex/partCount, len(slots)*(partIndex+1)/partCount; position < end; {
		count := 0
		for ; count < PrefetchCount && position < end; position++ {
			if slot := slots[position].Load(); slot != 0 {
				offsets[count], frequencies[count] = getOffset(slot), int(slot&frequencyMask/frequencyUnit)
				count++
			}
		}
		prefetch.LoadLines(unsafe.Pointer(&t.records[0]), offsets[:count], headerBytes)
		for i, offset := range offsets[:count] {
			if t.getHeader(offset).layout&flagMainQueue != 0 {
				frequencies[i]++
			}
			visit(t.getKey(offset), frequencies[i])
		}
	}
}

// ExpectKey makes a full table put the key into its main queue if it arrives soon, as if it had just been evicted.
func (t *Table) ExpectKey(hash uint64) {
	ghost, fingerprint := t.index.Load().getGhost(hash)
	*ghost = fingerprint
}
