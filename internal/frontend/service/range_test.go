package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/paging"
)

func TestPendingPageIsCheckedAgainstChangedDefinition(t *testing.T) {
	parseView := func(fields string) *config.Config {
		cfg, err := config.Parse("view.yaml", []byte(`
paths: {orders: {tables: [order, sorted], budget: 2s}}
views: {sorted: {from: "order:<id>", key: "sorted:all"`+fields+"}}"))
		require.NoError(t, err)
		return cfg
	}
	const descending = ", order_by: [{by: id, order: descending}]"
	for _, test := range []struct {
		nextFields, expectedReason string
		hasCursor                  bool
	}{
		{nextFields: descending},
		{nextFields: descending, hasCursor: true, expectedReason: "invalid cursor"},
		{expectedReason: "has no order_by"},
	} {
		s, _ := newTestService(t)
		s.Env.Config.Store(parseView(", order_by: [{by: id}]"))
		read, query := &Read{}, paging.Query{Prefix: []byte("sorted:all"), Limit: 1}
		s.BeginRead(read)
		request, err := s.ResolvePage(read.Catalog, nil, &query, &Floors{}, nil)
		require.NoError(t, err)
		if test.hasCursor {
			table := s.describePages(request.table)
			query.Cursor = table.AppendCursor(nil, request.StoredPrefix, false, []byte("last"), 1)
			request, err = s.ResolvePage(read.Catalog, nil, &query, &Floors{}, nil)
			require.NoError(t, err)
		}
		read.AddPage(&request)
		next := parseView(test.nextFields)
		s.Env.Config.Store(next)
		s.ReadResident(read)
		s.CompleteRead(t.Context(), read)
		if item := &read.Batch.Items[0]; test.expectedReason == "" {
			require.Equal(t, lookup.StateAnswered, item.State)
			require.Equal(t, next.FindTable([]byte("sorted")).View.Fingerprint, s.DescribePage(read, 0).Definition)
		} else {
			require.Equal(t, lookup.StateInvalid, item.State)
			require.Contains(t, item.Reason, test.expectedReason)
		}
	}
}
