package postgres

import (
	"bytes"
	"strings"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

// failedRows indexes the keys whose value is a row failure. One goroutine changes it.
type failedRows struct {
	mutex  sync.Mutex
	tables map[string]*failedTable
}

type failedTable struct {
	// incompleteKeys are those of keys whose value is catalog.IncompleteValue.
	keys, incompleteKeys map[string]bool
	lastCause            string
}

func (f *failedRows) clear() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.tables = map[string]*failedTable{}
}

// recordValue notes the new value of a key, and reports whether that has made the key fail or ended its failure.
func (f *failedRows) recordValue(keyBytes, value []byte) (hasChanged bool) {
	cause, isFailure := lookup.DecodeRowFailure(value)
	if !isFailure && len(f.tables) == 0 {
		return false
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	key := string(keyBytes)
	name, _, _ := strings.Cut(key, ":")
	table := f.tables[name]
	if table == nil && !isFailure {
		return false
	} else if table == nil {
		table = &failedTable{keys: map[string]bool{}, incompleteKeys: map[string]bool{}, lastCause: cause}
		f.tables[name] = table
	}
	hasChanged = table.keys[key] != isFailure
	delete(table.keys, key)
	delete(table.incompleteKeys, key)
	switch {
	case bytes.Equal(value, catalog.IncompleteValue):
		table.keys[key], table.incompleteKeys[key] = true, true
	case isFailure:
		table.keys[key], table.lastCause = true, cause
	case len(table.keys) == 0:
		delete(f.tables, name)
	}
	return hasChanged
}

func (f *failedRows) summarizeTable(name string) (rowCount int, lastCause string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if table := f.tables[name]; table != nil {
		return len(table.keys), table.lastCause
	}
	return 0, ""
}

func (f *failedRows) listIncompleteKeys(name string, maxCount int) (keys []string) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if table := f.tables[name]; table != nil {
		for key := range table.incompleteKeys {
			if keys = append(keys, key); len(keys) == maxCount {
				break
			}
		}
	}
	return keys
}

func isRowFailure(value []byte) bool {
	_, isFailure := lookup.DecodeRowFailure(value)
	return isFailure
}
