package localcluster

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/volatile"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

const (
	logDirectoryName = "logs"
	// privateDirectoryName holds the files below, and the fault state.
	privateDirectoryName = "supervisor"
	topologyFileName     = "topology.yaml"
	// planFileName holds the topology that the flags gave, without the changes of `freshpath topology`.
	planFileName = "plan.yaml"
	// These hold the plan and the topology from which the last forced topology was derived.
	basePlanFileName     = "base-plan.yaml"
	baseTopologyFileName = "base-topology.yaml"
	configFileName       = "config.yaml"
	tokenFileName        = "fault-token"
	lockFileName         = "lock"
	originFileName       = "origin.json"
	// waitingManifestFileName holds the Manifest of a cluster whose start has waited for the operator.
	waitingManifestFileName = "waiting.json"
)

// forcedVersionStep skips the version of one change, which can be committed and on no member's disk yet.
const forcedVersionStep = 2

// clusterDirectory is the locked directory of a cluster.
type clusterDirectory struct {
	path   string
	lock   io.Closer
	config *config.Config
	origin origin
	// isReused says that a cluster has run here before.
	isReused bool
}

func (d *clusterDirectory) getPrivatePath(name string) string {
	return filepath.Join(d.path, privateDirectoryName, name)
}

func (d *clusterDirectory) getDataDirectory(name string) string { return filepath.Join(d.path, name) }

func (d *clusterDirectory) getLogFile(name string) string {
	return filepath.Join(d.path, logDirectoryName, name+".log")
}

// openDirectory checks everything that it can before it replaces the topology and the configuration.
// It gives placement the version and the slots with which its nodes start.
func openDirectory(options Options, placement *topology.Map) (_ *clusterDirectory, err error) {
	d := &clusterDirectory{path: options.Directory}
	if d.config, err = d.loadConfig(options.ConfigFile); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(d.path, logDirectoryName), 0o750); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(d.getPrivatePath(""), 0o700); err != nil {
		return nil, err
	}
	if d.lock, err = vfs.Default.Lock(d.getPrivatePath(lockFileName)); err != nil {
		return nil, fmt.Errorf("another cluster is running in %s: %w", d.path, err)
	}
	d.removeManifest()
	if err := d.prepare(options, placement); err != nil {
		d.close()
		return nil, err
	}
	return d, nil
}

// loadConfig is config.Load, but leaves the types of a view that the last start had too to the source, which knows
// whether that view is migrated.
func (d *clusterDirectory) loadConfig(fileName string) (*config.Config, error) {
	loaded, err := config.LoadStored(fileName)
	if err != nil || loaded.GetStrictError() == nil {
		return loaded, err
	}
	if saved, err := config.LoadStored(d.getPrivatePath(configFileName)); err == nil {
		saved = saved.Recompile(config.Typing{UntypedViews: []string{config.AllViews}})
		loaded = loaded.Recompile(config.Typing{UntypedViews: saved.ListUntypedViews(loaded)})
	}
	return loaded, loaded.GetStrictError()
}

func (d *clusterDirectory) prepare(options Options, placement *topology.Map) error {
	if options.Host == nil {
		if err := loopback.CheckPorts(options.BasePort, options.Shape.CountPorts()); err != nil {
			return err
		}
	}
	planText, next := config.FormatTopology(placement), placement
	previous, err := config.LoadTopology(d.getPrivatePath(planFileName))
	if errors.Is(err, fs.ErrNotExist) {
		previous, err = config.LoadTopology(d.getPrivatePath(topologyFileName))
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		d.removeVolatileState(placement)
	case err != nil:
		return err
	}
	var storedOrigin origin
	if storedOrigin, d.origin, err = d.loadOrigin(options, previous, placement); err != nil {
		return err
	}
	if d.isReused = previous != nil; d.isReused && options.ConfigFile == "" {
		if d.config, err = d.loadSavedConfig(previous); err != nil {
			return err
		}
	}
	if d.isReused && options.Host == nil {
		if err := config.CheckNotEmpty(options.ConfigFile, d.config.Text); err != nil && options.ConfigFile != "" {
			return err
		}
		if next, err = d.succeedTopology(previous, placement); err != nil {
			return err
		}
	}
	if d.origin != storedOrigin {
		if err := atomicfile.WriteJSON(vfs.Default, d.getPrivatePath(originFileName), d.origin); err != nil {
			return err
		}
	}
	return errors.Join(d.saveConfig(d.config), d.updateFile(topologyFileName, config.FormatTopology(next)), d.updateFile(planFileName, planText))
}

