package main

import (
	"bufio"
	"cmp"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/testing/testcluster"
)

// dataConfig has budgets that a slow machine keeps, and a table that the default configuration lacks.
const dataConfig = `
paths:
  prices: {tables: [price, card], budget: 1m, policy: escalate}
  stock_levels: {tables: [stock, shelf], budget: 1m, policy: escalate}
`

func startDataCluster(t *testing.T, sourceCount int, configFile string) (*testCluster, *freshpath.Client) {
	shape := localcluster.Shape{Sources: sourceCount, Regions: 1, Shards: 1, Replicas: 1, Views: 1, Caches: 1}
	c := startCluster(t, localcluster.Options{Shape: shape, ConfigFile: configFile})
	return c, c.dialCaches()
}

// startUninitializedCluster starts the nodes as `cluster host` does. options.Shape defaults to the smallest.
func startUninitializedCluster(t *testing.T, options localcluster.Options) *testCluster {
	options.Shape = cmp.Or(options.Shape, testcluster.SmallestShape)
	options.BasePort = findBasePort(t, options.Shape.CountPorts())
	placement, err := localcluster.PlanTopology(options.Shape, options.BasePort)
	require.NoError(t, err)
	topologyFile := writeFile(t, string(config.FormatTopology(placement)))
	options.Host = &localcluster.Host{TopologyFile: topologyFile, Name: "127.0.0.1"}
	c := startCluster(t, options)
	poller.WaitUntil(t, "the source waited for its initialization", func() bool {
		output, _ := c.runCommand("status")
		return strings.Contains(output, "source init")
	})
	return c
}

func (c *testCluster) dialCaches() *freshpath.Client {
	client, err := freshpath.Dial(c.t.Context(), freshpath.Options{Addresses: c.GetManifest().ListRESPAddresses(""), CommitTimeout: 30 * time.Second})
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _ = client.Close() })
	return client
}

func (c *testCluster) exportRows(format rowfile.Format, flags string) map[string]string {
	c.t.Helper()
	fileName := filepath.Join(c.t.TempDir(), "export."+string(format))
	c.requireSuccess("export --timeout 1m " + fileName + " " + flags)
	content, err := os.ReadFile(fileName)
	require.NoError(c.t, err)
	rows := map[string]string{}
	require.NoError(c.t, rowfile.ReadRows(strings.NewReader(string(content)), rowfile.Options{Format: format, KeyTemplate: "$key", ValueColumn: "value"}, func(row rowfile.Row) error {
		rows[string(row.Key)] = string(row.Value)
		return row.Err
	}))
	return rows
}

// startUntilProgress returns once commandLine has printed a line that starts with verb.
func (c *testCluster) startUntilProgress(commandLine, verb string) *exec.Cmd {
	command := c.waitForProgress(commandLine, verb)
	return command
}

func (c *testCluster) killAfterProgress(commandLine, verb string) {
	command := c.startUntilProgress(commandLine, verb)
	require.NoError(c.t, command.Process.Kill())
	require.Error(c.t, command.Wait())
}

// waitForProgress starts commandLine, and returns once it has printed a line that starts with verb.
func (c *testCluster) waitForProgress(commandLine, verb string) *exec.Cmd {
	command := newCommand(c.t, append(strings.Fields(commandLine), "--dir", c.directory)...)
	output, err := command.StderrPipe()
	require.NoError(c.t, err)
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Process.Kill() })
	lines := bufio.NewScanner(output)
	for !strings.HasPrefix(lines.Text(), verb) {
		previous := lines.Text()
		require.True(c.t, lines.Scan(), "the command ended with: %s", previous)
	}
	return command
}

// writeShelves returns a CSV file of rowCount rows, and the rows.
func writeShelves(t *testing.T, rowCount int) (fileName string, rows map[string]string) {
	var content strings.Builder
	rows = map[string]string{}
	content.WriteString("Shelves\r\nID;Count\r\n")
	for i := range rowCount {
		rows[fmt.Sprint("shelf:", i)] = fmt.Sprint(i * 7)
		fmt.Fprintf(&content, "%d;%d\r\n", i, i*7)
	}
	return writeFile(t, content.String()) + " --format csv --key shelf:$id --value count --checkpoint-dir " + t.TempDir(), rows
}

