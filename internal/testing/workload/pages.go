package workload

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/testing/history"
)

const (
	salesTable = "sales"
	// A shopper reads up to maxPageCount pages of one range, each of up to maxPageRows rows.
	maxPageCount, maxPageRows = 3, 24
)

// PageReader is a Session that can read ranges.
type PageReader interface {
	// ReadPage takes the prefix, limit and direction of query. MeasuredAt is zero if it is unknown.
	ReadPage(ctx context.Context, query *history.Page, cursor string) (freshpath.Page, error)
}

// ReadPage implements PageReader.
func (s *clientSession) ReadPage(ctx context.Context, query *history.Page, cursor string) (freshpath.Page, error) {
	options := []freshpath.RangeOption{freshpath.WithLimit(query.Limit), freshpath.WithCursor(cursor)}
	if query.IsReverse {
		options = append(options, freshpath.WithReverse())
	}
	return s.session.GetRange(ctx, query.Prefix, options...)
}

// getSalesView returns the definition of history.SalesView.
var getSalesView = sync.OnceValue(func() *config.View {
	text := "paths: {orders: {tables: [order, sales], budget: 1s}}\nviews:\n  " + history.SalesView
	parsed, err := config.Parse("sales.yaml", []byte(text))
	if err != nil {
		panic(err)
	}
	return parsed.FindTable([]byte(salesTable)).View
})

// planPages selects a store's rows, a shopper's orders, or a group of history.SalesView if the cluster has it.
func (w *worker) planPages() int {
	first := row{table: table(w.random.IntN(int(baseTableCount))), store: w.drawStore(), item: w.items.drawRank(w.random)}
	w.fillRows(first.table, first.store, 1)
	key, pathIndex := first.formatKey(), w.pathIndexes[first.table]
	w.page = history.Page{Limit: 1 + w.random.IntN(maxPageRows), IsReverse: w.random.IntN(2) == 0}
	if sales := w.options.Config.FindTable([]byte(salesTable)); sales != nil && sales.IsOrdered() && w.random.IntN(2) == 0 {
		w.page.Prefix = fmt.Sprint(salesTable, ":sku", first.item)
		return sales.Path.Index
	}
	tagEnd := strings.IndexByte(key, '}') + 1
	w.page.Prefix = key[:tagEnd+w.random.IntN(len(key)-tagEnd+1)]
	return pathIndex
}

// readPages follows the cursors of w.page.
func (w *worker) readPages(ctx context.Context, u user) {
	reader, canRead := u.session.(PageReader)
	if !canRead {
		w.recordResult(w.seriesIndex, &result{status: history.StatusRefused, err: errors.New("the store has no ranges")})
		return
	}
	query, recorded := w.page, w.page
	isGroup := strings.HasPrefix(query.Prefix, salesTable+":")
	if isGroup {
		recorded.Prefix += "|"
	}
	for pageCount, cursor := 0, ""; pageCount == 0 || pageCount < maxPageCount && cursor != ""; pageCount++ {
		read := history.Read{Start: u.record.Begin(), Page: &recorded}
		page, err := reader.ReadPage(ctx, &query, cursor)
		read.End, read.MeasuredAt = w.recorder.Now(), w.recorder.ConvertTime(page.MeasuredAt)
		label := history.Answer{Key: recorded.GetLabelKey(), Status: history.StatusFresh, AsOf: page.AsOf, Age: page.Age}
		if err != nil {
			label.Status = history.StatusRefused
		} else if page.Degraded {
			label.Status = history.StatusDegraded
		}
		read.Answers, recorded.HasMore, cursor = append(read.Answers, label), page.NextCursor != "", page.NextCursor
		for _, next := range page.Rows {
			answer := label
			answer.Key, answer.Found, answer.Value, answer.Version = next.Key, true, next.Value, next.Version
			if isGroup {
				groupKey, _, _ := strings.Cut(next.Key, "|")
				answer.Key = history.FormatSalesKey(groupKey, next.Key[strings.LastIndexByte(next.Key, '|')+1:], next.Value)
			}
			read.Answers = append(read.Answers, answer)
		}
		u.record.RecordRead(&read)
		w.recordResult(w.seriesIndex, &result{
			status: label.Status, keyCount: len(page.Rows), latency: read.End - w.scheduledAt, endedAt: read.End,
			maxAge: page.Age, err: err,
		})
		recorded.PreviousKey, w.scheduledAt = read.Answers[len(read.Answers)-1].Key, read.End
	}
}
