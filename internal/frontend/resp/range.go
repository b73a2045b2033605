package resp

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/paging"
)

const (
	shedPage = "*6\r\n$7\r\nrefused\r\n$10\r\noverloaded\r\n$-1\r\n:0\r\n:0\r\n:0\r\n"
	// packedRowBytes holds the lengths of a key and its value in four bytes each, and its version in eight.
	packedRowBytes = 16
	// stackPrefixBytes holds a usual prefix or cursor.
	stackPrefixBytes = 128
)

func executeFRange(c *connection, arguments [][]byte) error {
	if !c.server.service.AdmitRead(&c.turn, arguments[1:2]) {
		c.openJob().shedKeyCount++
		c.addLiteral(shedPage)
		return nil
	}
	query := paging.Query{Prefix: arguments[1], Limit: lookup.DefaultPageRows}
	for {
		options, catalog := readOptions{query: &query}, c.openJob().Catalog
		options.floors.Paths = c.optionFloors[:0]
		if err := options.parseArguments(catalog, arguments[2:]); err != nil {
			return err
		}
		c.optionFloors = options.floors.Paths
		request, err := c.server.service.ResolvePage(catalog, c.principal, &query, &options.floors,
			make([]byte, 0, stackPrefixBytes))
		if err != nil {
			return err
		}
		options.isRange = true
		if batch := &c.openJob().Batch; len(batch.Items) > 0 && batch.Range != request.Range {
			c.dispatchJob()
		}
		// The next job can have a later configuration.
		if j := c.openReadJob(1, options.batchOptions); j.Catalog == catalog {
			added := options.newCommand(kindFRange, c.isRESP3)
			added.start, added.end = int32(len(j.Batch.Items)), int32(len(j.Batch.Items)+1)
			j.AddPage(&request)
			j.commands = append(j.commands, added)
			return nil
		}
	}
}

// parseRangeOption returns the arguments after the first option, which is one that only FRANGE has.
func parseRangeOption(query *paging.Query, arguments [][]byte) (rest [][]byte, err error) {
	switch name := arguments[0]; {
	case isKeyword(name, "LIMIT") && len(arguments) >= 2:
		limit, ok := parseUint(arguments[1])
		if !ok {
			return nil, fmt.Errorf("LIMIT=%.40q: expected 1 to %d rows", arguments[1], lookup.MaxPageRows)
		}
		query.Limit = int(limit)
		return arguments[2:], nil
	case isKeyword(name, "CURSOR") && len(arguments) >= 2:
		query.Cursor = arguments[1]
		return arguments[2:], nil
	case isKeyword(name, "REVERSE"):
		query.IsReverse = true
		return arguments[1:], nil
	}
	return nil, fmt.Errorf("syntax error at %.40q: expected LIMIT n, CURSOR cursor, REVERSE, or an option of FGET "+
		"other than SNAPSHOT", arguments[0])
}

