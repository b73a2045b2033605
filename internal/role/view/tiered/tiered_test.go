package tiered

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
)

func openTestDisk(t *testing.T, fileSystem vfs.FS) *Disk {
	disk, err := OpenDisk(fileSystem, "tables", 100<<10, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, disk.Close()) })
	return disk
}

func checkRange(t *testing.T, table *Sorted, expected map[string]string, bounds keyspace.Bounds, limit int) {
	var expectedEntries, actualEntries []string
	keys := slices.Sorted(maps.Keys(expected))
	if bounds.IsReverse {
		slices.Reverse(keys)
	}
	for _, key := range keys {
		if bounds.Contains([]byte(key)) && len(expectedEntries) < limit {
			expectedEntries = append(expectedEntries, key+"="+expected[key])
		}
	}
	table.Scan(bounds, func(key, value []byte) bool {
		actualEntries = append(actualEntries, string(key)+"="+string(value))
		return len(actualEntries) < limit
	})
	require.Equal(t, expectedEntries, actualEntries)
}

func TestTablesMatchMaps(t *testing.T) {
	random, expected, disk := rand.New(rand.NewPCG(1, 1)), map[string]string{}, openTestDisk(t, vfs.NewMem())
	rows, tagged, hashed := NewRows(0), NewSorted(1, nil), NewSorted(2, func(key []byte) []byte { return key[:3] })
	generateKey := func(tag int) string { return fmt.Sprintf("{%d}%d", tag, random.IntN(60)) }
	for step := range 4000 {
		key, value := generateKey(random.IntN(3)), fmt.Sprint(step)
		var row rowtable.Cursor
		rows.Seek(&row, []byte(key), rows.HashKey([]byte(key)), AllTiers)
		require.Equal(t, []string{expected[key], expected[key]}, []string{string(row.Value), string(hashed.Get([]byte(key)))})
		if delete(expected, key); random.IntN(5) < 2 {
			rows.Delete(&row)
			tagged.Delete([]byte(key))
			hashed.Delete([]byte(key))
		} else {
			expected[key] = value
			row.Put([]byte(value), 1)
			tagged.Put([]byte(key), []byte(value))
			hashed.Put([]byte(key), []byte(value))
		}
		if step > 300 && random.IntN(40) == 0 {
			rows.WriteTo(disk)
			tagged.WriteTo(disk)
			hashed.WriteTo(disk)
			require.NoError(t, disk.Commit(nil))
			rows.SetDisk(disk)
			tagged.SetDisk(disk)
			hashed.SetDisk(disk)
		}
		tag := random.IntN(3)
		bounds := keyspace.Bounds{Lower: []byte(generateKey(tag)), Upper: []byte(generateKey(tag)), IsReverse: step%2 == 0}
		checkRange(t, []*Sorted{tagged, hashed}[random.IntN(2)], expected, bounds, 1+random.IntN(30))
		if step%100 > 0 {
			continue
		}
		var rowKeys, taggedKeys []string
		for row := range rows.All() {
			require.Equal(t, expected[string(row.Key)], string(row.Value))
			rowKeys = append(rowKeys, string(row.Key))
		}
		tagged.ScanAll(func(key []byte) bool {
			taggedKeys = append(taggedKeys, string(key))
			return true
		})
		require.ElementsMatch(t, slices.Collect(maps.Keys(expected)), rowKeys)
		require.ElementsMatch(t, rowKeys, taggedKeys)
	}
	require.NoError(t, disk.GetError())
}

func TestUnfinishedSpillLeavesNoHeader(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	disk, table := openTestDisk(t, fileSystem), NewSorted(0, nil)
	readHeaderAfterCrash := func() string {
		require.NoError(t, disk.Sync())
		return string(openTestDisk(t, fileSystem.CrashClone(vfs.CrashCloneCfg{})).ReadHeader())
	}
	require.NoError(t, disk.Commit([]byte("first")))
	require.Equal(t, "first", readHeaderAfterCrash())
	for _, key := range []string{"{a}1", "{a}2"} {
		table.Put([]byte(key), []byte(strings.Repeat("v", maxSegmentBytes)))
	}
	table.WriteTo(disk)
	require.Empty(t, readHeaderAfterCrash())
	require.NoError(t, disk.Commit([]byte("second")))
	require.Equal(t, "second", readHeaderAfterCrash())
}
