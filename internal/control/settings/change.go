package settings

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/security"
)

// Change is one atomic edit of the settings. The leader applies it to the stored Document, so
// concurrent changes of different nodes do not conflict.
type Change struct {
	// ConfigText replaces the configuration.
	ConfigText *string `json:"config_text,omitempty"`
	// ConfigFileName is set if ConfigText is a user's file, whose mistakes refuse the Change.
	ConfigFileName string `json:"config_file_name,omitempty"`
	// ExpectedConfigVersion is Plan.ConfigVersion, or zero for any. Another stored version refuses a different ConfigText.
	ExpectedConfigVersion uint64 `json:"expected_config_version,omitempty"`
	// UntypedViews is config.Typing.UntypedViews, if ConfigText is that of a backup.
	UntypedViews []string `json:"untyped_views,omitempty"`
	// IsReapplied gives ConfigText a new version even if it is unchanged, so that builders retry the views that they have dropped.
	IsReapplied bool `json:"is_reapplied,omitempty"`
	// Restore starts or finishes the only restore of a cluster.
	Restore *config.Restore `json:"restore,omitempty"`
	// Topology replaces the topology. Its Version is the one that it was derived from, or zero for any.
	Topology *topology.Map `json:"topology,omitempty"`
	// Join adds a node; see topology.Map.CompleteNode. All but source members start in StateJoining.
	Join *topology.Node `json:"join,omitempty"`
	// Joined names a node that has caught up. Unless it is drained, it is activated and removes the node that it replaces.
	Joined string `json:"joined,omitempty"`
	// Replaced names the node that Join replaces.
	Replaced string   `json:"replaced,omitempty"`
	Activate []string `json:"activate,omitempty"`
	Drain    []string `json:"drain,omitempty"`
	// Remove may name nodes that are already absent.
	Remove []string `json:"remove,omitempty"`
	// Stopped names removed nodes that no longer run, so that no later change waits for them.
	Stopped []string `json:"stopped,omitempty"`
	// RequiredActive names the nodes that the sender counts on to take over. Each must still be active.
	RequiredActive []string             `json:"required_active,omitempty"`
	AddCredential  *security.Credential `json:"add_credential,omitempty"`
	// RevokeCredential may name one that is already absent.
	RevokeCredential string `json:"revoke_credential,omitempty"`
	// IsForced accepts a configuration that breaks clients or sessions, and a topology that interrupts
	// views or leaves a region without caches. It never accepts a risk to the source.
	IsForced bool `json:"is_forced,omitempty"`
	// IsDryRun runs every check, stores nothing, and returns a Plan.
	IsDryRun bool `json:"is_dry_run,omitempty"`
	// FinalizesVersion raises the cluster version to the newest that a node supports, if all do.
	FinalizesVersion bool `json:"finalizes_version,omitempty"`
	// CommandVersion is the newest cluster version of the binary that sets FinalizesVersion.
	CommandVersion version.Cluster `json:"command_version,omitempty"`

	// survey is set by the leader, for FinalizesVersion.
	survey versionSurvey
	// plan is set by the leader, for IsDryRun.
	plan *Plan
}

func (c *Change) isEmpty() bool { return reflect.ValueOf(*c).IsZero() }

// revokesAtMost reports whether c stores nothing but a revocation.
func (c *Change) revokesAtMost() bool {
	rest := *c
	rest.RevokeCredential = ""
	return rest.isEmpty() || c.IsDryRun
}

func (c *Change) isFromOperator() bool { return !c.isEmpty() && c.Join == nil && c.Joined == "" }

// checkConfigVersion accepts a ConfigText that current already has, as on the retry of a stored Change.
func (c *Change) checkConfigVersion(current *Document) error {
	if c.ExpectedConfigVersion == 0 || c.ExpectedConfigVersion == current.ConfigVersion ||
		c.ConfigText == nil || *c.ConfigText == current.ConfigText {
		return nil
	}
	return fmt.Errorf("the configuration changed from version %d to %d while the views were being built; "+
		"compare the file with `freshpath config show --yaml`, and apply it again",
		c.ExpectedConfigVersion, current.ConfigVersion)
}