// appendPage is appendResults for FRANGE.
func (w *replyWriter) appendPage(j *job, c *command, now clock.Time) (freshCount int) {
	output, item := w.output, &j.Batch.Items[c.start]
	path := &output.paths[j.Routes[c.start].Path]
	if item.State == lookup.StateAnswered && !path.MatchesAnswer(&item.Answer) {
		output.UpdateLabel(&path.Label, &j.Read, &item.Answer, now)
		path.stamp = path.stamp[:0]
	}
	if item.State != lookup.StateAnswered || path.Status == freshness.StatusRefused {
		output.data = appendRefusedPage(output.data, c, []byte(describeRefusal(&item.Answer, path.Age)))
		return 0
	}
	table, selected := w.server.service.DescribePage(&j.Read, int(c.start)), &j.Batch.Range
	page, keyPrefix := lookup.Page(item.Value), table.AppendKeyPrefix(make([]byte, 0, stackPrefixBytes), item.Key)
	data, cursor := output.data, make([]byte, 0, stackPrefixBytes)
	if c.isPacked {
		rowCount, rowBytes, lastSuffix := page.MeasureRows()
		if page.HasMore() {
			cursor = table.AppendCursor(cursor, item.Key, selected.IsReverse, lastSuffix, item.AsOf)
		}
		data = appendPackedPage(data, keyPrefix, page, rowCount, rowBytes, cursor)
		label := appendPackedLabel(make([]byte, 0, packedLabelBytes+clockReadingBytes), &item.Answer, path)
		data = appendBulk(data, w.appendClockReading(label, c))
	} else {
		var lastSuffix []byte
		data = appendResultStart(data, c, path.Status)
		if data, lastSuffix = appendRows(data, keyPrefix, page, selected.Limit, c.hasTextIndexes); page.HasMore() {
			data = appendBulk(data, table.AppendCursor(cursor, item.Key, selected.IsReverse, lastSuffix, item.AsOf))
		} else {
			data = appendNull(data, c.isRESP3)
		}
		if !path.hasStamp(c, item.AsOf) {
			path.encodeStamp(c, item.AsOf)
		}
		data = append(data, path.stamp...)
	}
	if output.data = data; path.Status != freshness.StatusFresh {
		return 0
	}
	path.keyCounts[freshness.StatusFresh]++
	return 1
}

func appendRefusedPage(data []byte, c *command, reason []byte) []byte {
	if c.isPacked {
		return appendBulk(appendBulk(data, reason), appendRefusedLabel(nil))
	}
	data = appendBulk(append(data, "*6\r\n$7\r\nrefused\r\n"...), reason)
	return append(appendNull(data, c.isRESP3), ":0\r\n:0\r\n:0\r\n"...)
}

// appendRows writes the header for limit rows, which most pages have, and corrects it afterwards.
func appendRows(data, keyPrefix []byte, page lookup.Page, limit int, hasTextIndexes bool) (_, lastSuffix []byte) {
	headerStart, rowCount := len(data), 0
	data = appendNumber(data, '*', uint64(limit))
	headerEnd := len(data)
	for row, rest, isFound := page.GetRows().CutRow(); isFound; row, rest, isFound = rest.CutRow() {
		data = appendNumber(append(data, "*3\r\n"...), '$', uint64(len(keyPrefix)+len(row.Suffix)))
		data = appendBulk(append(append(append(data, keyPrefix...), row.Suffix...), "\r\n"...), row.Value)
		data = appendNumber(data, selectIndexMarker(uint64(row.Version), hasTextIndexes), uint64(row.Version))
		lastSuffix, rowCount = row.Suffix, rowCount+1
	}
	if rowCount != limit {
		data = slices.Replace(data, headerStart, headerEnd,
			appendNumber(make([]byte, 0, maxNumberBytes), '*', uint64(rowCount))...)
	}
	return data, lastSuffix
}

// appendPackedPage appends the value of the option PACKED: the number of rows in four bytes, packedRowBytes for each
// row, each key and value, and the cursor. The integers are little-endian.
func appendPackedPage(data, keyPrefix []byte, page lookup.Page, rowCount, rowBytes int, cursor []byte) []byte {
	byteCount := 4 + rowCount*(packedRowBytes+len(keyPrefix)) + rowBytes + len(cursor)
	data = slices.Grow(appendNumber(data, '$', uint64(byteCount)), byteCount)
	data = binary.LittleEndian.AppendUint32(data, uint32(rowCount))
	headers := data[len(data):]
	data = data[:len(data)+rowCount*packedRowBytes]
	for row := range page.IterateRows {
		headers = binary.LittleEndian.AppendUint32(headers, uint32(len(keyPrefix)+len(row.Suffix)))
		headers = binary.LittleEndian.AppendUint32(headers, uint32(len(row.Value)))
		headers = binary.LittleEndian.AppendUint64(headers, uint64(row.Version))
		data = append(append(append(data, keyPrefix...), row.Suffix...), row.Value...)
	}
	return append(append(data, cursor...), "\r\n"...)
}
