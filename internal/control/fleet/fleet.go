// Package fleet operates a running cluster from outside: it changes the settings, waits for every
// node to confirm them, splits shards and restarts nodes. It keeps no state, so an operation that was
// interrupted can be run again.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/discovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	minPollInterval = 50 * time.Millisecond
	maxPollInterval = 400 * time.Millisecond
	// clientRefreshDelay exceeds the interval at which a busy Go client fetches its routes.
	clientRefreshDelay = 2500 * time.Millisecond
	// redisClientTimeout exceeds the interval at which go-redis fetches the slots without a hint.
	redisClientTimeout = 65 * time.Second
	// seedDelay is how long FetchSeedDocument waits for an answer before it doubles the number of nodes that it asks.
	seedDelay = 100 * time.Millisecond
)

// ErrUnconfirmed reports settings that are stored, but that some nodes do not serve with yet.
var ErrUnconfirmed = errors.New("not every node has confirmed")

// Fleet is a connection to a cluster. It is not safe for concurrent use.
type Fleet struct {
	// Document is the latest that the Fleet has seen.
	Document *settings.Document
	// Timeout bounds each wait: for the source, for confirmations, and for a node to become ready.
	Timeout time.Duration
	// Output receives a line for each step.
	Output io.Writer
}

// FetchDocument is FetchSeedDocument and FetchLaterDocument. It works while the source is down.
func FetchDocument(ctx context.Context, httpAddresses []string) (*settings.Document, error) {
	document, err := FetchSeedDocument(ctx, httpAddresses)
	if err != nil {
		return nil, err
	}
	return FetchLaterDocument(ctx, document), nil
}

