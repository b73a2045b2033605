package main

import (
	"encoding/xml"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/transport/loopback"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

func TestLoadClientsPayRoundTripsToOtherRegions(t *testing.T) {
	t.Parallel()
	const roundTrip = 200 * time.Millisecond
	cluster := startCluster(t, localcluster.Options{
		Shape:      localcluster.Shape{Sources: 1, Regions: 2, Shards: 1, Replicas: 1, Caches: 1},
		RoundTrips: []time.Duration{roundTrip},
	})
	// measurePing returns the fastest of three, from the client of r1 to the cache of region.
	measurePing := func(hasRegionDelay bool, region string) time.Duration {
		command := loadCommand{clusterFlags: clusterFlags{Dir: cluster.directory}, RegionDelay: hasRegionDelay}
		target, _, err := command.findTarget(t.Context())
		require.NoError(t, err)
		dial := target.Regions[0].DialContext
		if dial == nil {
			dial = wire.TCP{}.Dial
		}
		connection, err := dial(t.Context(), cluster.GetManifest().ListRESPAddresses(region)[0])
		require.NoError(t, err)
		defer func() { _ = connection.Close() }()
		fastest := time.Hour
		for range 3 {
			sentAt := time.Now()
			_, err = io.WriteString(connection, "PING\r\n")
			require.NoError(t, err)
			_, err = io.ReadFull(connection, make([]byte, len("+PONG\r\n")))
			require.NoError(t, err)
			fastest = min(fastest, time.Since(sentAt))
		}
		return fastest
	}
	require.GreaterOrEqual(t, measurePing(true, "r2"), roundTrip)
	require.Less(t, measurePing(true, "r1"), roundTrip/2)
	require.Less(t, measurePing(false, "r2"), roundTrip/2)
}

func TestLoadFromSeveralGenerators(t *testing.T) {
	cluster := startCluster(t, localcluster.Options{Shape: localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 2, Views: 1}})
	port, err := loopback.FindFreePorts(4)
	require.NoError(t, err)
	directory := t.TempDir()
	var outputs [4]string
	var exitCodes [4]int
	var generators sync.WaitGroup
	for index := range outputs {
		generators.Go(func() {
			outputs[index], exitCodes[index] = cluster.runCommand(fmt.Sprintf("load --duration 2s --read-rate 400 --write-rate 100 --keys 6400 --stores 8 --catalog-rate 50000 --client-count 2 "+
				"--generators 127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d,127.0.0.1:%d --generator-index %d --store-groups 2 --group-by-slot --timeline %s/%[5]d.jsonl",
				port, port+1, port+2, port+3, index, directory))
		})
	}
	generators.Wait()
	require.Zero(t, exitCodes, "%s", outputs)
	// Each generator loads and reads back 1,600 keys.
	require.Regexp(t, `(?s) 6\d{3} of 6\d{3} keys read back.*at most.*verdict: PASS`, outputs[0])
	require.Regexp(t, ` 1\d{3} of 1\d{3} keys read back`, outputs[3])

	timelineFile, plotFile := filepath.Join(directory, "0.jsonl"), filepath.Join(directory, "plot.svg")
	output, exitCode := runProcess(t, "timeline", timelineFile, "--phase", "0s-1m:<calm>", "--svg", plotFile)
	require.Zero(t, exitCode, output)
	require.Contains(t, output, "read:all")
	content, err := os.ReadFile(plotFile)
	require.NoError(t, err)
	var image struct {
		Texts []string `xml:"text"`
	}
	require.NoError(t, xml.Unmarshal(content, &image))
	require.Subset(t, image.Texts, []string{"<calm>", "p99", "order_status"})

	for expected, arguments := range map[string][]string{
		"no interval from 1h":   {timelineFile, "--phase", "1h-2h:late"},
		"START before END":      {timelineFile, "--phase", "2s-1s:reversed"},
		`no series "carts"`:     {timelineFile, "--series", "carts", "--svg", plotFile},
		"of a .jsonl timeline:": {plotFile},
	} {
		output, exitCode := runProcess(t, append([]string{"timeline"}, arguments...)...)
		require.NotZero(t, exitCode)
		require.Contains(t, output, expected)
	}
}

func TestLoadWritesOnlyIntoItsOwnStores(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Options{Shape: localcluster.Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1, Views: 1}})
	const commandLine = "load --duration 200ms --keys 1000 --stores 2 --read-rate 50 --write-rate 200 --no-check "
	c.requireSuccess("set stock:{s1}:sku3 349")
	for _, flags := range []string{"", "--no-catalog"} {
		c.requireFailure(commandLine+flags, `key="stock:{s1}:sku3"`)
	}
	c.requireSuccess(commandLine + "--no-catalog --write-rate 0")
	require.Equal(t, map[string]string{"stock:{s1}:sku3": "349"}, c.exportRows(rowfile.FormatCSV, ""))
	for _, flags := range []string{"--first-store 10 --no-catalog", "--first-store 10", "--first-store 10", "--overwrite"} {
		c.requireSuccess(commandLine + flags)
	}
}
