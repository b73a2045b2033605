package storage

import (
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const testDirectory = "/data/store"

var everyRow = change.Filter{Slots: keyspace.AllSlots, IncludesPrivate: true}

// buildTestOptions returns sizes at which a few hundred segments flush, compact, rotate and trim.
func buildTestOptions(fileSystem vfs.FS) Options {
	return Options{
		FileSystem: fileSystem, Directory: testDirectory,
		RowCacheBytes: 256 << 10, BlockCacheBytes: 1 << 20, MemtableBytes: 64 << 10, TailBytes: 4 << 10, LogRetentionBytes: 128 << 10,
	}
}

func openTestStore(t require.TestingT, fileSystem vfs.FS) *Store {
	store, err := Open(buildTestOptions(fileSystem))
	require.NoError(t, err)
	return store
}

type testRow struct {
	value   string
	version freshness.CommitIndex
}

// model is a random history, from which the state at any index can be computed.
type model struct {
	random   *rand.Rand
	changes  []change.Change
	position freshness.CommitIndex
}

func newModel(seed uint64) *model { return &model{random: rand.New(rand.NewPCG(seed, 0))} }

func (m *model) generateKey() string {
	return fmt.Sprintf("%s:{s%d}:%d", []string{"price", "prices", "stock", "\x00own"}[m.random.IntN(4)], m.random.IntN(8), m.random.IntN(16))
}

// generateSegment extends the history by up to three transactions, of which some change nothing.
func (m *model) generateSegment() change.Segment {
	segment := change.Segment{From: m.position}
	for range 1 + m.random.IntN(3) {
		m.position += freshness.CommitIndex(1 + m.random.IntN(2))
		for range max(0, m.random.IntN(8)-3) {
			key := []byte(m.generateKey())
			if m.random.IntN(5) == 0 {
				segment.Changes = segment.Changes.AppendDelete(m.position, key)
			} else {
				segment.Changes = segment.Changes.AppendSet(m.position, key, []byte(strings.Repeat(fmt.Sprint(m.random.Uint32()), m.random.IntN(60))))
			}
		}
	}
	segment.Through = m.position
	return m.recordSegment(segment)
}

func (m *model) recordSegment(segment change.Segment) change.Segment {
	m.position, m.changes = segment.Through, slices.AppendSeq(m.changes, segment.Changes.All())
	return segment
}

func (m *model) applySegments(t require.TestingT, store *Store, count int) {
	for range count {
		require.NoError(t, store.ApplySegment(m.generateSegment()))
	}
}

// rewind forgets the history after position, so that its indexes get other changes.
func (m *model) rewind(position freshness.CommitIndex) {
	m.position = position
	m.changes = slices.DeleteFunc(m.changes, func(next change.Change) bool { return next.Index > position })
}

func (m *model) computeState(index freshness.CommitIndex) map[string]testRow {
	state := map[string]testRow{}
	for _, next := range m.changes {
		switch {
		case next.Index > index:
		case next.Kind == change.KindDelete:
			delete(state, string(next.Key))
		default:
			state[string(next.Key)] = testRow{value: string(next.Value), version: next.Index}
		}
	}
	return state
}

// restoreInto resets store to the model's newest state.
func (m *model) restoreInto(store *Store) error {
	restore, err := store.BeginReset(m.position)
	if err != nil {
		return err
	}
	state := m.computeState(m.position)
	for _, key := range slices.Sorted(maps.Keys(state)) {
		if err := restore.AddRows(change.Batch{}.AppendSet(state[key].version, []byte(key), []byte(state[key].value))); err != nil {
			restore.Abort()
			return err
		}
	}
	return restore.Commit()
}

func readSnapshot(snapshot change.Snapshot) (map[string]testRow, error) {
	defer func() { _ = snapshot.Close() }()
	state := map[string]testRow{}
	for {
		rows, err := snapshot.ReadRows(4 << 10)
		if errors.Is(err, io.EOF) {
			return state, nil
		} else if err != nil {
			return state, err
		}
		for row := range rows.All() {
			state[string(row.Key)] = testRow{value: string(row.Value), version: row.Index}
		}
	}
}

func (m *model) requireState(t require.TestingT, store *Store) {
	snapshot, err := store.OpenSnapshot(everyRow)
	require.NoError(t, err)
	require.Equal(t, store.GetPosition(), snapshot.GetIndex())
	actual, err := readSnapshot(snapshot)
	require.NoError(t, err)
	require.Equal(t, m.computeState(store.GetPosition()), actual)
	requirePartition(t, store, actual)
	requireRanges(t, store, actual)
}

// requirePartition compares the scan of one partition and another key with state.
func requirePartition(t require.TestingT, store *Store, state map[string]testRow) {
	const prefix, otherKey = "price:{s1}", "stock:{s1}:1"
	expected, actual := maps.Clone(state), map[string]testRow{}
	maps.DeleteFunc(expected, func(key string, _ testRow) bool {
		return !strings.HasPrefix(key, prefix) && key != otherKey
	})
	index, err := store.ScanPartition([]byte(prefix), [][]byte{[]byte(otherKey)},
		func(key, value []byte, version freshness.CommitIndex) bool {
			require.NotContains(t, actual, string(key))
			actual[string(key)] = testRow{value: string(value), version: version}
			return true
		})
	require.NoError(t, err)
	require.Equal(t, store.GetPosition(), index)
	require.Equal(t, expected, actual)
}

// verifyChanges requires that whatever the log yields after an index is right, and returns its error.
func (m *model) verifyChanges(t require.TestingT, store *Store, after freshness.CommitIndex) error {
	var expected, actual change.Batch
	through := after
	err := store.ReadChanges(after, func(segment change.Segment) bool {
		require.True(t, segment.From <= through && through < segment.Through, "segment from=%d through=%d after index=%d", segment.From, segment.Through, through)
		actual, through = everyRow.AppendMatches(actual, segment.Changes, after), segment.Through
		return true
	})
	for _, next := range m.changes {
		if after < next.Index && next.Index <= through {
			expected = expected.Append(next)
		}
	}
	require.Equal(t, expected, actual)
	if err == nil {
		require.Equal(t, max(after, store.GetPosition()), through)
	}
	return err
}