// applyTo returns the successor of current, which keeps the version of each unchanged part. voters
// are the source's voting members, or nil if its database has none.
func (c *Change) applyTo(current *Document, voters []string) (*Document, error) {
	if c.isEmpty() {
		return current, nil
	}
	next := *current
	placement, err := c.EditTopology(current.Topology)
	if err != nil {
		return nil, err
	}
	if !placement.HasSameNodes(current.Topology) {
		if err := c.checkTopology(current.Topology, placement, voters); err != nil {
			return nil, err
		}
		if clusterVersion := current.GetClusterVersion(); current.Topology.HasHead() && !placement.HasHead() &&
			clusterVersion < version.Ranges {
			return nil, fmt.Errorf("it leaves no head replica, which needs cluster_version=%d, and the cluster has %d; "+
				"upgrade every node and run `freshpath cluster finalize`", version.Ranges, clusterVersion)
		}
		placement.Version, next.Topology = current.Topology.Version+1, placement
	}
	if c.ConfigText != nil && (*c.ConfigText != current.ConfigText || c.IsReapplied || c.UntypedViews != nil) {
		if err := c.replaceConfig(current, &next); err != nil {
			return nil, err
		}
	}
	if c.Restore == nil {
		return &next, nil
	}
	restore := *c.Restore
	if restore.EpochGaps = current.Restore.EpochGaps; !restore.Equal(current.Restore) {
		if current.Restore.Floor != 0 {
			return nil, errors.New("the cluster has already been restored")
		}
		next.ConfigVersion, next.Restore = current.ConfigVersion+1, restore
	}
	return &next, nil
}

func (c *Change) checkTopology(previous, next *topology.Map, voters []string) error {
	if c.Topology != nil && c.Topology.Version != 0 && c.Topology.Version != previous.Version {
		return fmt.Errorf("it derives from topology version %d, but the cluster has version %d; start from `freshpath topology show`", c.Topology.Version, previous.Version)
	}
	for _, name := range c.RequiredActive {
		if node, isFound := next.FindNode(name); !isFound || node.State != topology.StateActive {
			return fmt.Errorf("another change has taken %s out of service", name)
		}
	}
	if err := next.CheckCoverage(); err != nil {
		return err
	}
	if _, err := config.ParseTopology("(resulting topology)", config.FormatTopology(next)); err != nil {
		return err
	}
	if err := errors.Join(checkSourceChange(previous, next, voters), checkNodeChanges(previous, next)); err != nil || c.IsForced {
		return err
	}
	return suggestForce(listTopologyRisks(previous, next))
}

// replaceConfig leaves the columns of the SQL tables to Authority.checkDatabase.
func (c *Change) replaceConfig(previous, next *Document) error {
	next.ConfigVersion, next.ConfigText = previous.ConfigVersion+1, *c.ConfigText
	next.Typing = next.UpgradeTyping(config.Typing{UntypedViews: c.UntypedViews})
	after, err := c.parseConfig(next)
	if err != nil {
		return err
	}
	before, err := previous.ParseConfig()
	if err != nil {
		return err
	}
	if c.UntypedViews == nil {
		next.Typing.UntypedViews = before.ListUntypedViews(after)
	}
	if after = after.Recompile(next.Typing); c.ConfigFileName != "" && after.GetStrictError() != nil {
		return after.GetStrictError()
	}
	if err := checkConfigSyntax(after, next.GetClusterVersion()); err != nil || c.IsForced {
		return err
	}
	return suggestForce(append(listConfigRisks(before, after, next.Topology), listAccessRisks(before, after, next.Credentials)...))
}

// checkConfigSyntax refuses a configuration that a binary whose newest version is clusterVersion cannot parse. No
// release without `split` can run beside this one or open its data.
func checkConfigSyntax(cfg *config.Config, clusterVersion version.Cluster) error {
	if clusterVersion < version.Ranges && cfg.Cache.CoalescingDelay != nil {
		return fmt.Errorf("cache.coalescing_delay needs cluster version %d; first run `freshpath cluster finalize`",
			version.Ranges)
	}
	for _, table := range cfg.Tables {
		if view := table.View; clusterVersion < version.Ranges && view != nil && view.IsOrdered() {
			return fmt.Errorf("view %s has `order_by`, which needs cluster version %d; "+
				"first run `freshpath cluster finalize`", view.Name, version.Ranges)
		}
	}
	return nil
}

