package history

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync"
)

// Page makes a Read that of a range. The first of its Answers has the label of the page, as the absence of the key
// that GetLabelKey returns. The others are its rows.
type Page struct {
	Prefix string
	// PreviousKey is the last key of the page whose cursor the request had, or empty.
	PreviousKey        string
	Limit              int
	IsReverse, HasMore bool
	// keys are those of the rows, in a decoded record.
	keys []string
}

// GetLabelKey returns a key of the page's table that no write has.
func (p *Page) GetLabelKey() string { return p.Prefix + "\x00" }

func (p *Page) precedes(a, b string) bool { return a != b && (a < b) != p.IsReverse }

const (
	flagReverse = 1 << iota
	flagHasMore
)

func appendPage(buffer []byte, read *Read) []byte {
	var flags byte
	if read.Page.IsReverse {
		flags |= flagReverse
	}
	if read.Page.HasMore {
		flags |= flagHasMore
	}
	buffer = appendBytes(appendBytes(append(buffer, flags), read.Page.Prefix), read.Page.PreviousKey)
	buffer = binary.AppendUvarint(buffer, uint64(read.Page.Limit))
	for _, row := range read.Answers[1:] {
		buffer = appendBytes(buffer, row.Key)
	}
	return buffer
}

func (d *decoder) readPage(answerCount int) *Page {
	flags := d.readByte()
	page := &Page{IsReverse: flags&flagReverse != 0, HasMore: flags&flagHasMore != 0}
	page.Prefix, page.PreviousKey, page.Limit = string(d.readBytes()), string(d.readBytes()), int(d.readUvarint())
	if answerCount == 0 {
		d.fail()
	}
	for range answerCount - 1 {
		page.keys = append(page.keys, string(d.readBytes()))
	}
	return page
}

// sortedTimelines lists the timelines of one table by key, once a page needs that.
type sortedTimelines struct {
	once  sync.Once
	lines []*timeline
}

// listRange returns the timelines of the range of page, in ascending order.
func (s *stateIndex) listRange(tableIndex uint8, page *Page) []*timeline {
	sorted := &s.sortedTables[tableIndex]
	sorted.once.Do(func() {
		for _, line := range s.tables[tableIndex] {
			sorted.lines = append(sorted.lines, line)
		}
		slices.SortFunc(sorted.lines, func(a, b *timeline) int { return strings.Compare(a.key, b.key) })
	})
	lines := sorted.lines
	lines = lines[sort.Search(len(lines), func(i int) bool { return lines[i].key >= page.Prefix }):]
	lines = lines[:sort.Search(len(lines), func(i int) bool { return !strings.HasPrefix(lines[i].key, page.Prefix) })]
	switch {
	case page.PreviousKey == "":
		return lines
	case page.IsReverse:
		return lines[:sort.Search(len(lines), func(i int) bool { return lines[i].key >= page.PreviousKey })]
	default:
		return lines[sort.Search(len(lines), func(i int) bool { return lines[i].key > page.PreviousKey }):]
	}
}

// checkPage requires that the rows are in order and that none is omitted. checkRead has verified each of them.
func (l *laneChecker) checkPage(read *sessionRecord) {
	page, label := read.page, &read.answers[0]
	if !label.isAnswered() {
		return
	}
	l.totals.PageCount++
	if len(page.keys) > page.Limit || page.HasMore && len(page.keys) == 0 {
		l.reportAnswer(RuleState, read, label, "the page of prefix=%s has row_count=%d, limit=%d and has_more=%t",
			page.Prefix, len(page.keys), page.Limit, page.HasMore)
		return
	}
	previous := page.PreviousKey
	for i, key := range page.keys {
		if !strings.HasPrefix(key, page.Prefix) || previous != "" && !page.precedes(previous, key) {
			l.reportAnswer(RuleState, read, &read.answers[1+i], "the page of prefix=%s has it after key=%q",
				page.Prefix, previous)
			return
		}
		previous = key
	}
	lines, keys := l.state.listRange(label.tableIndex, page), page.keys
	isView := len(l.header.Tables[label.tableIndex].Inputs) > 0
	for i := range lines {
		line := lines[i]
		if page.IsReverse {
			line = lines[len(lines)-1-i]
		}
		for len(keys) > 0 && page.precedes(keys[0], line.key) {
			keys = keys[1:]
		}
		if len(keys) == 0 && page.HasMore {
			return
		}
		mayBeDeleted := label.asOf >= line.deletableFrom || isView && label.asOf >= line.uncertainFrom
		if expected := line.findRevision(label.asOf); expected.isFound && !mayBeDeleted &&
			l.state.isDetermined(expected, label.asOf) && (len(keys) == 0 || keys[0] != line.key) {
			l.reportAnswer(RuleState, read, label, "the page of prefix=%s omits key=%s: %s",
				page.Prefix, line.key, describeExpected(expected))
			return
		}
	}
}

// SalesView is the entry of `views` that Check evaluates under the name sales. Its groups are of other shards than
// their inputs, and nearly each write of an order moves a row to another group.
const SalesView = `sales:
    members: {row: {sku: text, quantity: number, id: text}}
    from: order:{<store>}:<shopper>:<order>
    key: sales:<row.sku>
    order_by: [{by: row.quantity, order: descending}]
    select: {quantity: row.quantity, id: row.id}
`

// FormatSalesKey returns the key under which a history has a row of SalesView. Such keys sort as the rows must.
func FormatSalesKey(groupKey, orderKey string, value []byte) string {
	var row inputRow
	_ = json.Unmarshal(value, &row) // A malformed value gives a key that no write has.
	return fmt.Sprintf("%s|%04d|%s", groupKey, 9999-row.Quantity, orderKey)
}

// salesView holds the key of each order's row, and the value of each row.
type salesView struct {
	rowKeys map[string]string
	values  map[string][]byte
}

func (v salesView) applyMutation(_ uint64, m *mutation) (rowKeys []string) {
	_, row, isValid := parseInput(m, "order", 4)
	if previous := v.rowKeys[m.key]; previous != "" {
		delete(v.values, previous)
		delete(v.rowKeys, m.key)
		rowKeys = append(rowKeys, previous)
	}
	if isValid && row.SKU != "" {
		key := FormatSalesKey("sales:"+row.SKU, m.key, m.value)
		v.rowKeys[m.key], v.values[key] = key, fmt.Appendf(nil, `{"quantity":%d,"id":%q}`, row.Quantity, row.ID)
		rowKeys = append(rowKeys, key)
	}
	return rowKeys
}

func (v salesView) renderRow(key string) ([]byte, bool) { return v.values[key], true }
