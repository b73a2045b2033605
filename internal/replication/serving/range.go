package serving

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// OrderedDataset is a Dataset that can read rows in key order. A Reader answers range reads from it.
type OrderedDataset interface {
	// ScanOrdered passes the existing rows of otherKeys to visit, and then those within bounds in their order, until
	// visit returns false. It returns the index of all of them, which is no lower than the Tracker's position. The keys
	// within bounds are of one partition. key and value are valid during the call.
	ScanOrdered(
		bounds keyspace.Bounds, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
	) (freshness.CommitIndex, error)
}

// readPages is Dataset.ReadRows for a range read. Each page has its own index, so it stamps the items itself.
func (g *keyGroup) readPages(batch *lookup.Batch, progress *freshness.Progress) {
	ordered, isOrdered := g.dataset.(OrderedDataset)
	for _, i := range g.itemIndexes {
		item := &batch.Items[i]
		if !isOrdered || progress.Position == 0 || keyspace.GetPartitionPrefix(item.Key) == nil {
			item.Refuse(fmt.Sprintf("the node cannot read the range of prefix=%.80q", item.Key))
			continue
		}
		page, asOf, err := g.scanPage(ordered, item, &batch.Range)
		switch _, hasFailed := errors.AsType[lookup.RowFailureError](err); {
		case hasFailed:
			item.RefuseWithCode(lookup.CodeRowFailed, err.Error())
		case err != nil:
			item.Refuse(err.Error())
		case asOf < item.Floor:
			refuseFloor(item, asOf)
		case batch.Arena.ReserveValue(&item.Answer, len(page)):
			item.State, item.Found, item.Value, item.Moment = lookup.StateAnswered, true, page, progress.Newest.Moment
			item.Version = max(item.Version, findLastDelete(g.dataset, item.Key, asOf))
			stampItem(g.dataset, item, asOf)
			g.applyStatuses(item)
		}
	}
}

// scanPage resolves each row as applyStatuses does a key. It sets item.Version to the last change that it has passed.
func (g *keyGroup) scanPage(
	dataset OrderedDataset, item *lookup.Item, selected *lookup.Range,
) (lookup.Page, freshness.CommitIndex, error) {
	var page lookup.PageBuilder
	page.Reset(selected)
	// own resolves the rows of a SQL table. valid is the interval of that, or of the only input of a view.
	var own *tablestatus.Status
	statusKeys, valid := g.keys[len(g.itemIndexes):], &tablestatus.Interval{}
	for i := range g.statuses {
		status := &g.statuses[i]
		*status = tableStatus{table: status.table}
		if g.config != nil && slices.Equal(g.listBaseTables(item.Key), []string{status.table}) {
			if valid = &status.LastValid; status.table == string(keyspace.GetTable(item.Key)) {
				own = &status.Status
			}
		}
	}
	addRow := func(key, value []byte, version freshness.CommitIndex) bool {
		if !bytes.HasPrefix(key, item.Key) {
			position := slices.IndexFunc(statusKeys, func(other []byte) bool { return bytes.Equal(other, key) })
			return g.recordStatus(len(g.itemIndexes)+position, value, version)
		}
		row := own.ResolveForCache(tablestatus.Row{Value: value, IsFound: true, Version: version})
		if item.Version = max(item.Version, row.Version); valid.IsIntact {
			row.Version = min(row.Version, valid.Through)
		}
		return !row.IsFound || page.AddRow(key[len(item.Key):], row.Value, row.Version)
	}
	asOf, err := dataset.ScanOrdered(selected.ComputeBounds(item.Key), statusKeys, addRow)
	return page.GetPage(), asOf, err
}