// updateFile needs no disk space if the private file has content already.
func (d *clusterDirectory) updateFile(name string, content []byte) error {
	if stored, err := os.ReadFile(d.getPrivatePath(name)); err == nil && bytes.Equal(stored, content) {
		return atomicfile.SyncDirectory(vfs.Default, d.getPrivatePath(""))
	}
	return atomicfile.Write(vfs.Default, d.getPrivatePath(name), content)
}

func (d *clusterDirectory) saveConfig(configuration *config.Config) error {
	d.config = configuration
	return d.updateFile(configFileName, []byte(configuration.Text))
}

// succeedTopology returns the topology that the cluster has stored, with the difference between
// previousPlan and plan. It reduces plan to the nodes that this topology lists.
func (d *clusterDirectory) succeedTopology(previousPlan, plan *topology.Map) (*topology.Map, error) {
	stored, err := config.LoadTopology(d.getPrivatePath(topologyFileName))
	if err != nil {
		stored = previousPlan
	}
	saved := d.readSavedTopology(previousPlan, stored)
	lastPlan := previousPlan
	// The start that forced stored can have failed before any node adopted it.
	forced := stored
	base, basePlan := d.loadBase(forced)
	if base != nil && saved != nil && saved.Version < stored.Version {
		stored, previousPlan = base, basePlan
	}
	if saved != nil && saved.Version >= stored.Version {
		stored = saved
	}
	if base != nil && hasEarlierAddress(stored, basePlan, lastPlan) {
		previousPlan = basePlan
	}
	next := mergeTopologies(stored, previousPlan, plan)
	next.Version = stored.Version
	isChanged := !bytes.Equal(config.FormatTopology(next), config.FormatTopology(stored))
	if isChanged {
		next.Version += forcedVersionStep
	}
	reduced, err := reducePlan(plan, next)
	if err := cmp.Or(checkCompatibility(previousPlan, plan), next.CheckCoverage(), err); err != nil {
		return nil, fmt.Errorf("%s holds a cluster of another shape: %w; use the earlier flags or a new directory", d.path, err)
	}
	if isChanged {
		if err := checkNoJoinedNodes(previousPlan, reduced, next); err != nil {
			return nil, err
		}
		if err := cmp.Or(d.updateFile(basePlanFileName, config.FormatTopology(previousPlan)), d.updateFile(baseTopologyFileName, config.FormatTopology(stored))); err != nil {
			return nil, err
		}
	} else if next.Version != forced.Version {
		// A later version that the source issues must not pass for the forced one.
		if err := os.RemoveAll(d.getPrivatePath(baseTopologyFileName)); err != nil {
			return nil, err
		}
	}
	*plan = *reduced
	return next, nil
}

// checkNoJoinedNodes refuses to force next unless planned has all of its nodes. A forced topology bypasses the source:
// it would revert what joined members have committed, and a joined node would pass a copy's topology to its original.
func checkNoJoinedNodes(previousPlan, planned, next *topology.Map) error {
	var joinedNames []string
	for _, listed := range next.ListAllNodes() {
		if _, isPlanned := planned.FindNode(listed.Name); !isPlanned {
			joinedNames = append(joinedNames, listed.Name)
		}
	}
	if len(joinedNames) == 0 {
		return nil
	}
	slices.Sort(joinedNames)
	first := previousPlan.Nodes[0]
	return fmt.Errorf("the flags change a topology that has joined_nodes=%v; start with the earlier flags, which give "+
		"node_count=%d and node_address=%s to %s, and then change it or remove those nodes with `freshpath topology`",
		joinedNames, len(previousPlan.Nodes), first.NodeAddress, first.Name)
}

