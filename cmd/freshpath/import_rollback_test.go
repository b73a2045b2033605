package main

import (
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/control/rowfile"
)

func (c *testCluster) waitForCommit() {
	poller.WaitUntil(c.t, "a write committed", func() bool {
		_, exitCode := c.runCommand("set price:probe 1")
		return exitCode == 0
	})
}

// copySource returns a function that puts the sole member back on a copy of its present disk, and accepts the loss.
func (c *testCluster) copySource() (rollBackSource func()) {
	dataDirectory, copyDirectory := filepath.Join(c.directory, "source-r1-0"), c.t.TempDir()
	waitForSource := func() {
		poller.WaitUntil(c.t, "the member was ready", func() bool { return c.fetchStatus("source-r1-0").IsReady })
	}
	c.requireSuccess("fault kill source")
	require.NoError(c.t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	c.requireSuccess("fault restart source")
	waitForSource()
	return func() {
		c.requireSuccess("fault kill source")
		require.NoError(c.t, os.RemoveAll(dataDirectory))
		require.NoError(c.t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
		c.requireSuccess("fault restart source")
		poller.WaitUntil(c.t, "the member accepted the declaration", func() bool {
			_, exitCode := c.runCommand("source declare-lost source-r1-0 --accept-data-loss")
			return exitCode == 0
		})
		waitForSource()
	}
}

func TestResumedImportFailsAfterAcceptedLoss(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	rollBackSource := c.copySource()
	c.waitForCommit()
	arguments, expected := writeShelves(t, 5000)
	c.killAfterProgress("import --rate 20 "+arguments, "imported")
	rollBackSource()
	c.waitForCommit()

	// The first refusal must not change the checkpoint.
	for range 2 {
		c.requireFailure("import --resume "+arguments, "repeat the import without --resume")
	}
	c.requireSuccess("import " + arguments)
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, "--table shelf"))
}

// startChain returns a function that commits one row, in a transaction that follows marker.
func startChain(t *testing.T, session *freshpath.Session, marker *bulk.Marker, getID func() []byte) func() error {
	return func() error {
		markers := []bulk.Marker{*marker}
		writer := bulk.NewWriter(t.Context(), session, bulk.Options{
			Markers: markers, GetRequestID: func(bulk.Marker) []byte { return getID() },
			OnCommit: func(int) error {
				*marker = markers[0]
				return nil
			},
		})
		defer writer.Stop()
		return errors.Join(writer.AddRow(t.Context(), []byte("price:a"), []byte("1")), writer.Flush(t.Context()))
	}
}

func newRequestID() []byte { return []byte(rand.Text()) }

func TestMarkerShowsTheLossOfOneTransaction(t *testing.T) {
	t.Parallel()
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	session, marker := client.NewSession(), bulk.NewMarker("price")
	writeRow := startChain(t, session, &marker, newRequestID)
	require.NoError(t, writeRow())
	first := marker
	require.NoError(t, writeRow())
	second, rollBackSource := marker, c.copySource()
	require.NoError(t, writeRow())
	rollBackSource()
	c.waitForCommit()

	require.ErrorIs(t, writeRow(), bulk.ErrChainBroken)
	require.ErrorIs(t, bulk.DeleteMarkers(t.Context(), session, marker), bulk.ErrChainBroken)
	_, err := marker.FindLatest(t.Context(), session)
	require.ErrorIs(t, err, bulk.ErrChainBroken)
	// A checkpoint can be one transaction behind the source.
	for _, saved := range []bulk.Marker{first, second} {
		latest, err := saved.FindLatest(t.Context(), session)
		require.NoError(t, err)
		require.Equal(t, second, latest)
	}
	require.Contains(t, c.requireSuccess("backup --timeout 1m "+filepath.Join(t.TempDir(), "backup")), "saved 2 rows")
	c.requireFailure("import --format csv "+writeFile(t, "key,value\n"+second.GetKey()+",\n"), "reserved table")
	require.NoError(t, bulk.DeleteMarkers(t.Context(), session, second))
	_, err = first.FindLatest(t.Context(), session)
	require.ErrorIs(t, err, bulk.ErrChainBroken, "a row of the chain has remained")
}

func TestMarkerNeedsOnlyWriteAccessToItsTable(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, smallShape)
	session := c.dialSession(t, c.addCredential(t, "feed --write prices --read stock_levels"))
	marker := bulk.NewMarker("price")
	writeRow := startChain(t, session, &marker, newRequestID)
	require.NoError(t, errors.Join(writeRow(), writeRow()))
	_, err := marker.FindLatest(t.Context(), session)
	require.NoError(t, errors.Join(err, bulk.DeleteMarkers(t.Context(), session, marker)))

	foreignKey := bulk.NewMarker("stock").GetKey()
	for _, operation := range []freshpath.Operation{freshpath.Delete(foreignKey), freshpath.IfVersion(foreignKey, 0)} {
		_, err = session.Commit(t.Context(), freshpath.Delete("price:a"), operation)
		require.ErrorContains(t, err, "no write access to path=stock_levels")
	}
	_, err = session.Commit(t.Context(), freshpath.Set(marker.GetKey(), []byte("1")))
	require.ErrorContains(t, err, "has no value")
}

func TestOverlappingChainsShowALoss(t *testing.T) {
	t.Parallel()
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	session, markers, committedCount := client.NewSession(), bulk.NewMarkers("shelf"), 0
	writer := bulk.NewWriter(t.Context(), session, bulk.Options{
		Markers: markers, GetRequestID: func(bulk.Marker) []byte { return newRequestID() },
		OnCommit: func(rowCount int) error {
			committedCount += rowCount
			return nil
		},
	})
	defer writer.Stop()
	rowCount := 0
	for ; markers[1].Sequence == 0; rowCount++ {
		require.NoError(t, writer.AddRow(t.Context(), fmt.Append(nil, "shelf:", rowCount), []byte("1")))
	}
	require.NoError(t, writer.Flush(t.Context()))
	require.Equal(t, rowCount, committedCount)

	// Only the second chain loses a transaction.
	rollBackSource := c.copySource()
	require.NoError(t, startChain(t, session, &markers[1], newRequestID)())
	rollBackSource()
	c.waitForCommit()
	_, err := writer.JoinChains(t.Context())
	require.ErrorIs(t, err, bulk.ErrChainBroken)
	require.ErrorIs(t, bulk.DeleteMarkers(t.Context(), session, markers...), bulk.ErrChainBroken)
	require.Len(t, c.exportRows(rowfile.FormatCSV, "--table shelf"), rowCount)
}
