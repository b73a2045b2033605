package backup

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/replication/serving"
)

// ParseRow is settings.Store.ParseRow.
type ParseRow func(row []byte) (*config.Config, error)

// systemRows reads the rows that say what a snapshot of dataset holds. They are valid for a snapshot that
// is opened between their first read and checkUnchanged. The node's own settings arrive on another path,
// so they can be older or newer than its rows.
type systemRows struct {
	dataset  serving.Dataset
	versions map[string]freshness.CommitIndex
}

func (r *systemRows) readRow(key string) (value []byte, version freshness.CommitIndex, err error) {
	_, err = r.dataset.ReadRows([][]byte{[]byte(key)}, func(_ int, rowValue []byte, rowVersion freshness.CommitIndex) {
		value, version = slices.Clone(rowValue), rowVersion
	})
	r.versions[key] = version
	return value, version, err
}

func (r *systemRows) readConfig(parseRow ParseRow) (*config.Config, error) {
	row, version, err := r.readRow(settings.Key)
	if err != nil {
		return nil, err
	} else if version == 0 {
		return nil, errors.New("the node has no data yet")
	}
	return parseRow(row)
}

// checkTables fails for a PostgreSQL table whose reads are refused, because its rows are then frozen or incomplete.
func (r *systemRows) checkTables(tables []string) error {
	for _, table := range tables {
		status, version, err := r.readRow(string(keyspace.AppendTableStatusKey(nil, table)))
		if err != nil {
			return err
		} else if reason := serving.DescribeTableRefusal(table, version != 0, status); reason != "" {
			return errors.New(reason)
		}
	}
	return nil
}

func (r *systemRows) checkUnchanged() error {
	for key, expectedVersion := range maps.Clone(r.versions) {
		if _, version, err := r.readRow(key); err != nil {
			return err
		} else if version != expectedVersion {
			return fmt.Errorf("row=%s changed while the snapshot was opened", key)
		}
	}
	return nil
}

// omitSystemRows returns the rows of tables.
func omitSystemRows(rows change.Batch) change.Batch {
	selected := make(change.Batch, 0, len(rows))
	for row := range rows.All() {
		if !config.IsSystemKey(row.Key) {
			selected = selected.Append(row)
		}
	}
	return selected
}
