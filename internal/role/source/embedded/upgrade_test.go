package embedded

import (
	"archive/zip"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
)

// Each archive is the data directory of a single member, written by the commit in its name. Its log has conflicts,
// deletes, duplicate and rejected batches, and reused IDs. earlier-rows is the store halfway through that log, and
// expected.json has the final rows and the transactions with an ID, with their results.
func TestDataOfEarlierReleasesOpensAndReplays(t *testing.T) {
	for _, release := range []string{"54cf656", "0b00a3f"} {
		for _, isReplayed := range []bool{false, true} {
			t.Run(fmt.Sprintf("release=%s isReplayed=%v", release, isReplayed), func(t *testing.T) {
				t.Parallel()
				archive, err := zip.OpenReader(filepath.Join("testdata", release+".zip"))
				require.NoError(t, err)
				directory := t.TempDir()
				require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
				if isReplayed {
					rows := filepath.Join(directory, "rows")
					require.NoError(t, errors.Join(os.RemoveAll(rows), os.Rename(filepath.Join(directory, "earlier-rows"), rows)))
				}
				var expected struct {
					Rows     map[string]string
					Requests []commit.Request
					Results  []commit.Result
				}
				encoded, err := os.ReadFile(filepath.Join(directory, "expected.json"))
				require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &expected)))

				database := startSingleMember(t, directory)
				batch := write.Batch{Session: 100, Number: 1, FirstPending: 1}
				for _, request := range expected.Requests {
					batch.Requests = codec.AppendBytes(batch.Requests, request.AppendTo(nil))
				}
				replies := make(chan write.Reply, 1)
				database.CommitBatch(batch.AppendTo(nil), func(reply write.Reply) { replies <- reply })
				require.Equal(t, expected.Results, decodeResults(t, <-replies), "a retry gets its first result")
				rows := map[string]string{}
				require.NoError(t, database.ScanPrefix([]byte("price:"), func(key, value []byte, version freshness.CommitIndex) bool {
					rows[string(key)] = fmt.Sprintf("%s version=%d", value, version)
					return true
				}))
				require.Equal(t, expected.Rows, rows)
			})
		}
	}
}

func startSingleMember(t *testing.T, directory string) *Database {
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("source", topology.RoleSource)}}
	env := testenv.New(t, simnet.New(), placement, "source", config.Default())
	env.Endpoint = &wire.Endpoint{Network: env.Endpoint.Network, Self: env.Self}
	env.FileSystem, env.DataDirectory = vfs.Default, directory
	database, err := Open(env)
	require.NoError(t, err)
	testenv.Serve(t, env, database.Run)
	isConfirmed := func() bool { return database.Initialize(false, nil) == nil || database.Resume() == nil }
	require.Eventually(t, isConfirmed, time.Minute, time.Millisecond)
	require.Eventually(t, func() bool { return database.GetWaitingFor() == "" }, time.Minute, time.Millisecond)
	return database
}