func TestImportAndExport(t *testing.T) {
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	output := c.requireFailure("import --format csv "+writeFile(t, "key,value\nprice:a,1\nprize:b,2\ncard:c,3\n"), "nothing was imported")
	require.Regexp(t, `line 3: .*unknown table "prize".*\nline 4: .*view`, output)
	require.Empty(t, c.exportRows(rowfile.FormatCSV, ""))

	arguments, expected := writeShelves(t, 5000)
	c.killAfterProgress("import --rate 20 "+arguments, "imported")
	_, err := client.NewSession().Commit(t.Context(), freshpath.Set("shelf:0", []byte("\xff\r\n")))
	require.NoError(t, err)
	expected["shelf:0"] = "\xff\r\n"
	require.Regexp(t, `imported 4\d{3} rows, skipped [1-9]`, c.requireSuccess("import --resume "+arguments))
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
	c.requireFailure("export --table card --format csv -", "unknown or a view")

	// The two keys are first and last in key order, and every transaction gives them one value.
	commitPair := func(number int) error {
		value := fmt.Append(nil, number)
		_, err := client.NewSession().Commit(t.Context(), freshpath.Set("price:a", value), freshpath.Set("stock:z", value))
		return err
	}
	require.NoError(t, commitPair(0))
	stop, stopped := make(chan struct{}, 1), make(chan error, 1)
	go func() {
		var err error
		for number := 1; len(stop) == 0 && err == nil; number++ {
			err = commitPair(number)
		}
		stopped <- err
	}()
	for range 5 {
		rows := c.exportRows(rowfile.FormatJSONLines, "")
		require.Len(t, rows, len(expected)+2)
		require.Equal(t, rows["price:a"], rows["stock:z"])
	}
	stop <- struct{}{}
	require.NoError(t, <-stopped)

	c.requireSuccess("fault lag replica 500ms")
	require.NoError(t, commitPair(-1))
	require.Equal(t, map[string]string{"price:a": "-1"}, c.exportRows(rowfile.FormatJSONLines, "--table price"))
}

func TestImportDropsAndAddsNoRow(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	commandLine := "import --format csv --key price:$sku --value cents --checkpoint-dir " + t.TempDir() + " "
	c.requireSuccess(commandLine + writeFile(t, "sku,cents\na,1\nsku,cents\nb,2\n\ufeffsku,cents\nc,3\n"))
	expected := map[string]string{"price:a": "1", "price:b": "2", "price:c": "3"}
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))

	feedFile := writeFile(t, "sku\ttitle\tcents\na\t\"Harvest blend tea, 20 ba\t349\nb\tRye\t210\nc\tPizza 12\"\t899\n")
	c.requireFailure(commandLine+feedFile, "line 2: a field starts with a quote")
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
	c.requireSuccess(commandLine + feedFile + " --quotes literal")
	c.requireSuccess(commandLine + writeFile(t, "sku\ttitle\tcents\nd\tPizza 14\"\t999\n"))
	expected = map[string]string{"price:a": "349", "price:b": "210", "price:c": "899", "price:d": "999"}
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
}

func TestImportKeepsTheLastRowOfEachKey(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	content, expected := []byte("key,value\n"), map[string]string{}
	for i := range 50_000 {
		key := fmt.Sprint("shelf:", i*7919%20_000)
		content, expected[key] = fmt.Appendf(content, "%s,%d\n", key, i), fmt.Sprint(i)
	}
	commandLine := "import --format csv --rate 0 --checkpoint-dir " + t.TempDir() + " " + writeFile(t, string(content))
	require.Contains(t, c.requireSuccess(commandLine), "imported 50000 rows")
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
}

