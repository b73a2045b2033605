package localcluster

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestRefusedStartLeavesTheDirectoryUnchanged(t *testing.T) {
	options := Options{Directory: t.TempDir(), Shape: DefaultShape(), ConfigFile: filepath.Join(t.TempDir(), "config.yaml")}
	require.NoError(t, os.WriteFile(options.ConfigFile, []byte("escalation: {max_rate: 7}"), 0o600))
	reopenDirectory := func(options Options) (*clusterDirectory, error) {
		placement, err := options.planTopology()
		require.NoError(t, err)
		directory, err := openDirectory(options, placement)
		if err == nil {
			directory.close()
		}
		return directory, err
	}
	_, err := reopenDirectory(options)
	require.NoError(t, err)

	require.NoError(t, os.WriteFile(options.ConfigFile, []byte("escalation: {max_rate: 8}"), 0o600))
	changed := options
	changed.Shape.Sources = 5
	_, err = reopenDirectory(changed)
	require.ErrorContains(t, err, "its source members are")

	options.ConfigFile, options.Shape.Caches = "", 3
	directory, err := reopenDirectory(options)
	require.NoError(t, err)
	require.Equal(t, 7, directory.config.Escalation.MaxRate)
	placement, err := config.LoadTopology(directory.getPrivatePath(topologyFileName))
	require.NoError(t, err)
	require.EqualValues(t, 3, placement.Version)
}

func TestStartReportsTheLogOfANodeThatExits(t *testing.T) {
	executable := filepath.Join(t.TempDir(), "failing")
	require.NoError(t, os.WriteFile(executable, []byte("#!/bin/sh\necho 'the disk is full'\nexit 3\n"), 0o700))
	options := Options{Directory: t.TempDir(), Shape: Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 1}, Executable: executable}
	_, err := Start(t.Context(), options)
	require.ErrorContains(t, err, "exit status 3")
	require.ErrorContains(t, err, "the disk is full")
	require.NoFileExists(t, filepath.Join(options.Directory, ManifestFileName))
}

func TestJoinedNodeKeepsAPlannedName(t *testing.T) {
	previousPlan, err := PlanTopology(DefaultShape(), 20000)
	require.NoError(t, err)
	plan, stored := previousPlan.Clone(), previousPlan.Clone()
	stored.Version = 3
	joined := &stored.Nodes[slices.IndexFunc(stored.Nodes, func(node topology.Node) bool { return node.Role == topology.RoleSource })]
	joined.AssignAddresses("127.0.0.1", 22000)
	directory := &clusterDirectory{path: t.TempDir()}
	require.NoError(t, os.Mkdir(directory.getPrivatePath(""), 0o700))
	require.NoError(t, os.WriteFile(directory.getPrivatePath(topologyFileName), config.FormatTopology(stored), 0o600))

	next, err := directory.succeedTopology(previousPlan, plan)
	require.NoError(t, err)
	require.Contains(t, next.Nodes, *joined)
	_, isStarted := plan.FindNode(joined.Name)
	require.False(t, isStarted)
	require.Len(t, plan.Nodes, len(stored.Nodes)-1)
}

func TestHostStartsOnADiskThatTakesNoFile(t *testing.T) {
	placement, err := PlanMachines(Shape{Sources: 1, Shards: 1, Replicas: 1, Caches: 1}, []Machine{{Host: "localhost", Region: "r1"}}, 7001)
	require.NoError(t, err)
	executable, err := exec.LookPath("true")
	require.NoError(t, err)
	options := Options{Directory: t.TempDir(), Executable: executable, Host: &Host{TopologyFile: filepath.Join(t.TempDir(), "topology.yaml"), Name: "localhost"}}
	require.NoError(t, os.WriteFile(options.Host.TopologyFile, config.FormatTopology(placement), 0o600))
	cluster, err := Start(t.Context(), options)
	require.NoError(t, err)
	cluster.Stop()

	manifestFile := filepath.Join(options.Directory, ManifestFileName)
	d := cluster.directory
	for _, fileName := range []string{manifestFile, d.getPrivatePath(configFileName), d.getPrivatePath(topologyFileName), d.getPrivatePath(planFileName)} {
		require.NoError(t, os.MkdirAll(filepath.Join(fileName+atomicfile.TemporarySuffix, "entry"), 0o700))
	}
	cluster, err = Start(t.Context(), options)
	require.NoError(t, err)
	defer cluster.Stop()
	require.NoFileExists(t, manifestFile)
	require.NoError(t, os.RemoveAll(manifestFile+atomicfile.TemporarySuffix))
	testenv.Poller{Timeout: time.Minute, Interval: 50 * time.Millisecond}.WaitUntil(t, "cluster.json was written", func() bool {
		_, err := ReadManifest(options.Directory)
		return err == nil
	})
}
