package viewlang

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"unicode"
	"unicode/utf8"

	"golang.org/x/text/collate"
	"golang.org/x/text/language"
	"golang.org/x/text/unicode/rangetable"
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
	// ordersNewSymbols applies prefixNewSymbols. Compile sets it under Definition.HasCanonicalText.
	ordersNewSymbols bool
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
		if c.ordersNewSymbols {
			collatedText = prefixNewSymbols(collatedText)
		}
		key := pooled.KeyFromString(&pooled.buffer, collatedText)
		pooled.adjustedKey = c.rules.appendAdjustedKey(pooled.adjustedKey[:0], key, text)
		buffer = appendTerminated(buffer, aliasString(pooled.adjustedKey))
		pooled.buffer.Reset()
		c.collators.Put(pooled)
	}
	return appendTerminated(buffer, text)
}

// collatedCharacters are those that have weights in the package collate, which orders any other after all letters.
var collatedCharacters = rangetable.Assigned("6.2.0")

// prefixNewSymbols puts the nearest lower one of collatedCharacters before each later emoji and currency sign. ICU
// orders most of those by their code points.
func prefixNewSymbols(text string) string {
	var prefixed []byte
	start := 0
	for index, character := range text {
		isSymbol := character >= 0x20a0 && character <= 0x20cf || character >= 0x1f300 && character <= 0x1faff
		if !isSymbol || unicode.Is(collatedCharacters, character) {
			continue
		}
		prefix := character
		if character >= 0x1f900 {
			// In ICU, the supplemental pictographs follow the block of the first ones.
			prefix = 0x1f5ff
		}
		for !unicode.Is(collatedCharacters, prefix) {
			prefix--
		}
		prefixed, start = utf8.AppendRune(append(prefixed, text[start:index]...), prefix), index
	}
	if prefixed == nil {
		return text
	}
	return string(prefixed) + text[start:]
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
