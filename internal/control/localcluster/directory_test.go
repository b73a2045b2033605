package localcluster

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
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
	plan, err := PlanTopology(DefaultShape(), 21000)
	require.NoError(t, err)
	stored := previousPlan.Clone()
	stored.Version = 3
	joined := &stored.Nodes[slices.IndexFunc(stored.Nodes, func(node topology.Node) bool { return node.Role == topology.RoleSource })]
	joined.AssignAddresses("127.0.0.1", 22000)
	directory := &clusterDirectory{path: t.TempDir()}
	require.NoError(t, os.Mkdir(directory.getPrivatePath(""), 0o700))
	require.NoError(t, os.WriteFile(directory.getPrivatePath(topologyFileName), config.FormatTopology(stored), 0o600))

	next, err := directory.succeedTopology(Options{}, previousPlan, plan)
	require.NoError(t, err)
	require.Contains(t, next.Nodes, *joined)
	_, isStarted := plan.FindNode(joined.Name)
	require.False(t, isStarted)
	require.Len(t, plan.Nodes, len(stored.Nodes)-1)
}

func TestStartKeepsAChangeThatJoinedMembersHaveCommitted(t *testing.T) {
	const clusterID = "0123456789abcdef"
	shape := Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 2}
	previousPlan, err := PlanTopology(shape, 20000)
	require.NoError(t, err)
	plan, err := PlanTopology(shape, 21000)
	require.NoError(t, err)
	document := settings.Document{FormatVersion: 1, ConfigVersion: 1}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Header.Get(wire.ClusterIDHeader) == clusterID {
			_ = json.NewEncoder(response).Encode(&document)
		}
	}))
	defer server.Close()
	stored := previousPlan.Clone()
	stored.Version = 3
	joinedIndex := slices.IndexFunc(stored.Nodes, func(node topology.Node) bool { return node.Role == topology.RoleSource })
	stored.Nodes[joinedIndex].AssignAddresses("127.0.0.1", 22000)
	stored.Nodes[joinedIndex].HTTPAddress = server.Listener.Addr().String()
	directory := &clusterDirectory{path: t.TempDir()}
	require.NoError(t, os.Mkdir(directory.getPrivatePath(""), 0o700))
	require.NoError(t, os.WriteFile(directory.getPrivatePath(topologyFileName), config.FormatTopology(stored), 0o600))
	dataDirectory := directory.getDataDirectory(stored.Nodes[joinedIndex].Name)
	require.NoError(t, os.Mkdir(dataDirectory, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dataDirectory, "node.json"), []byte(`{"format_version": 1, "cluster_id": "`+clusterID+`"}`), 0o600))

	document.Topology = stored.Clone()
	document.Topology.Version++
	removed := stored.SelectNodes(func(node *topology.Node) bool { return node.Role == topology.RoleCache })[0]
	document.Topology.RemoveNode(removed.Name)
	server.Start()

	next, err := directory.succeedTopology(Options{Directory: directory.path}, previousPlan, plan)
	require.NoError(t, err)
	_, isListed := next.FindNode(removed.Name)
	require.False(t, isListed)
	require.Greater(t, next.Version, document.Topology.Version+1)

	next, err = directory.succeedTopology(Options{Directory: directory.path}, previousPlan, previousPlan.Clone())
	require.NoError(t, err)
	require.Equal(t, document.Topology.Version, next.Version, "unchanged flags must force no version")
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

func TestCopyForcesNoTopologyOnTheJoinedNodesOfItsOriginal(t *testing.T) {
	const nodeName = "replica-r1-0"
	for name, scenario := range map[string]struct {
		hasNoJoinedNode, keepsPorts, isLink, isRefused bool
		// originalClusterID is in the original directory when the copy starts. "" removes that directory.
		originalClusterID string
	}{
		"copy":                    {originalClusterID: "current", isRefused: true},
		"no joined node":          {originalClusterID: "current", hasNoJoinedNode: true},
		"same ports":              {originalClusterID: "current", keepsPorts: true},
		"symbolic link":           {originalClusterID: "current", isLink: true},
		"path of another cluster": {originalClusterID: "other"},
		"move":                    {},
	} {
		t.Run(name, func(t *testing.T) {
			d := &testDirectory{clusterDirectory: &clusterDirectory{path: t.TempDir()}, t: t, basePort: 20000}
			d.stored = d.planPorts(0)
			prepareDirectory := func(path string, portOffset int) error {
				// With the zero Shape and BasePort, only port 0 is checked, which is always free.
				options := Options{Directory: path}
				directory, err := openDirectory(options, d.planPorts(portOffset))
				if err == nil {
					directory.close()
				}
				return err
			}
			require.NoError(t, prepareDirectory(d.path, 0))
			if !scenario.hasNoJoinedNode {
				joined, _ := d.stored.FindNode("cache-r1-0")
				joined.Name = "cache-joined"
				joined.AssignAddresses("127.0.0.1", d.basePort+2*movedPortOffset)
				d.stored.AddNode(joined)
				d.stored.Version++
			}
			d.saveTopology(nodeName, "current", d.stored)
			copyPath := filepath.Join(t.TempDir(), "copy")
			if scenario.isLink {
				require.NoError(t, os.Symlink(d.path, copyPath))
			} else {
				require.NoError(t, os.CopyFS(copyPath, os.DirFS(d.path)))
			}
			if scenario.originalClusterID == "" {
				require.NoError(t, os.RemoveAll(d.path))
			} else {
				d.saveTopology(nodeName, scenario.originalClusterID, d.stored)
			}

			switch {
			case scenario.isRefused:
				for range 2 {
					require.ErrorContains(t, prepareDirectory(copyPath, movedPortOffset), "joined_nodes=[cache-joined]")
				}
				require.NoError(t, prepareDirectory(d.path, movedPortOffset))
			case scenario.keepsPorts:
				require.NoError(t, prepareDirectory(copyPath, 0))
			default:
				require.NoError(t, prepareDirectory(copyPath, movedPortOffset))
			}
		})
	}
}