func TestResumedImportFencesLastTransactionOfKilledRun(t *testing.T) {
	c, client := startDataCluster(t, 1, writeFile(t, dataConfig))
	arguments, expected := writeShelves(t, 5000)
	c.killAfterProgress("import --rate 20 "+arguments, "imported")
	fileNames, err := filepath.Glob(filepath.Join(arguments[strings.LastIndex(arguments, " ")+1:], "import-*.json"))
	require.NoError(t, err)
	checkpoint, err := (&importCommand{Resume: true}).readCheckpoint(fileNames[0])
	require.NoError(t, err)
	c.requireSuccess("import --resume " + arguments)
	require.NotEmpty(t, checkpoint.Markers)
	for _, marker := range checkpoint.Markers {
		id := freshpath.RequestID(string(checkpoint.formatRequestID(marker)))
		_, err = client.NewSession().Commit(t.Context(), freshpath.Set("shelf:4999", []byte("late")), id)
		require.ErrorContains(t, err, "was used by a different transaction")
	}
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
}

// Format 2 counts rows in file order, so its row count would skip other rows today.
func TestImportSkipsNoRowForACheckpointOfAnEarlierFormat(t *testing.T) {
	t.Parallel()
	c, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	arguments, expected := writeShelves(t, 5000)
	c.killAfterProgress("import --rate 20 "+arguments, "imported")
	fileNames, err := filepath.Glob(filepath.Join(arguments[strings.LastIndex(arguments, " ")+1:], "import-*.json"))
	require.NoError(t, err)
	checkpoint, err := (&importCommand{Resume: true}).readCheckpoint(fileNames[0])
	require.NoError(t, err)
	for _, formatVersion := range []int{1, 2} {
		checkpoint.FormatVersion, checkpoint.RowCount = formatVersion, len(expected)-1
		require.NoError(t, atomicfile.WriteJSON(vfs.Default, fileNames[0], checkpoint))
		c.requireFailure("import --resume "+arguments, "repeat the import without --resume")
	}
	c.requireSuccess("import " + arguments)
	require.Equal(t, expected, c.exportRows(rowfile.FormatCSV, ""))
}

func TestOverlappingRestoreUndoesNoDelete(t *testing.T) {
	original, _ := startDataCluster(t, 1, writeFile(t, dataConfig))
	arguments, expected := writeShelves(t, 200)
	fileName := filepath.Join(t.TempDir(), "backup")
	original.requireSuccess("import " + arguments)
	original.requireSuccess("backup --timeout 1m " + fileName)

	restored := startUninitializedCluster(t, localcluster.Options{})
	first := restored.waitForProgress("restore --timeout 1m --rate 20 "+fileName, "restored")
	require.NoError(t, first.Process.Signal(syscall.SIGSTOP))
	restored.requireSuccess("restore --timeout 1m " + fileName)
	client := restored.dialCaches()
	retryUntilSuccess(t, func() error {
		_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("shelf:99"))
		return err
	})
	delete(expected, "shelf:99")
	require.NoError(t, first.Process.Signal(syscall.SIGCONT))
	require.Error(t, first.Wait())
	require.Equal(t, expected, restored.exportRows(rowfile.FormatCSV, ""))
}

