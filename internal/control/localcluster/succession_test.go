package localcluster

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

// movedPortOffset exceeds the port count of a plan.
const movedPortOffset = 20

// testDirectory is that of a cluster with one planned source member.
type testDirectory struct {
	*clusterDirectory
	t            *testing.T
	basePort     int
	plan, stored *topology.Map
}

func newTestDirectory(t *testing.T) *testDirectory {
	d := &testDirectory{clusterDirectory: &clusterDirectory{path: t.TempDir(), config: &config.Config{}}, t: t}
	require.NoError(t, os.Mkdir(d.getPrivatePath(""), 0o700))
	var err error
	d.basePort, err = loopback.FindFreePorts(3 * movedPortOffset)
	require.NoError(t, err)
	d.plan = d.planPorts(0)
	d.stored = d.plan.Clone()
	d.saveTopology("replica-r1-0", "current", d.stored)
	return d
}

func newDocument(placement *topology.Map) *settings.Document {
	return &settings.Document{FormatVersion: 1, ConfigVersion: 1, Topology: placement}
}

func (d *testDirectory) planPorts(portOffset int) *topology.Map {
	plan, err := PlanTopology(Shape{Sources: 1, Regions: 1, Shards: 1, Replicas: 1, Caches: 2}, d.basePort+portOffset)
	require.NoError(d.t, err)
	return plan
}

func (d *testDirectory) saveTopology(name, clusterID string, placement *topology.Map) {
	var compressed bytes.Buffer
	writer, path := gzip.NewWriter(&compressed), d.getDataDirectory(name)
	require.NoError(d.t, json.NewEncoder(writer).Encode(newDocument(placement)))
	require.NoError(d.t, writer.Close())
	require.NoError(d.t, os.MkdirAll(path, 0o700))
	require.NoError(d.t, os.WriteFile(filepath.Join(path, "settings.json.gz"), compressed.Bytes(), 0o600))
	require.NoError(d.t, os.WriteFile(filepath.Join(path, "node.json"), fmt.Appendf(nil, `{"format_version": 1, "cluster_id": %q}`, clusterID), 0o600))
}

// prepareStart replaces d.stored and d.plan as a start at portOffset does.
func (d *testDirectory) prepareStart(portOffset int) error {
	require.NoError(d.t, d.updateFile(topologyFileName, config.FormatTopology(d.stored)))
	next, err := d.succeedTopology(d.plan, d.planPorts(portOffset))
	if err == nil {
		d.stored, d.plan = next, d.planPorts(portOffset)
	}
	return err
}

func (d *testDirectory) buildDrain(versionCount uint64) *topology.Map {
	drained := d.stored.Clone()
	drained.Version += versionCount
	drained.SetState("cache-r1-1", topology.StateDrained)
	return drained
}

func (d *testDirectory) requireDrainAtPlannedAddress() {
	expected, _ := d.plan.FindNode("cache-r1-1")
	expected.State = topology.StateDrained
	require.Equal(d.t, []topology.Node{expected}, d.stored.Standby)
}

// On PostgreSQL a change has a commit index as its version, and so outranks a forced topology.
func TestChangeOfTheSourceSupersedesAnInterruptedStart(t *testing.T) {
	d := newTestDirectory(t)
	drained := d.buildDrain(1 << 40)
	require.NoError(t, d.prepareStart(movedPortOffset))
	d.saveTopology("replica-r1-0", "current", drained)
	require.NoError(t, d.prepareStart(movedPortOffset))
	d.requireDrainAtPlannedAddress()
	require.Greater(t, d.stored.Version, drained.Version)
}

func TestChangedFlagsAreRefusedWithAJoinedNode(t *testing.T) {
	for _, state := range []topology.State{topology.StateActive, topology.StateJoining, topology.StateDrained} {
		d := newTestDirectory(t)
		grown := d.stored.Clone()
		joined, _ := grown.FindNode("cache-r1-0")
		joined.Name, joined.State = "cache-joined", state
		joined.AssignAddresses("127.0.0.1", d.basePort+2*movedPortOffset)
		grown.AddNode(joined)
		grown.Version++
		d.saveTopology("replica-r1-0", "current", grown)
		require.ErrorContains(t, d.prepareStart(movedPortOffset), "joined_nodes=[cache-joined]")
		require.NoError(t, d.prepareStart(0))
		require.Equal(t, grown.Version, d.stored.Version, "unchanged flags must force no version")
	}
}

func TestRemovedMemberDoesNotDecideTheClusterID(t *testing.T) {
	d := newTestDirectory(t)
	joined, _ := d.stored.FindNode("source-r1-0")
	joined.Name = "source-joined"
	joined.AssignAddresses("127.0.0.1", d.basePort+2*movedPortOffset)
	d.stored.AddNode(joined)
	d.stored.RemoveNode("source-r1-0")
	d.saveTopology("source-r1-0", "earlier", d.stored)
	d.saveTopology("replica-r1-0", "current", d.buildDrain(1))
	require.NoError(t, d.prepareStart(0))
	d.requireDrainAtPlannedAddress()
}

func TestAbandonedStartRevertsNoLaterChange(t *testing.T) {
	d := newTestDirectory(t)
	require.NoError(t, d.prepareStart(movedPortOffset))
	require.NoError(t, d.prepareStart(0))
	d.saveTopology("replica-r1-0", "current", d.buildDrain(forcedVersionStep))
	for range 2 {
		require.NoError(t, d.prepareStart(0))
		d.requireDrainAtPlannedAddress()
	}
}
