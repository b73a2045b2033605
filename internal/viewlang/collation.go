package viewlang

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
)

// collationStepFactor is the cost of a sort key, relative to that of a visit of its text.
const collationStepFactor = 64

// digitSequence captures a number without its leading zeros.
var digitSequence = regexp.MustCompile(`0*(\p{Nd}+)`)

// collation is an order of text. Texts that a language calls equal are in the order of their bytes, as in PostgreSQL.
type collation struct {
	// collators is nil for the order of bytes.
	collators *sync.Pool
	rules     collationRules
	name      string
}

type collator struct {
	*collate.Collator
	buffer      collate.Buffer
	adjustedKey []byte
}

func parseCollation(name string) (*collation, error) {
	if strings.EqualFold(name, "bytes") {
		return &collation{}, nil
	}
	tag, err := language.Parse(name)
	if err != nil {
		return nil, fmt.Errorf("expected `bytes` or a language tag such as en, sv or de-u-co-phonebk, found %.80q", name)
	}
	rules, err := findCollationRules(tag)
	if err != nil {
		return nil, err
	}
	newCollator := func() any { return &collator{Collator: collate.New(rules.tag)} }
	return &collation{collators: &sync.Pool{New: newCollator}, rules: rules, name: name}, nil
}

func (c *collation) isLinguistic() bool { return c != nil && c.collators != nil }

// appendSortKey appends a prefix-free encoding of text whose byte order is that of c, or of bytes if c is nil.
func (c *collation) appendSortKey(buffer []byte, text string) []byte {
	if c.isLinguistic() {
		pooled := c.collators.Get().(*collator)
		collatedText := text
		if c.rules.isNumeric {
			// collate omits the digit count of zero, and so orders a0c after a1b. A leading 1 preserves the numeric order.
			collatedText = digitSequence.ReplaceAllString(text, "1$1")
		}
		key := pooled.KeyFromString(&pooled.buffer, collatedText)
		pooled.adjustedKey = c.rules.appendAdjustedKey(pooled.adjustedKey[:0], key, text)
		buffer = appendTerminated(buffer, aliasString(pooled.adjustedKey))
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
