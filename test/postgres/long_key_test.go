package postgres

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

func TestLongPrefixIsRefusedOnlyWhileItHasARowWhoseKeyIsTooLong(t *testing.T) {
	t.Parallel()
	server, directory := pgtest.StartServer(t, pgtest.ConnectorSettings...), strings.Repeat("d", 1500)
	server.Execute(fmt.Sprintf(`CREATE TABLE files (owner int, directory text, name text, PRIMARY KEY (owner, directory, name));
		INSERT INTO files VALUES (1, '%s', 'a')`, directory))
	cfg := prepareDatabase(t, server, `
paths: {files: {tables: [file, copy, total], budget: 1s, policy: refuse}}
views:
  copy: {from: "file:{<owner>}:<directory>:<name>", key: "copy:{<owner>}:<directory>:<name>", select: row.owner}
  total: {from: "file:{<owner>}:<directory>:<name>", key: "total:{<owner>}:<directory>", aggregate: {n: count()}}
postgres: {tables: [{from: files, key: "file:{owner}:directory:name", columns: [owner]}]}`)
	cluster := startCluster(t, testcluster.BuildExecutable(t), testcluster.SmallestShape, cfg, pgtest.FormatURL(server))
	client, prefix := dialCluster(t, cluster), "file:{1}:"+directory+":"
	isRowFailure := func(err error) bool {
		refusal, isRefusal := errors.AsType[*freshpath.RefusalError](err)
		return isRefusal && refusal.Code == freshpath.RefusalRowFailed
	}
	requirePage := func(hasFailedRow bool) {
		t.Helper()
		session := client.NewSession()
		require.NoError(t, session.RaiseFloor("files", pgtest.Query[uint64](server, "SELECT freshpath.get_floor()")))
		poller.WaitUntil(t, "the page had its outcome", func() bool {
			page, err := session.GetRange(t.Context(), prefix)
			if err == nil {
				require.False(t, hasFailedRow)
				require.Len(t, page.Rows, 1)
			}
			return err == nil || hasFailedRow && isRowFailure(err)
		})
	}
	requirePage(false)

	for _, table := range []string{"file", "copy"} {
		ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
		defer cancel()
		isInserted, target := false, freshpath.Prefix(table+strings.TrimPrefix(prefix, "file"))
		for _, err := range client.NewSession().Watch(ctx, []freshpath.Target{target}) {
			require.NoError(t, ctx.Err(), "the watch of table=%s has missed the row", table)
			if err == nil && !isInserted {
				server.Execute(fmt.Sprintf("INSERT INTO files VALUES (1, '%s', repeat('n', 4000))", directory))
				isInserted = true
			} else if isInserted && isRowFailure(err) {
				break
			}
		}
		require.NoError(t, ctx.Err(), "the watch of table=%s has missed the row", table)
		requirePage(true)
		poller.WaitUntil(t, "the group of the row was refused", func() bool {
			_, err := client.NewSession().Get(t.Context(), "total:{1}:"+directory)
			return isRowFailure(err)
		})
		server.Execute("DELETE FROM files WHERE name <> 'a'")
		requirePage(false)
	}
}
