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
paths: {files: {tables: [file], budget: 1s, policy: refuse}}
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

	ctx, cancel := context.WithTimeout(t.Context(), testcluster.WaitTimeout)
	defer cancel()
	isInserted := false
	for _, err := range client.NewSession().Watch(ctx, []freshpath.Target{freshpath.Prefix(prefix)}) {
		require.NoError(t, ctx.Err(), "the watch has missed the row")
		if err == nil && !isInserted {
			server.Execute(fmt.Sprintf("INSERT INTO files VALUES (1, '%s', repeat('n', 4000))", directory))
			isInserted = true
		} else if isInserted && err != nil {
			break
		}
	}
	requirePage(true)
	server.Execute("DELETE FROM files WHERE name <> 'a'")
	requirePage(false)
}
