package localcluster

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

// movedPortOffset exceeds the port count of a plan.
const movedPortOffset = 20

// testDirectory is that of a cluster with one planned source member. Each joined one answers with its entry of answers, unless that is nil.
type testDirectory struct {
	*clusterDirectory
	t            *testing.T
	basePort     int
	plan, stored *topology.Map
	answers      []atomic.Pointer[topology.Map]
}

func newTestDirectory(t *testing.T, joinedCount int) *testDirectory {
	d := &testDirectory{clusterDirectory: &clusterDirectory{path: t.TempDir(), config: &config.Config{}}, t: t, answers: make([]atomic.Pointer[topology.Map], joinedCount)}
	require.NoError(t, os.Mkdir(d.getPrivatePath(""), 0o700))
	var err error
	d.basePort, err = loopback.FindFreePorts(3 * movedPortOffset)
	require.NoError(t, err)
	d.plan = d.planPorts(0)
	d.stored = d.plan.Clone()
	for i := range d.answers {
		server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
			if placement := d.answers[i].Load(); placement != nil {
				_ = json.NewEncoder(response).Encode(newDocument(placement))
			}
		}))
		t.Cleanup(server.Close)
		d.stored.AddNode(topology.Node{
			Name: fmt.Sprint("joined-", i), Role: topology.RoleSource, Region: "r1", Slots: keyspace.AllSlots,
			NodeAddress: fmt.Sprint("127.0.0.1:", d.basePort+2*movedPortOffset+i), HTTPAddress: server.Listener.Addr().String(),
		})
		d.answers[i].Store(d.stored)
	}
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
	next, err := d.succeedTopology(Options{Directory: d.path}, d.plan, d.planPorts(portOffset))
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

func TestChangeOfTheSourceSupersedesAnInterruptedStart(t *testing.T) {
	for _, versionCount := range []uint64{1, 2, 1 << 40} {
		t.Run(fmt.Sprint("version_count=", versionCount), func(t *testing.T) {
			d := newTestDirectory(t, 2)
			drained := d.buildDrain(versionCount)
			require.NoError(t, d.prepareStart(movedPortOffset))
			d.saveTopology("replica-r1-0", "current", d.stored)
			d.answers[0].Store(drained)
			forcedVersion := d.stored.Version
			require.NoError(t, d.prepareStart(movedPortOffset))
			d.requireDrainAtPlannedAddress()
			require.Greater(t, d.stored.Version, max(forcedVersion, drained.Version))
		})
	}
}

func TestChangedFlagsNeedAnAnswerFromEveryJoinedMajority(t *testing.T) {
	d := newTestDirectory(t, 4)
	for i := range 3 {
		d.answers[i].Store(nil)
	}
	require.ErrorIs(t, d.prepareStart(movedPortOffset), errJoinedMembersSilent)
	d.answers[0].Store(d.buildDrain(1))
	require.NoError(t, d.prepareStart(movedPortOffset))
	d.requireDrainAtPlannedAddress()
}

func TestRemovedMemberDoesNotDecideTheClusterID(t *testing.T) {
	d := newTestDirectory(t, 1)
	d.stored.RemoveNode("source-r1-0")
	d.saveTopology("source-r1-0", "earlier", d.stored)
	d.saveTopology("replica-r1-0", "current", d.buildDrain(1))
	require.NoError(t, d.prepareStart(movedPortOffset))
	d.requireDrainAtPlannedAddress()
}

func TestAbandonedStartLetsNoLaggingMemberRevertAChange(t *testing.T) {
	d := newTestDirectory(t, 1)
	require.NoError(t, d.prepareStart(movedPortOffset))
	require.NoError(t, d.prepareStart(0))
	lagging := d.stored.Clone()
	lagging.Version++
	d.answers[0].Store(lagging)
	d.saveTopology("replica-r1-0", "current", d.buildDrain(forcedVersionStep))
	for range 2 {
		require.NoError(t, d.prepareStart(0))
		d.requireDrainAtPlannedAddress()
	}
}
