package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source"
	"github.com/betterfield/freshpath/internal/role/view"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// CurrentAge is the age up to which a node has a working path to the source.
	CurrentAge = 3 * time.Second
	// joinTimeout bounds one attempt to change the topology, and joinRetryDelay follows it.
	joinTimeout        = 30 * time.Second
	joinRetryDelay     = time.Second
	activationInterval = 100 * time.Millisecond
)

// ErrRestartRequested ends Run when an operator restarts the node.
var ErrRestartRequested = errors.New("a restart was requested")

// Join describes a node that a running cluster need not list yet.
type Join struct {
	// Seeds are HTTP addresses of nodes of the cluster.
	Seeds []string
	// Node has at least a role, a region and addresses.
	Node topology.Node
	// Replaced names the node whose slots this one takes, and which it removes once it has caught up.
	Replaced string
}

// findSelf returns the node's entry and, unless it starts from its files, the cluster's settings.
func findSelf(ctx context.Context, options *Options, directory *dataDirectory) (topology.Node, *settings.Document, error) {
	stored, err := settings.ReadFile(options.FileSystem, options.DataDirectory)
	if errors.Is(err, version.ErrUnsupported) {
		return topology.Node{}, nil, err
	} else if err != nil {
		options.Logger.Error("ignoring the saved settings, which the cluster will send again", "error", err)
	}
	if options.Join == nil {
		if stored != nil && (!options.ForcesTopology || stored.Topology.Version >= options.Topology.Version) {
			if self, isFound := stored.Topology.FindNode(options.Name); isFound {
				return self, stored, nil
			}
		}
		self, err := settings.FindNode(options.Topology, options.Name)
		return self, stored, err
	}
	requested := options.Join.Node
	if stored == nil {
		if stored, err = joinCluster(ctx, options, directory.identity.ClusterID); err != nil {
			return topology.Node{}, nil, err
		}
	}
	self, isFound := settings.FindByAddress(stored.Topology, requested.NodeAddress)
	switch {
	case !isFound && isUnlistedMember(directory, stored, requested):
		options.Logger.Warn("the topology no longer lists this member, which runs only for the others' recovery; use an empty directory to join as a new node")
		self = requested
		self.Name, self.Slots = directory.identity.Name, keyspace.AllSlots
	case !isFound:
		err = fmt.Errorf("data directory %s belongs to node %s, which has another address than %s or was removed; use an empty directory to join as a new node",
			directory.path, directory.identity.Name, requested.NodeAddress)
	case self.Role != requested.Role || self.Region != requested.Region || self.Name != cmp.Or(requested.Name, self.Name):
		err = fmt.Errorf("node_address=%s belongs to %s, a %s of region %s", self.NodeAddress, self.Name, self.Role, self.Region)
	}
	return self, stored, err
}

// isUnlistedMember reports whether directory is that of a removed member of the embedded source. Raft can
// still list it, and then no recovery ends without its report.
func isUnlistedMember(directory *dataDirectory, stored *settings.Document, requested topology.Node) bool {
	owner := directory.identity
	_, isListed := stored.Topology.FindNode(owner.Name)
	configuration, err := stored.ParseConfig()
	return !isListed && err == nil && configuration.Postgres == nil &&
		owner.Role == topology.RoleSource && requested.Role == owner.Role && cmp.Or(requested.Name, owner.Name) == owner.Name
}

// joinCluster returns settings that list the node's address. It retries until the cluster refuses.
// clusterID, if set, is that of the data directory.
func joinCluster(ctx context.Context, options *Options, clusterID string) (*settings.Document, error) {
	join := options.Join
	for attempt := 0; ; attempt++ {
		seed := join.Seeds[attempt%len(join.Seeds)]
		document, err := joinThroughSeed(ctx, options, seed, clusterID)
		if err == nil || errors.Is(err, settings.ErrRefused) || errors.Is(err, wire.ErrClusterMismatch) ||
			errors.Is(err, version.ErrUnsupported) {
			return document, err
		}
		options.Logger.Warn("cannot join yet; a seed is the http_address of a running node", "seed", seed, "error", err)
		if !watch.Sleep(ctx, joinRetryDelay) {
			return nil, ctx.Err()
		}
	}
}

func joinThroughSeed(ctx context.Context, options *Options, seed, clusterID string) (*settings.Document, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	if clusterID != "" {
		if err := checkSeed(ctx, seed, clusterID); err != nil {
			return nil, err
		}
	}
	document, err := FetchSettings(ctx, seed)
	if err == nil {
		err = version.CheckCluster(options.ClusterVersions, "the cluster", document.GetClusterVersion())
	}
	if err != nil {
		return nil, err
	}
	// A listed node needs no change, so it starts while the source is down.
	if _, isListed := settings.FindByAddress(document.Topology, options.Join.Node.NodeAddress); isListed {
		return document, nil
	}
	return settings.SubmitChange(ctx, options.Network, document.Topology, settings.Change{Join: &options.Join.Node, Replaced: options.Join.Replaced})
}

