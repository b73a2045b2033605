package postgres

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/storage"
)

func readTestData(t *testing.T, name string) []byte {
	content, err := os.ReadFile("testdata/" + name)
	require.NoError(t, err)
	return content
}

func TestCheckpointsOfReleasesOpen(t *testing.T) {
	for release, expected := range map[string]*checkpoint{
		"0b00a3f": {offset: 0x100047cd7c8, systemID: "7728319728877980521", timeline: 1, last: commitID{lsn: 0x17d96d8, xid: 798, microseconds: 1799389658448755}},
		"a95a575": {offset: 0x10000e7bae8, systemID: "7728445101920524293", timeline: 1, last: commitID{lsn: 0x17c1770, xid: 0x301, microseconds: 1799418848478074}},
		"cd0fa5f": {
			offset: 0x100012ddab0, fingerprint: "755 16420", systemID: "7729032037384502166", timeline: 1,
			last: commitID{lsn: 0x17c3700, xid: 0x300, microseconds: 1799555504916927},
		},
	} {
		decoded, err := decodeCheckpoint(readTestData(t, release+".checkpoint"))
		require.NoError(t, err)
		require.Equal(t, expected, decoded)
	}
}

// encodeReleasedCheckpoint returns p in format version 1 or 2.
func encodeReleasedCheckpoint(p *checkpoint, version int) []byte {
	buffer := codec.AppendUint(codec.AppendUint(nil, version), p.offset)
	if version == 1 {
		buffer = codec.AppendBytes(buffer, "mapping")
	}
	return append(buffer, p.appendTo(nil)[len(codec.AppendUint(codec.AppendUint(nil, checkpointFormatVersion), p.offset)):]...)
}

// Each Store has a row that SQL lacks, so a comparison of SQL with one of them would not repair the other.
func TestUpgradeReplacesTheRowsOfEveryConnector(t *testing.T) {
	t.Parallel()
	for _, version := range []int{1, 2} {
		t.Run(fmt.Sprint("version=", version), func(t *testing.T) {
			t.Parallel()
			f, record := newFixture(t, priceTable, priceMapping), readTestData(t, "a95a575.record")
			connectors := []*runningConnector{f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()}
			for _, c := range connectors {
				c.waitUntilFresh().stop()
				store, err := storage.Open(storage.Options{FileSystem: c.env.FileSystem, Directory: c.env.FileSystem.PathJoin(c.env.DataDirectory, "postgres-rows"), Logger: c.env.Logger})
				require.NoError(t, err)
				index, released := store.GetPosition()+1, encodeReleasedCheckpoint(c.checkpoint.Load(), version)
				changes := change.Batch(nil).AppendSet(index, checkpointKey, released).AppendSet(index, []byte("price:{wrong}:"+c.env.Self.Name), []byte("1"))
				if recordKey := []byte(systemKeyPrefix + recordPrefix + "price"); version == 1 {
					changes = changes.AppendDelete(index, recordKey)
				} else {
					changes = changes.AppendSet(index, recordKey, record)
				}
				require.NoError(t, store.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
				require.NoError(t, store.Close())
				f.volatileDisks[c.env.Self.Name] = c.env.VolatileFileSystem
				require.NoError(t, atomicfile.Write(c.env.VolatileFileSystem, c.getPublishedFileName(), released))
			}
			if version == 1 {
				f.server.Execute("DELETE FROM freshpath.system_rows")
			} else {
				f.server.Execute(fmt.Sprintf(`UPDATE freshpath.system_rows SET value = '\x%x'`, record))
			}
			for _, c := range []*runningConnector{f.startConnector("a"), f.startConnector("b")} {
				requireReset(c, connectors[1].GetPosition(), `{"cents":100}`)
			}
		})
	}
}

func TestRecordOfReleaseNeedsNoReload(t *testing.T) {
	decoded, err := decodeRecord(readTestData(t, "cd0fa5f.record"))
	require.NoError(t, err)
	require.Empty(t, decoded.describeRefusal())
	require.True(t, decoded.Shape.HasLeaf(16391))
}

func TestCheckUpgradesTheSchemaOfRelease(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable+"; CREATE ROLE freshpath LOGIN REPLICATION", plainMapping)
	if !pgtest.Query[bool](f.server, hasGeneratedSQL) {
		t.Skip("the release has printed its SQL for PostgreSQL 18")
	}
	f.server.RunScript("DROP SCHEMA freshpath CASCADE; DROP PUBLICATION freshpath;\n" + string(readTestData(t, "cd0fa5f.sql")))
	f.url = strings.Replace(f.url, "postgres@", "freshpath@", 1)
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute(fmt.Sprint(addFilterSQL, ";", increaseSQL, ";", dropFilterSQL))
	c.requireRows("price:1", "101")

	start := c.GetPosition()
	f.completeSetup()
	script, hasError := f.check(2)
	require.False(t, hasError, script)
	c.requireNoRefusal("price", start)
	_, err := f.connect(floorSQL+"; BEGIN; SELECT pg_current_xact_id()").Exec(t.Context(), floorSQL)
	require.ErrorContains(t, err, "call get_floor after COMMIT")
}