// FetchSeedDocument returns the settings of the first node at httpAddresses that answers.
func FetchSeedDocument(ctx context.Context, httpAddresses []string) (*settings.Document, error) {
	if len(httpAddresses) == 0 {
		return nil, errors.New("no node's address is known")
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	documents, failures := make(chan *settings.Document, len(httpAddresses)), make([]error, len(httpAddresses))
	for startedCount, failedCount, targetCount := 0, 0, 1; failedCount < len(httpAddresses); {
		for ; startedCount < min(targetCount, len(httpAddresses)); startedCount++ {
			go func(index int) {
				var document *settings.Document
				if document, failures[index] = node.FetchSettings(ctx, httpAddresses[index]); failures[index] != nil {
					document = nil
				}
				documents <- document
			}(startedCount)
		}
		select {
		case document := <-documents:
			if document != nil {
				return document, nil
			}
			failedCount, targetCount = failedCount+1, startedCount+1
		case <-time.After(seedDelay):
			targetCount = 2 * startedCount
		}
	}
	return nil, failures[len(failures)-1]
}

// FetchLaterDocument returns document, or later settings from a source member, or from any node if those have only
// their files.
func FetchLaterDocument(ctx context.Context, document *settings.Document) *settings.Document {
	if document = fetchLatestDocument(ctx, document, listSources(document.Topology)); document.IsProvisional() {
		return fetchLatestDocument(ctx, document, document.Topology.ListAllNodes())
	}
	return document
}

// RefreshDocument asks every node for a later Document, which one can have while the source is down.
func (f *Fleet) RefreshDocument(ctx context.Context) {
	f.Document = fetchLatestDocument(ctx, f.Document, f.Document.Topology.ListAllNodes())
}

// fetchLatestDocument returns document, which can be nil, or a later one that one of members has.
func fetchLatestDocument(ctx context.Context, document *settings.Document, members []topology.Node) *settings.Document {
	documents := make([]*settings.Document, len(members))
	var calls sync.WaitGroup
	for i, member := range members {
		calls.Go(func() { documents[i], _ = node.FetchSettings(ctx, member.HTTPAddress) })
	}
	calls.Wait()
	for _, other := range documents {
		// A node whose disk may be old shows no credentials.
		if other != nil && (document == nil || !document.GetVersions().Covers(other.GetVersions()) || len(document.Credentials) == 0 && other.GetVersions() == document.GetVersions()) {
			document = other
		}
	}
	return document
}

func listSources(placement *topology.Map) []topology.Node {
	return placement.ListHolders(topology.RoleSource, keyspace.AllSlots)
}

func (f *Fleet) printLine(format string, arguments ...any) {
	_, _ = fmt.Fprintf(f.Output, format+"\n", arguments...)
}

// Apply stores change and waits until every node serves with it. After it has returned nil, a node
// that change has drained or removed can be stopped. Otherwise it names each node that has not confirmed.
func (f *Fleet) Apply(ctx context.Context, change settings.Change) error {
	if err := f.prepareViews(ctx, &change); err != nil {
		return err
	}
	document, err := f.submitChange(ctx, change)
	if err != nil {
		return err
	}
	// The stored topology can also hold a concurrent change, for whose nodes this call does not wait.
	previous := f.Document.Topology
	edited, err := change.EditTopology(previous)
	if err != nil {
		return err
	}
	f.Document = document
	f.printLine("stored %s", document.GetVersions().Describe())
	if err := f.waitUntilInForce(ctx, &change); err != nil {
		return err
	}
	if change.Topology != nil || len(change.Remove) > 0 {
		if err := f.waitForSourceRemovals(ctx); err != nil {
			return err
		}
	}
	// The nodes of an interrupted run have left the topology, but clients may still use them.
	deactivatedNodes := listDeactivatedNodes(previous, edited)
	for _, name := range slices.Concat(change.Drain, change.Remove) {
		if member, err := document.FindListedOrRemovedNode(name); err == nil &&
			!slices.ContainsFunc(deactivatedNodes, func(other topology.Node) bool { return other.Name == name }) {
			deactivatedNodes = append(deactivatedNodes, member)
		}
	}
	return f.waitUntilUnused(ctx, deactivatedNodes)
}

// submitChange checks change against f.Document, and stores it. If the source refuses it after another change of the
// topology, it updates f.Document and starts again.
func (f *Fleet) submitChange(ctx context.Context, change settings.Change) (*settings.Document, error) {
	for {
		previous := f.Document.Topology
		next, err := change.EditTopology(previous)
		if err == nil && !change.IsForced {
			change.RequiredActive, err = listRequiredNodes(previous, next), checkReadiness(ctx, previous, next)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: %w", settings.ErrRefused, err)
		}
		submitCtx, cancel := context.WithTimeout(ctx, f.computeSubmitTimeout(ctx))
		document, err := settings.SubmitChange(submitCtx, wire.TCP{}, previous, change)
		cancel()
		if !errors.Is(err, settings.ErrRefused) || len(change.RequiredActive) == 0 {
			return document, err
		}
		var addresses []string
		for _, member := range listSources(previous) {
			addresses = append(addresses, member.HTTPAddress)
		}
		latest, _ := FetchDocument(ctx, addresses)
		if latest == nil || latest.Topology.Version <= previous.Version {
			return nil, err
		}
		f.Document = latest
	}
}

func (f *Fleet) computeSubmitTimeout(ctx context.Context) time.Duration {
	if security.GetAccess(ctx).Token != "" {
		// The leader can first wait for its call for a concurrent change.
		return f.Timeout + 2*settings.CollectionTimeout
	}
	return f.Timeout
}

// listRequiredNodes returns the names of the alternatives of the nodes that leave.
func listRequiredNodes(previous, next *topology.Map) (names []string) {
	for _, deactivatedNode := range listDeactivatedNodes(previous, next) {
		alternatives, _ := listAlternatives(next, deactivatedNode)
		for _, alternative := range alternatives {
			names = append(names, alternative.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// waitForSourceRemovals returns once no listed member has an unlisted one in its membership. A member that
// has not applied a removal can need the removed one for an election or a recovery.
func (f *Fleet) waitForSourceRemovals(ctx context.Context) error {
	members := listSources(f.Document.Topology)
	pendingNodes := waitForStatuses(ctx, members, f.Timeout, 0, func(_ topology.Node, status node.Status) string {
		for _, field := range []string{"voters", "learners"} {
			names, _ := status.Details[field].([]any)
			for _, name := range names {
				if !slices.ContainsFunc(members, func(member topology.Node) bool { return member.Name == name }) {
					return fmt.Sprintf("its %s still include %v", field, name)
				}
			}
		}
		return ""
	})
	if len(pendingNodes) > 0 {
		return fmt.Errorf("the source has not removed the members yet, so keep them running:\n%s", formatPendingNodes(pendingNodes))
	}
	return nil
}

// listDeactivatedNodes returns the nodes that are active in previous and not in next.
func listDeactivatedNodes(previous, next *topology.Map) []topology.Node {
	return previous.SelectNodes(func(before *topology.Node) bool {
		after, isFound := next.FindNode(before.Name)
		return !isFound || after.State != topology.StateActive
	})
}

// waitForRedisClients returns those of nodes that go-redis or rueidis has not left after redisClientTimeout.
// It does not wait for a node that is down.
func (f *Fleet) waitForRedisClients(ctx context.Context, nodes []topology.Node) []topology.Node {
	for deadline, isFirst := time.Now().Add(redisClientTimeout), true; ; isFirst = false {
		var usedNodes []topology.Node
		findPendingNodes(ctx, nodes, func(member topology.Node, status node.Status) string {
			if status.HasRedisClients {
				usedNodes = append(usedNodes, member)
			}
			return ""
		})
		if nodes = usedNodes; len(nodes) == 0 || time.Now().After(deadline) || !watch.Sleep(ctx, maxPollInterval) {
			return nodes
		}
		if isFirst {
			f.printLine("waiting up to %v for Redis clients to leave %s", redisClientTimeout, formatNames(nodes))
		}
	}
}

// waitForGoClients returns once every Go client knows a remaining cache of region, or of another if none remains there.
// A client that knows none could never refresh its routes again. Without a report, all are known after the timeout.
func (f *Fleet) waitForGoClients(ctx context.Context, region string) {
	caches := f.Document.Topology.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleCache })
	if local := slices.DeleteFunc(slices.Clone(caches), func(cache topology.Node) bool { return cache.Region != region }); len(local) > 0 {
		caches = local
	}
	isKnown := func(_ topology.Node, status node.Status) string {
		if status.IsNewToClients {
			return "a Go client may not know it yet"
		}
		return ""
	}
	if len(waitForStatuses(ctx, caches, 0, len(caches)-1, isKnown)) > 0 {
		f.printLine("waiting up to %v for Go clients to learn of %s", discovery.PropagationDelay, formatNames(caches))
		waitForStatuses(ctx, caches, discovery.PropagationDelay, len(caches)-1, isKnown)
	}
}

func (f *Fleet) waitUntilUnused(ctx context.Context, deactivatedNodes []topology.Node) error {
	deactivated := &topology.Map{Nodes: deactivatedNodes}
	for _, region := range deactivated.ListRegions() {
		if len(deactivated.ListShards(topology.RoleCache, region)) > 0 {
			f.waitForGoClients(ctx, region)
		}
	}
	if deactivated.HasRole(topology.RoleCache) && !watch.Sleep(ctx, clientRefreshDelay) {
		return context.Cause(ctx)
	}
	if usedNodes := f.waitForRedisClients(ctx, deactivatedNodes); ctx.Err() != nil {
		return context.Cause(ctx)
	} else if len(usedNodes) > 0 {
		f.printLine("Redis clients still use these nodes, and can lose commands when they stop: %s", formatNames(usedNodes))
	} else if len(deactivatedNodes) > 0 {
		f.printLine("no longer in use, and safe to stop: %s", formatNames(deactivatedNodes))
	}
	return nil
}

func formatNames(nodes []topology.Node) string {
	var names []string
	for _, member := range nodes {
		names = append(names, member.Name)
	}
	return strings.Join(names, ", ")
}

// SplitShard halves shard in one region at a time: first among its caches, which any replica of the
// whole shard still serves, and then among its replicas, which serve from their old store until the
// new one has caught up.
func (f *Fleet) SplitShard(ctx context.Context, shard keyspace.SlotRange) error {
	if err := checkSplit(f.Document.Topology, shard); err != nil {
		return fmt.Errorf("%w: %w", settings.ErrRefused, err)
	}
	for _, role := range []topology.Role{topology.RoleCache, topology.RoleReplica} {
		for _, region := range f.Document.Topology.ListRegions() {
			next := f.Document.Topology.Clone()
			// A step that an interrupted run has stored is confirmed and awaited again.
			if !next.SplitShard(role, region, shard) && !hasBothHalves(next.ListShards(role, region), shard) {
				continue
			}
			f.printLine("splitting the slots %s among the nodes with role %s of region %s", shard, role, region)
			if err := f.applySplitStep(ctx, next, shard); err != nil {
				return err
			}
			changed := next.SelectNodes(func(member *topology.Node) bool {
				return member.Role == role && member.Region == region && shard.Covers(member.Slots)
			})
			if pendingNodes := waitForStatuses(ctx, changed, f.Timeout, 0, newViewComparison(ctx, next)(describeUnready)); len(pendingNodes) > 0 {
				return fmt.Errorf("the split has stopped; run it again once these nodes are ready:\n%s", formatPendingNodes(pendingNodes))
			}
		}
	}
	if pendingNodes := WaitForConfirmation(ctx, f.Document, min(f.Timeout, minConfirmationTimeout)); len(pendingNodes) > 0 {
		return fmt.Errorf("the split has finished, but %w; these adopt it once they reach the cluster:\n%s",
			ErrUnconfirmed, formatPendingNodes(pendingNodes))
	}
	f.printLine("all %d nodes have confirmed", len(f.Document.Topology.ListAllNodes()))
	return nil
}

// applySplitStep stores next, and waits only for the nodes on which the next step depends: the active caches and
// replicas of shard.
func (f *Fleet) applySplitStep(ctx context.Context, next *topology.Map, shard keyspace.SlotRange) error {
	document, err := f.submitChange(ctx, settings.Change{Topology: next})
	if err != nil {
		return err
	}
	f.Document = document
	f.printLine("stored %s", document.GetVersions().Describe())
	holders := *document
	holders.Topology = &topology.Map{Version: document.Topology.Version}
	holders.Topology.Nodes = document.Topology.SelectNodes(func(member *topology.Node) bool {
		return (member.Role == topology.RoleCache || member.Role == topology.RoleReplica && !member.IsHead) && member.Slots.Overlaps(shard)
	})
	if pendingNodes := WaitForConfirmation(ctx, &holders, f.Timeout); len(pendingNodes) > 0 {
		return fmt.Errorf("the split has stopped, because %w; start or drain these, and run it again:\n%s",
			ErrUnconfirmed, formatPendingNodes(pendingNodes))
	}
	return nil
}

func hasBothHalves(shards []keyspace.SlotRange, shard keyspace.SlotRange) bool {
	return slices.Contains(shards, shard.GetPart(0, 2)) && slices.Contains(shards, shard.GetPart(1, 2))
}

func checkSplit(placement *topology.Map, shard keyspace.SlotRange) error {
	if shard.End-shard.Start < 2 {
		return fmt.Errorf("the range %s has a single slot", shard)
	}
	shards := placement.ListShards(topology.RoleCache, "")
	if !slices.Contains(shards, shard) && !hasBothHalves(shards, shard) && !slices.Contains(placement.ListShards(topology.RoleReplica, ""), shard) {
		return fmt.Errorf("no shard has the slots %s; the caches hold %v", shard, shards)
	}
	for _, region := range placement.ListRegions() {
		if len(placement.ListGroup(topology.Node{Role: topology.RoleCache, Region: region, Slots: shard})) == 1 {
			return fmt.Errorf("region %s has one cache for the slots %s, and each half needs one; add a cache first", region, shard)
		}
	}
	return nil
}
