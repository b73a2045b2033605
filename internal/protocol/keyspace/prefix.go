package keyspace

import "encoding/binary"

const wordBytes = 8

// TablePrefix tests keys for one table. For a short name that takes a single comparison.
type TablePrefix struct {
	text string
	// word holds the first bytes of text, and mask selects them.
	word, mask uint64
}

// NewTablePrefix returns the TablePrefix of text, which is a table's name and a colon.
func NewTablePrefix(text string) TablePrefix {
	var head [wordBytes]byte
	headLength := copy(head[:], text)
	return TablePrefix{text: text, word: binary.LittleEndian.Uint64(head[:]), mask: 1<<(8*headLength) - 1}
}

// HasKey reports whether key belongs to the table and is within MaxKeyBytes.
func (p *TablePrefix) HasKey(key []byte) bool {
	if len(key) >= wordBytes && len(p.text) <= wordBytes {
		return binary.LittleEndian.Uint64(key)&p.mask == p.word && len(key) <= MaxKeyBytes
	}
	return len(key) >= len(p.text) && len(key) <= MaxKeyBytes && string(key[:len(p.text)]) == p.text
}
