package viewlang

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"sync"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// collationStepFactor is the cost of a sort key, relative to that of a visit of its text.
const collationStepFactor = 64

// collation is an order of text. Texts that a language calls equal are in the order of their bytes, as in PostgreSQL.
type collation struct {
	// collators is nil for the order of bytes.
	collators *sync.Pool
}

type collator struct {
	*collate.Collator
	buffer collate.Buffer
}

func parseCollation(name string) (*collation, error) {
	if strings.EqualFold(name, "bytes") {
		return &collation{}, nil
	}
	tag, err := language.Parse(name)
	if err != nil {
		return nil, fmt.Errorf("expected `bytes` or a language tag such as en, sv or de-u-co-phonebk, found %.80q", name)
	}
	return &collation{collators: &sync.Pool{New: func() any { return &collator{Collator: collate.New(tag)} }}}, nil
}

func (c *collation) isLinguistic() bool { return c != nil && c.collators != nil }

// appendSortKey appends a prefix-free encoding of text whose byte order is that of c, or of bytes if c is nil.
func (c *collation) appendSortKey(buffer []byte, text string) []byte {
	if c.isLinguistic() {
		pooled := c.collators.Get().(*collator)
		buffer = appendTerminated(buffer, aliasString(pooled.KeyFromString(&pooled.buffer, text)))
		pooled.buffer.Reset()
		c.collators.Put(pooled)
	}
	return appendTerminated(buffer, text)
}

func appendTerminated(buffer []byte, text string) []byte {
	for hasZero := true; hasZero; {
		var piece string
		piece, text, hasZero = strings.Cut(text, "\x00")
		buffer = append(append(buffer, piece...), 0, 0xFF)
	}
	buffer[len(buffer)-1] = 0
	return buffer
}

func (c *collation) compareText(a, b string) int {
	if !c.isLinguistic() {
		return cmp.Compare(a, b)
	}
	return bytes.Compare(c.appendSortKey(nil, a), c.appendSortKey(nil, b))
}
