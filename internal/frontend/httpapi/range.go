package httpapi

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/paging"
)

func (a *api) serveRange(c *connection, prefix, rawQuery []byte) error {
	if !c.request.Header.IsGet() && !c.isHead {
		return c.rejectMethod("GET, HEAD")
	}
	prefix, err := unescapeKey(prefix)
	if err != nil || a.shedRead(c, [][]byte{prefix}) {
		return err
	}
	read := a.newBatchRead()
	defer read.release()
	query := paging.Query{Prefix: prefix, Limit: lookup.DefaultPageRows}
	if err := read.parseRangeParameters(string(rawQuery), &query); err != nil {
		return err
	}
	request, err := a.service.ResolvePage(read.Catalog, c.principal, &query, &read.floors, nil)
	if err != nil {
		return err
	}
	read.AddPage(&request)
	expiresAt, err := a.answerSingleKey(c, read)
	if err != nil {
		return err
	}
	if err := a.encodePage(read); err != nil {
		return err
	}
	c.writeJSON(http.StatusOK, read.body, expiresAt)
	return nil
}

func (b *batchRead) parseRangeParameters(rawQuery string, query *paging.Query) error {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return fmt.Errorf("invalid query: %w", err)
	}
	for name, values := range parameters {
		switch {
		case len(values) > 1:
			err = fmt.Errorf("parameter %.40q is given %d times", name, len(values))
		case name == "cursor":
			query.Cursor = []byte(values[0])
		case name == "reverse":
			if query.IsReverse, err = strconv.ParseBool(values[0]); err != nil {
				err = fmt.Errorf("reverse=%.40q: expected true or false", values[0])
			}
		case name == "limit":
			if query.Limit, err = strconv.Atoi(values[0]); err != nil {
				err = fmt.Errorf("limit=%.40q: expected 1 to %d rows", values[0], lookup.MaxPageRows)
			}
		default:
			err = b.parseReadParameter(name, values, "limit, cursor, reverse, after or budget_ms")
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// encodePage sets read.body from its only item, which is labeled and not refused.
func (a *api) encodePage(read *batchRead) error {
	item, label, table := &read.Batch.Items[0], &read.label, a.service.DescribePage(&read.Read, 0)
	label.asOf = item.AsOf
	label.encodeText(read.GetPathName(0))
	body := append(append(slices.Grow(read.body, len(item.Value)), label.prefix...), `,"rows":[`...)
	key, page := table.AppendKeyPrefix(nil, item.Key), lookup.Page(item.Value)
	prefixLength, separator := len(key), "{"
	for row := range page.IterateRows {
		key = append(key[:prefixLength], row.Suffix...)
		body = appendBytesField(append(appendBytesField(append(body, separator...), "key", key), ','), "value", row.Value)
		body = append(strconv.AppendUint(append(body, `,"version":`...), uint64(row.Version), 10), '}')
		// Escapes can make the text six times as long as its values.
		if separator = ",{"; !read.Batch.Arena.Memory.TryResize(len(item.Value) + len(body)) {
			return a.refuseForMemory(read)
		}
	}
	if body = append(body, `],"next_cursor":`...); page.HasMore() {
		body = table.AppendCursor(append(body, '"'), item.Key, read.Batch.Range.IsReverse, key[prefixLength:], item.AsOf)
		body = append(body, '"')
	} else {
		body = append(body, "null"...)
	}
	read.body = append(append(body, label.suffix[:len(label.suffix)-len(",")]...), '\n')
	return nil
}