// hasEarlierAddress reports whether placement lists a node at its address in basePlan, although plan has moved it.
func hasEarlierAddress(placement, basePlan, plan *topology.Map) bool {
	return slices.ContainsFunc(basePlan.Nodes, func(before topology.Node) bool {
		listed, _ := placement.FindNode(before.Name)
		planned, isPlanned := plan.FindNode(before.Name)
		return isPlanned && planned.NodeAddress != before.NodeAddress && listed.NodeAddress == before.NodeAddress
	})
}

// removeAppliedBase forgets the base of a forced topology once committed has its addresses. A node that joins at
// an address of the base plan afterwards would otherwise pass for one that has not moved.
func (d *clusterDirectory) removeAppliedBase(committed *topology.Map) error {
	basePlan, baseErr := config.LoadTopology(d.getPrivatePath(basePlanFileName))
	plan, planErr := config.LoadTopology(d.getPrivatePath(planFileName))
	if baseErr == nil && planErr == nil && !hasEarlierAddress(committed, basePlan, plan) {
		return os.RemoveAll(d.getPrivatePath(baseTopologyFileName))
	}
	return nil
}

// loadBase returns the topology and the plan from which placement was derived, or nil unless it was forced.
func (d *clusterDirectory) loadBase(placement *topology.Map) (base, basePlan *topology.Map) {
	base, topologyErr := config.LoadTopology(d.getPrivatePath(baseTopologyFileName))
	basePlan, planErr := config.LoadTopology(d.getPrivatePath(basePlanFileName))
	if topologyErr != nil || planErr != nil || base.Version+forcedVersionStep != placement.Version {
		return nil, nil
	}
	return base, basePlan
}

// reducePlan returns the nodes that placement lists with their address in plan, whatever their state.
func reducePlan(plan, placement *topology.Map) (*topology.Map, error) {
	reduced := &topology.Map{Version: placement.Version}
	for _, planned := range plan.Nodes {
		if listed, isListed := placement.FindNode(planned.Name); isListed && listed.NodeAddress == planned.NodeAddress {
			reduced.Nodes = append(reduced.Nodes, listed)
		}
	}
	if len(reduced.Nodes) == 0 {
		return nil, fmt.Errorf("its topology_version=%d lists none of the nodes that the flags give", placement.Version)
	}
	return reduced, nil
}

// readSavedTopology returns the cluster's latest topology in the data directories of plan, or nil.
func (d *clusterDirectory) readSavedTopology(plan, placement *topology.Map) (saved *topology.Map) {
	for _, document := range d.readSavedDocuments(plan, placement) {
		if saved == nil || document.Topology.Version > saved.Version {
			saved = document.Topology
		}
	}
	return saved
}

// loadSavedConfig returns the latest configuration that the cluster has stored. The supervisor's own copy counts only
// without one, because it can be from a start that was refused.
func (d *clusterDirectory) loadSavedConfig(plan *topology.Map) (*config.Config, error) {
	placement, _ := config.LoadTopology(d.getPrivatePath(topologyFileName))
	documents := d.readSavedDocuments(plan, cmp.Or(placement, plan))
	if len(documents) == 0 {
		return config.LoadStored(d.getPrivatePath(configFileName))
	}
	return slices.MaxFunc(documents, func(a, b *settings.Document) int { return cmp.Compare(a.ConfigVersion, b.ConfigVersion) }).ParseConfig()
}

