package main

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// backUpShelves returns a backup with dataConfig, and its rows.
func backUpShelves(t *testing.T, rowCount int) (fileName string, rows map[string]string) {
	original, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	defer original.Stop()
	arguments, rows := writeShelves(t, rowCount)
	original.requireSuccess("import " + arguments)
	fileName = filepath.Join(t.TempDir(), "backup")
	original.requireSuccess("backup --timeout 1m " + fileName)
	return fileName, rows
}

// watchFirstAnswer reads key until the cache at httpAddress does not refuse it, and then sends the value, or "".
func watchFirstAnswer(ctx context.Context, httpAddress, key string) <-chan string {
	values := make(chan string, 1)
	go func() {
		defer close(values)
		ctx, cancel := context.WithTimeout(ctx, poller.Timeout)
		defer cancel()
		for watch.Sleep(ctx, time.Millisecond) {
			var reply struct {
				Results [1]struct{ Status, Value string }
			}
			body := strings.NewReader(fmt.Sprintf(`{"keys": [%q]}`, key))
			err := node.CallNode(ctx, http.MethodPost, httpAddress, "/v1/read", body, &reply)
			if err == nil && reply.Results[0].Status != "refused" {
				values <- reply.Results[0].Value
				return
			}
		}
	}()
	return values
}

func TestNoKeyOfABackupIsEverAbsent(t *testing.T) {
	t.Parallel()
	const lastKey = "shelf:999"
	fileName, expected := backUpShelves(t, 3000)
	configFile := writeFile(t, dataConfig)

	t.Run("initialized source", func(t *testing.T) {
		c, _ := startDataCluster(t, 1, configFile)
		c.requireFailure("restore "+fileName, "the source is already initialized")
		c.requireSuccess("set price:a 1")
		c.Stop()
		otherConfig := writeFile(t, "paths: {shelves: {tables: [shelf], budget: 7777ms, policy: refuse}}")
		c.requireFailure(fmt.Sprintf("cluster up --base-port=0 --sources=1 --regions=1 --restore %s --config %s",
			fileName, otherConfig), "is already initialized")
		c.restartSupervisor(c.options.Shape).requireSuccess("get price:a")
	})
	t.Run("restore", func(t *testing.T) {
		c := startUninitializedCluster(t, localcluster.Options{ConfigFile: configFile})
		values := watchFirstAnswer(t.Context(), c.GetManifest().SelectNodes(topology.RoleCache, "")[0].HTTPAddress, lastKey)
		c.killAfterProgress("restore --rate 20 "+fileName, "restored")
		c.requireSuccess("source init")
		c.requireSuccess("restore --timeout 1m " + fileName)
		require.Equal(t, expected[lastKey], <-values)
	})
	t.Run("cluster up", func(t *testing.T) {
		c := &testCluster{t: t, directory: filepath.Join(t.TempDir(), "cluster")}
		basePort := findBasePort(t, smallShape.CountPorts())
		arguments := []string{
			"cluster", "up", "--dir", c.directory, "--base-port", strconv.Itoa(basePort), "--config", configFile,
			"--sources=1", "--regions=1", "--replicas=1", "--caches=1", "--views=0", "--restore",
		}
		output, _ := runProcess(t, append(arguments, configFile)...)
		require.Contains(t, output, "nothing was restored")
		require.NoDirExists(t, c.directory)
		startSupervisor := func() (stop func()) {
			stop = startProcess(t, append(arguments, fileName)...)
			poller.WaitUntil(t, "cluster.json was written", func() bool {
				_, err := localcluster.ReadManifest(c.directory)
				return err == nil
			})
			return stop
		}
		values := watchFirstAnswer(t.Context(), fmt.Sprint("127.0.0.1:", basePort+1), lastKey)
		stop := startSupervisor()
		require.Equal(t, expected[lastKey], <-values)
		require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
		c.requireSuccess("set shelf:0 later")
		stop()
		startSupervisor()
		require.Equal(t, "later", c.exportRows(rowfile.FormatCSV, "")["shelf:0"])
	})
}

func TestClusterStartsAfterARestoreHasOnlyInitializedIt(t *testing.T) {
	t.Parallel()
	c := startUninitializedCluster(t, localcluster.Options{})
	c.initializeForRestore(backup.RestoreState{ClusterID: "other", AsOf: 1, FirstIndex: 1000, RunID: "interrupted"})
	c.restartSupervisor(c.options.Shape).requireFailure("set price:a 1", "a restore from a backup has not finished")
}