// parseConfig returns the configuration of next, the result of c, whose mistakes name the user's file.
func (c *Change) parseConfig(next *Document) (*config.Config, error) {
	return config.ParseTyped(cmp.Or(c.ConfigFileName, storedConfigName), []byte(next.ConfigText), next.Typing)
}

// EditTopology returns the topology that c makes of current, without checking it.
func (c *Change) EditTopology(current *topology.Map) (*topology.Map, error) {
	next := cmp.Or(c.Topology, current).Clone()
	if c.Join != nil {
		if err := c.addJoiningNode(next); err != nil {
			return nil, err
		}
	}
	if joined, isFound := next.FindNode(c.Joined); isFound && joined.State != topology.StateDrained {
		next.CompleteJoin(c.Joined)
	}
	for _, name := range slices.Concat(c.Activate, c.Drain) {
		node, err := FindNode(next, name)
		switch {
		case err != nil:
			return nil, err
		case !slices.Contains(c.Drain, name):
			next.SetState(name, topology.StateActive)
		case node.Role == topology.RoleSource:
			return nil, fmt.Errorf("%s is a source member, which cannot be drained; remove it instead", name)
		default:
			next.SetState(name, topology.StateDrained)
		}
	}
	for _, name := range c.Remove {
		next.RemoveNode(name)
	}
	next.UpdateReplacements()
	return next, nil
}

// addJoiningNode accepts a listed node that joins again from its address, as after losing its disk.
func (c *Change) addJoiningNode(placement *topology.Map) error {
	node := *c.Join
	node.Replaces = c.Replaced
	if listed, isFound := FindByAddress(placement, node.NodeAddress); isFound {
		if listed.Role != node.Role || listed.Region != node.Region || listed.Name != cmp.Or(node.Name, listed.Name) ||
			listed.HTTPAddress != node.HTTPAddress || listed.RESPAddress != node.RESPAddress {
			return fmt.Errorf("node_address=%s belongs to %s, a %s of region %s; use other ports or remove that node", node.NodeAddress, listed.Name, listed.Role, listed.Region)
		}
		return nil
	}
	if listed, isFound := placement.FindNode(node.Name); isFound {
		return fmt.Errorf("the name %s belongs to the node at %s; use another name with --replaces %s", node.Name, listed.NodeAddress, node.Name)
	}
	if c.Replaced != "" {
		replaced, err := FindNode(placement, c.Replaced)
		if err != nil {
			return err
		}
		if replaced.Role != node.Role || replaced.Region != node.Region && node.Role != topology.RoleSource {
			return fmt.Errorf("a %s of region %s cannot replace %s, a %s of region %s", node.Role, node.Region, replaced.Name, replaced.Role, replaced.Region)
		}
		node.Slots, node.IsHead = replaced.Slots, replaced.IsHead
	}
	node = placement.CompleteNode(node)
	node.State = topology.StateActive
	activated := placement.Clone()
	activated.AddNode(node)
	if node.Role != topology.RoleSource {
		node.State = topology.StateJoining
	}
	placement.AddNode(node)
	return activated.CheckCoverage()
}

// FindNode returns the node called name, or an error that suggests another name.
func FindNode(placement *topology.Map, name string) (topology.Node, error) {
	if node, isFound := placement.FindNode(name); isFound {
		return node, nil
	}
	var names []string
	for _, other := range placement.ListAllNodes() {
		names = append(names, other.Name)
	}
	return topology.Node{}, fmt.Errorf("the topology has no node %q; %s", name, yamlfile.SuggestName(name, names))
}

// FindByAddress returns the node that has nodeAddress.
func FindByAddress(placement *topology.Map, nodeAddress string) (topology.Node, bool) {
	for _, node := range placement.ListAllNodes() {
		if node.NodeAddress == nodeAddress {
			return node, true
		}
	}
	return topology.Node{}, false
}