// startSettings serves and follows the cluster's settings. It runs after startRole.
func (n *node) startSettings() {
	service := &settings.Service{Store: n.settings, IsCurrent: func() bool {
		return n.getRoleStatus().Moment.ComputeAge(n.env.Clock.Now()) <= CurrentAge
	}}
	if member, isSource := n.started.Load().role.(*source.Source); isSource {
		service.Authority = settings.NewAuthority(n.settings, member.GetDatabase())
		service.Authority.IsRestoreUnfinished = func() bool { return backup.IsRestoreUnfinished(member.GetDatabase()) }
		n.startTask(service.Authority.Run)
	} else {
		n.startTask(n.settings.Verify)
		n.startTask(n.settings.FetchOnRequest)
	}
	if builder, isBuilder := n.started.Load().role.(*view.Builder); isBuilder {
		service.PrepareViews = func(ctx context.Context, next *config.Config) (settings.Preparation, error) {
			progress, err := builder.PrepareViews(ctx, next)
			return settings.Preparation(progress), err
		}
	}
	if n.options.AllowsRestart {
		service.Restart = n.restart
	}
	service.Register()
	n.startTask(service.Follow)
	n.startTask(service.Recover)
	n.startTask(n.completeJoin)
	if n.env.Self.Role == topology.RoleCache {
		n.startTask(n.trackActivation)
	}
}

// trackActivation sets n.propagatedAt. No client has an earlier topology than the first, and after a restart the time of
// the activation is unknown.
func (n *node) trackActivation(ctx context.Context) {
	for ctx.Err() == nil {
		placement, changed := n.env.Topology.Watch()
		if self, isListed := placement.FindNode(n.env.Self.Name); !isListed || self.State != topology.StateActive {
			n.propagatedAt.Store(nil)
		} else if placement.Version <= 1 {
			n.propagatedAt.CompareAndSwap(nil, new(time.Now()))
		} else {
			n.propagatedAt.CompareAndSwap(nil, new(time.Now().Add(discovery.PropagationDelay)))
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// restart is settings.Service.Restart.
func (n *node) restart(ctx context.Context) error {
	if check := n.options.CheckRestart; check != nil {
		if err := check(ctx, n.env.Endpoint.ClusterVersion.GetActive()); err != nil {
			return err
		}
	}
	n.tasks.Go(func() error {
		n.handOver()
		return ErrRestartRequested
	})
	return nil
}

// completeJoin activates the node whenever it is joining and has caught up, and removes the one that it replaces.
func (n *node) completeJoin(ctx context.Context) {
	change := settings.Change{Joined: n.env.Self.Name}
	var views ViewComparison
	for ctx.Err() == nil {
		placement, changed := n.env.Topology.Watch()
		self, _ := settings.FindByAddress(placement, n.env.Self.NodeAddress)
		var retryDue <-chan time.Time
		if self.Name == change.Joined && (self.State == topology.StateJoining || self.State == topology.StateActive && self.Replaces != "") {
			retryDue = time.After(activationInterval)
			status := n.getStatus()
			status.IsReady = n.getRoleStatus().IsReady // A restore does not delay a join.
			if !status.IsWarming() && views.AdjustAge(ctx, placement, self, status).IsCurrent() {
				n.submitJoined(ctx, placement, change)
			}
		}
		select {
		case <-changed:
		case <-retryDue:
		case <-ctx.Done():
		}
	}
}

func (n *node) submitJoined(ctx context.Context, placement *topology.Map, change settings.Change) {
	attemptCtx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	document, err := settings.SubmitChange(attemptCtx, n.env.Endpoint.Network, placement, change)
	if err == nil {
		err = n.settings.Adopt(document)
	}
	if err != nil && ctx.Err() == nil {
		n.env.Logger.Warn("cannot complete the join yet", "error", err)
	}
	watch.Sleep(ctx, joinRetryDelay)
}

// getConfirmedVersions returns those of the settings that the role serves with, and that the node has saved.
func (n *node) getConfirmedVersions() settings.Versions {
	versions := n.settings.GetSavedVersions()
	configuration, placement := n.env.Config.Load(), n.env.Topology.Load()
	if started := n.started.Load(); started != nil {
		if role, hasLayout := started.role.(interface {
			GetAppliedSettings() (*config.Config, *topology.Map)
		}); hasLayout {
			if appliedConfig, appliedPlacement := role.GetAppliedSettings(); appliedConfig != configuration || appliedPlacement != placement {
				return settings.Versions{}
			}
		}
	}
	return versions
}