// readSavedDocuments returns the cluster's settings in the data directories of plan. The nodes that placement lists
// decide the cluster ID, because a removed one can keep that of an earlier cluster.
func (d *clusterDirectory) readSavedDocuments(plan, placement *topology.Map) (documents []*settings.Document) {
	var clusterID string
	listed, _ := reducePlan(plan, placement)
	listed = cmp.Or(listed, plan)
	for _, member := range slices.Concat(members.List(listed), listed.Nodes, plan.Nodes) {
		path := d.getDataDirectory(member.Name)
		savedID := node.ReadClusterID(path)
		if clusterID = cmp.Or(clusterID, savedID); savedID != clusterID {
			continue
		}
		// A node reports its own unreadable file when it starts.
		if document, _ := settings.ReadFile(vfs.Default, path); document != nil {
			documents = append(documents, document)
		}
	}
	return documents
}

// mergeTopologies keeps the splits, drains, removals and joins of stored, and applies what the flags have changed.
func mergeTopologies(stored, previousPlan, plan *topology.Map) *topology.Map {
	merged := &topology.Map{}
	for _, listed := range stored.ListAllNodes() {
		before, _ := previousPlan.FindNode(listed.Name)
		switch planned, isPlanned := plan.FindNode(listed.Name); {
		// A node that has joined, even under a planned name, has its own process and data directory.
		case listed.NodeAddress != before.NodeAddress && listed.NodeAddress != planned.NodeAddress:
			merged.AddNode(listed)
		case isPlanned && planned.Slots == before.Slots:
			planned.Slots, planned.IsHead, planned.State, planned.Replaces = listed.Slots, listed.IsHead, listed.State, listed.Replaces
			merged.AddNode(planned)
		case isPlanned:
			merged.AddNode(planned)
		}
	}
	for _, planned := range plan.Nodes {
		_, wasPlanned := previousPlan.FindNode(planned.Name)
		if _, isListed := merged.FindNode(planned.Name); wasPlanned || isListed {
			continue
		}
		isPartOfPlanned := func(shard keyspace.SlotRange) bool { return shard != planned.Slots && planned.Slots.Covers(shard) }
		if !planned.IsHead && slices.ContainsFunc(merged.ListShards(planned.Role, planned.Region), isPartOfPlanned) {
			planned.Slots = keyspace.SlotRange{}
			planned = merged.CompleteNode(planned)
		}
		merged.AddNode(planned)
	}
	return merged
}

// removeVolatileState discards what a deleted cluster at the same path has left in memory.
func (d *clusterDirectory) removeVolatileState(placement *topology.Map) {
	if store, err := volatile.OpenStore(); err == nil {
		for _, node := range placement.Nodes {
			_ = store.Remove(d.getDataDirectory(node.Name))
		}
	}
}

// checkCompatibility accepts new ports, and added or removed nodes other than source members.
func checkCompatibility(previous, next *topology.Map) error {
	for _, after := range next.Nodes {
		if before, existed := previous.FindNode(after.Name); existed && after.Role != topology.RoleCache && before.Slots != after.Slots {
			return fmt.Errorf("%s holds the slots %s, and --shards and --views give it %s", after.Name, before.Slots, after.Slots)
		}
	}
	return checkSourceNames(previous, next)
}

func checkSourceNames(previous, next *topology.Map) error {
	listSources := func(placement *topology.Map) (names []string) {
		for _, node := range placement.Nodes {
			if node.Role == topology.RoleSource {
				names = append(names, node.Name)
			}
		}
		slices.Sort(names)
		return names
	}
	if before, after := listSources(previous), listSources(next); !slices.Equal(before, after) {
		return fmt.Errorf("its source members are %v, and --sources and --regions give %v", before, after)
	}
	return nil
}

func (d *clusterDirectory) removeManifest() {
	_ = os.Remove(d.getPrivatePath(waitingManifestFileName))
	_ = os.Remove(filepath.Join(d.path, ManifestFileName))
}

func (d *clusterDirectory) close() {
	d.removeManifest()
	_ = d.lock.Close()
}