func TestBackupAndRestore(t *testing.T) {
	original, originalClient := startDataCluster(t, 1, writeFile(t, dataConfig))
	arguments, expected := writeShelves(t, 3000)
	original.requireSuccess("import " + arguments)
	originalSession, fileName := originalClient.NewSession(), filepath.Join(t.TempDir(), "backup")
	savedVersion, err := originalSession.Commit(t.Context(), freshpath.Set("price:a", []byte("199")))
	require.NoError(t, err)
	expected["price:a"] = "199"
	require.Contains(t, original.requireSuccess("backup --timeout 1m "+fileName), "saved 3001 rows")
	original.requireFailure("restore "+fileName, "the source is already initialized")
	lostVersion, err := originalSession.Commit(t.Context(), freshpath.Set("price:a", []byte("249")))
	require.NoError(t, err)

	require.Equal(t, "249", original.exportRows(rowfile.FormatCSV, "")["price:a"])
	original.requireSuccess("fault kill source")
	original.requireFailure("backup --timeout 0s "+fileName, "--allow-stale")
	require.Len(t, original.exportRows(rowfile.FormatCSV, "--allow-stale"), len(expected))

	shape := testcluster.SmallestShape
	shape.Sources = 3
	restored := startUninitializedCluster(t, localcluster.Options{Shape: shape})
	content, err := os.ReadFile(fileName)
	require.NoError(t, err)
	restored.requireFailure("restore "+writeFile(t, string(content[:len(content)-9])), "truncated")
	restored.requireFailure("restore --keep-config "+fileName, `unknown table "shelf"`)
	restored.requireFailure("restore --first-index 1 "+fileName, "must be above")
	require.Contains(t, restored.requireSuccess("status"), "source init", "a refused restore has initialized the source")

	restored.killAfterProgress("restore --rate 20 "+fileName, "restored")
	client := restored.dialCaches()
	restored.requireSuccess("fault restart leader --wipe")
	for _, key := range []string{"shelf:999", "card:a"} {
		_, err = client.NewSession().Get(t.Context(), key)
		require.ErrorContains(t, err, config.RestoringReason)
	}
	_, err = client.NewSession().Commit(t.Context(), freshpath.Delete("shelf:999"))
	require.ErrorIs(t, err, freshpath.ErrUnavailable)
	require.ErrorContains(t, err, config.RestoringReason)
	restored.requireSuccess("config apply " + writeFile(t, dataConfig+"# An edit does not end the restore.\n"))
	restored.requireFailure("backup --timeout 0s --allow-stale "+fileName, config.RestoringReason)
	restored = restored.restartSupervisor(restored.options.Shape)
	require.Equal(t, config.RestoringReason, restored.fetchStatus("cache-r1-0").DescribeWait())
	cacheAddress := restored.GetManifest().SelectNodes(topology.RoleCache, "")[0].HTTPAddress
	require.ErrorContains(t, node.CallNode(t.Context(), http.MethodGet, cacheAddress, "/readyz", nil, &struct{}{}), "restore")
	client = restored.dialCaches()
	require.Contains(t, restored.requireSuccess("restore --timeout 1m "+fileName), "restored 3001 rows")
	restored.requireFailure("restore "+fileName, "already been restored")
	require.Equal(t, expected, restored.exportRows(rowfile.FormatJSONLines, ""))

	_, err = client.ResumeSession(originalSession.EncodeToken())
	require.ErrorIs(t, err, freshpath.ErrForeignSession)
	session := client.NewSession()
	for _, version := range []uint64{savedVersion, lostVersion} {
		_, err = session.Commit(t.Context(), freshpath.IfVersion("price:a", version), freshpath.Set("price:a", nil))
		require.ErrorIs(t, err, freshpath.ErrConflict)
	}
	var card freshpath.Result
	retryUntilSuccess(t, func() (err error) {
		card, err = session.Get(t.Context(), "card:a")
		return err
	})
	require.Regexp(t, `"price": ?199, ?"price_version": ?\d{16}`, string(card.Value))
}

func TestDataCommandsOnSecuredCluster(t *testing.T) {
	c := startSecuredCluster(t, smallShape)
	feedToken, checkpointFlag := c.addCredential(t, "feed --write prices"), " --format csv --checkpoint-dir "+t.TempDir()
	c.requireAllowed(t, feedToken, "import "+writeFile(t, "key,value\nprice:a,1\n")+checkpointFlag)
	c.requireRefused(t, feedToken, "import --rate 1 "+writeFile(t, "key,value\nprice:a,2\nstock:a,2\n")+checkpointFlag, "no write access to path=stock_levels")
	fileName := filepath.Join(t.TempDir(), "backup")
	c.requireRefused(t, feedToken, "export --format csv -", "no admin access")
	c.requireRefused(t, feedToken, "backup "+fileName, "no admin access")
	require.NoFileExists(t, fileName)
	c.requireAllowed(t, c.adminToken, "backup --timeout 1m "+fileName)
	c.requireRefused(t, feedToken, "restore "+fileName, "no admin access")
	c.Stop()

	restored := restoreSecuredCluster(t, fileName)
	require.Regexp(t, `^\{"key":"price:a","value":"1","version":\d{16}\}\n$`, restored.requireAllowed(t, restored.adminToken, "export --timeout 1m --format jsonl -"))
}
