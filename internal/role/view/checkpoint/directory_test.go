package checkpoint

import (
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const testPath = "/views/test"

type mapLoader map[string]string

func (l mapLoader) BeginLoad(freshness.CommitIndex)      {}
func (l mapLoader) ReplaySegment(segment change.Segment) { l.LoadRows(segment.Changes) }

func (l mapLoader) LoadRows(rows change.Batch) {
	for row := range rows.All() {
		l[string(row.Key)] = string(row.Value)
	}
}

// buildTransaction is the one history of all tests. Its records cross the 32 KiB blocks of a file.
func buildTransaction(index freshness.CommitIndex) change.Batch {
	return change.Batch(nil).AppendSet(index, fmt.Appendf(nil, "key%d", index%17), []byte(strings.Repeat(fmt.Sprint(index), 2000)))
}

func computeState(position freshness.CommitIndex) mapLoader {
	state := mapLoader{}
	for index := range position {
		state.LoadRows(buildTransaction(index + 1))
	}
	return state
}

func appendTransactions(t testing.TB, d *Directory, from, through freshness.CommitIndex) {
	for index := from + 1; index <= through; index++ {
		require.NoError(t, d.AppendSegment(change.Segment{From: index - 1, Through: index, Changes: buildTransaction(index)}))
	}
}

func beginCheckpoint(t testing.TB, d *Directory, index freshness.CommitIndex) *Writer {
	writer, err := d.BeginCheckpoint(index)
	require.NoError(t, err)
	for key, value := range computeState(index) {
		require.NoError(t, writer.AddRows(change.Batch(nil).AppendSet(index, []byte(key), []byte(value))))
	}
	return writer
}

// writeHistory leaves a checkpoint at 20, an unfinished one at 40, and logs through 60.
func writeHistory(t testing.TB) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	d := NewDirectory(fileSystem, testPath, "identity")
	require.NoError(t, beginCheckpoint(t, d, 1).Commit())
	appendTransactions(t, d, 1, 20)
	writer := beginCheckpoint(t, d, 20)
	appendTransactions(t, d, 20, 30)
	require.NoError(t, writer.Commit())
	appendTransactions(t, d, 30, 40)
	beginCheckpoint(t, d, 40)
	appendTransactions(t, d, 40, 60)
	return fileSystem
}

// recoverState requires that Recover fails or yields the exact state, and returns its position.
func recoverState(t testing.TB, fileSystem vfs.FS) (*Directory, freshness.CommitIndex) {
	d, state := NewDirectory(fileSystem, testPath, "identity"), mapLoader{}
	position, err := d.Recover(t.Context(), state)
	require.True(t, err != nil || maps.Equal(computeState(position), state), "wrong state at position=%d", position)
	return d, position
}

func rewriteFile(t testing.TB, fileSystem vfs.FS, name string, rewrite func([]byte) []byte) {
	file, err := fileSystem.Open(testPath + "/" + name)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	file, err = fileSystem.Create(testPath+"/"+name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(rewrite(content))
	require.NoError(t, err)
}

func TestRecoverReplaysLogsAndRemovesObsoleteFiles(t *testing.T) {
	fileSystem := writeHistory(t)
	_, position := recoverState(t, fileSystem)
	require.EqualValues(t, 60, position)
	names, err := fileSystem.List(testPath)
	require.NoError(t, err)
	require.ElementsMatch(t, []string{"00000003.checkpoint", "00000004.log", "00000006.log"}, names)

	_, position = recoverState(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}))
	require.GreaterOrEqual(t, position, freshness.CommitIndex(20), "a committed checkpoint survives a power loss")

	_, err = NewDirectory(fileSystem, testPath, "other").Recover(t.Context(), mapLoader{})
	require.ErrorContains(t, err, `format 2, other"`)
}

func TestRecoverAfterDamage(t *testing.T) {
	for seed := range uint64(100) {
		random, fileSystem := rand.New(rand.NewPCG(seed, 0)), writeHistory(t)
		name := []string{"00000003.checkpoint", "00000004.log", "00000006.log"}[random.IntN(3)]
		rewriteFile(t, fileSystem, name, func(content []byte) []byte {
			offset := random.IntN(len(content))
			switch seed % 4 {
			case 0:
				return content[:offset]
			case 1:
				content[offset] ^= 0x55
			case 2:
				clear(content[offset&^(32<<10-1) : min(len(content), offset|(32<<10-1)+1)])
			default:
				content = append(content[:offset&^(32<<10-1)], content[min(len(content), offset|(32<<10-1)+1):]...)
			}
			return content
		})
		d, position := recoverState(t, fileSystem)
		require.Less(t, position, freshness.CommitIndex(60), "seed=%d", seed)
		if position == 0 {
			position = 50
			require.NoError(t, beginCheckpoint(t, d, position).Commit())
		}
		appendTransactions(t, d, position, 70)
		_, position = recoverState(t, fileSystem)
		require.EqualValues(t, 70, position, "seed=%d: new logs must continue after the damage", seed)
	}
}

func FuzzRecover(f *testing.F) {
	f.Add([]byte{1}, []byte{recordEnd, 0}, []byte{1, 2, 2, 0, 1, 'k', 0})
	f.Add([]byte{1}, []byte{recordRows, 1}, []byte{})
	f.Fuzz(func(t *testing.T, first, second, segment []byte) {
		d := NewDirectory(vfs.NewMem(), testPath, "identity")
		for suffix, records := range map[string][][]byte{checkpointSuffix: {first, second}, logSuffix: {segment}} {
			writer, err := d.createFile(1, suffix)
			require.NoError(t, err)
			for _, payload := range records {
				require.NoError(t, writer.writeRecord(payload))
			}
		}
		position, err := d.Recover(t.Context(), mapLoader{})
		require.True(t, err == nil || position == 0)
	})
}

func TestOnlySupportedFormatsOpen(t *testing.T) {
	for version, isSupported := range map[int]bool{minFormatVersion: true, formatVersion + 1: false} {
		directory := NewDirectory(vfs.NewMem(), "/", "view")
		file, err := directory.fileSystem.Create(directory.getFilePath(1, logSuffix), vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		writer := &recordWriter{file: file, records: record.NewWriter(file)}
		require.NoError(t, writer.writeRecord(directory.formatHeader(version)))
		_, err = directory.openFile(1, logSuffix)
		require.Equal(t, isSupported, err == nil, "version=%d error=%v", version, err)
	}
}
