package main

import (
	"archive/zip"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
)

// requireReleasedRows checks what scripts/write-release-data has written.
func requireReleasedRows(t *testing.T, release string, session *freshpath.Session) {
	if release == "cd0fa5f" || release == "681ca51c" {
		// The stored view of cd0fa5f reads a member that it does not declare, so it needs its migration.
		var total freshpath.Result
		retryUntilSuccess(t, func() (err error) {
			total, err = session.Get(t.Context(), "total:all")
			return err
		})
		require.Equal(t, `{"units":3}`, string(total.Value))
	}
	for i := range 30 {
		var results []freshpath.Result
		retryUntilSuccess(t, func() (err error) {
			if results, err = session.GetMany(t.Context(), []string{fmt.Sprint("price:", i), fmt.Sprint("card:", i)}); err != nil {
				return err
			}
			return errors.Join(results[0].Err, results[1].Err)
		})
		require.Equal(t, []bool{i > 0, i > 0}, []bool{results[0].Found, results[1].Found}, "row=%d", i)
		if i >= 10 {
			require.Equal(t, fmt.Sprint(i+100), string(results[0].Value))
		} else if i > 0 {
			require.Equal(t, fmt.Sprint(i), string(results[0].Value))
		}
	}
}

// releasedVersions are those that the releases read from each archive. The first key is in a table, and the second only in the logs.
var releasedVersions = map[string]map[string]uint64{
	"54cf656":  {"price:1": 5, "price:29": 45},
	"0b00a3f":  {"price:1": 6, "price:29": 48},
	"a95a575":  {"price:1": 6, "price:29": 48},
	"cd0fa5f":  {"price:1": 7, "price:29": 49},
	"681ca51c": {"price:1": 8, "price:29": 50},
}

func TestReleasedDataOpens(t *testing.T) {
	for release, hasSettings := range map[string]bool{"54cf656": false, "0b00a3f": true, "a95a575": true, "cd0fa5f": true, "681ca51c": true} {
		t.Run(release, func(t *testing.T) {
			archive, err := zip.OpenReader(filepath.Join("testdata", release+".zip"))
			require.NoError(t, err)
			directory := t.TempDir()
			require.NoError(t, errors.Join(os.CopyFS(directory, archive), archive.Close()))
			listStores := func() []string {
				paths, err := filepath.Glob(filepath.Join(directory, "source-*", "*", "generation-*"))
				require.NoError(t, err)
				require.Len(t, paths, 3)
				return paths
			}
			expectedStores := listStores()
			c := startSecuredClusterIn(t, directory, localcluster.Shape{Sources: 3, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1})
			readToken := func(name string) string {
				token, err := security.ReadToken(filepath.Join(directory, name+".token"))
				require.NoError(t, err)
				return token
			}
			if hasSettings {
				c.adminToken = readToken("operator")
				require.Contains(t, c.requireAllowed(t, c.adminToken, "config show"), "12345")
				reader := c.dialSession(t, readToken("reader"))
				retryUntilSuccess(t, func() error {
					_, err := reader.Get(t.Context(), "price:1")
					return err
				})
				_, err := reader.Commit(t.Context(), freshpath.Delete("price:1"))
				require.ErrorContains(t, err, "no write access")
			}
			session := c.dialSession(t, c.adminToken)
			requireReleasedRows(t, release, session)
			for key, expectedVersion := range releasedVersions[release] {
				result, err := session.Get(t.Context(), key)
				require.NoError(t, err)
				require.Equal(t, expectedVersion, result.Version, key)
				_, err = session.Commit(t.Context(), freshpath.IfVersion(key, result.Version), freshpath.Set(key, nil))
				require.NoError(t, err)
			}
			c.Stop()
			for _, member := range c.GetManifest().Nodes {
				log, err := os.ReadFile(member.LogFile)
				require.NoError(t, err)
				require.NotContains(t, string(log), "level=ERROR", member.Name)
				// A replica logs this once it has opened the store and found rows.
				require.Equal(t, member.Role == topology.RoleReplica && release != "cd0fa5f" && release != "681ca51c", strings.Contains(string(log), "replacing the store of an earlier release"), member.Name)
			}
			require.Equal(t, expectedStores, listStores(), "a member's store was replaced by a snapshot")

			if hasSettings {
				restored := restoreSecuredCluster(t, filepath.Join(directory, "rows.backup"))
				requireReleasedRows(t, release, restored.dialSession(t, restored.adminToken))
			}
		})
	}
}
