package client

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"unique"
	"unsafe"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// maxReplies lets another cache of the group, and then another region, try a key that was refused or degraded.
const maxReplies = 4

const maxPrefetchedRoutes = 4

// RouteTable maps keys to caches and paths. It is immutable, but for epochLimit.
type RouteTable struct {
	tag                            string
	configVersion, topologyVersion uint64
	// adoptedAt follows every change of the settings that the table has.
	adoptedAt clock.Time
	tables    []discovery.Table
	// epochLimit is the EpochLimit of tables.
	epochLimit atomic.Uint64
	epochGaps  [][2]freshness.CommitIndex
	floorNames lookup.FloorNames
	// namesByCode inverts floorNames.Codes.
	namesByCode map[uint32][]string
	// assignment is the name of floorNames.PathsVersion in a session's floors.
	assignment string
	routes     []Route
	// caches are those of all shards, the region's own first, in a random order.
	caches []*routing.Peer
	// routeIndexes holds each slot's index in routes.
	routeIndexes [keyspace.SlotCount]uint16
}

// Route lists the caches of a slot range: its owner, the rest of the owner's group, and then the
// owner in each other region. The rest of those owners' groups are its backups.
type Route struct {
	owner       *routing.Peer
	readOptions routing.ReadOptions
	// rotations are readOptions with each other cache of the group in second position, so that the whole group
	// shares the slots of an owner that is down or slow.
	rotations []routing.ReadOptions
	// groupIndexes holds, for each cache of the group, the index of the route that it owns. This one is first.
	groupIndexes []int
}

// PrefetchPeers overlaps the cache misses on the way to the first of them.
func (r *Route) PrefetchPeers() {
	prefetch.Load(r.owner)
	prefetch.LoadSlice(r.rotations)
	prefetch.LoadSlice(r.readOptions.Peers)
}

func (r *Router) buildRouteTable(description *discovery.Description) (*RouteTable, error) {
	placement := topology.Map{Nodes: description.Caches}
	local := placement.ListAssignments(r.options.Region)
	if len(local) == 0 {
		return nil, fmt.Errorf("%w: Options.Region=%q has no cache", ErrInvalid, r.options.Region)
	}
	var remote []topology.Assignment
	visitedRegions := []string{r.options.Region}
	for _, node := range description.Caches {
		if !slices.Contains(visitedRegions, node.Region) {
			visitedRegions = append(visitedRegions, node.Region)
			remote = append(remote, placement.ListAssignments(node.Region)...)
		}
	}
	table := &RouteTable{
		tag: description.Tag, configVersion: description.ConfigVersion,
		topologyVersion: description.TopologyVersion, adoptedAt: r.clock.Now(), tables: description.Tables,
		epochGaps: description.EpochGaps,
	}
	table.setFloorNames(description.FloorNames)
	for i := range table.tables {
		described := &table.tables[i]
		described.EpochLimit = &table.epochLimit
		// A session's floors keep their names across refreshes, and equal pointers compare without a cache miss.
		described.Name, described.Path = unique.Make(described.Name).Value(), unique.Make(described.Path).Value()
		// A commit raises the table's write floor too.
		described.AffectedPaths = append(described.AffectedPaths, writeFloorPrefix+described.Name)
	}
	ownedIndexes := map[string]int{}
	for i, assignment := range local {
		ownedIndexes[assignment.Caches[0].Name] = i
	}
	listPeers := func(nodes []topology.Node) (peers []*routing.Peer) {
		for _, node := range nodes {
			peers = append(peers, r.Pool.GetPeer(cmp.Or(r.seedAddresses[node.Name], node.RESPAddress)))
		}
		return peers
	}
	for _, assignments := range [][]topology.Assignment{local, remote} {
		for _, i := range rand.Perm(len(assignments)) {
			table.caches = append(table.caches, listPeers(assignments[i].Caches[:1])...)
		}
	}
	for _, assignment := range local {
		caches, backups := assignment.Caches, []topology.Node(nil)
		for _, other := range remote {
			if other.Slots.Contains(assignment.Slots.Start) {
				caches, backups = append(caches, other.Caches[0]), append(backups, other.Caches[1:]...)
			}
		}
		next := Route{readOptions: routing.ReadOptions{
			HedgeDelay: r.options.HedgeDelay, Timeout: r.options.ReadTimeout, MaxReplies: maxReplies, RequiresFresh: true,
			RemotePeerCount: len(caches) - len(assignment.Caches), Budget: r.Pool.GetShardBudget(caches[0].Slots),
			Peers: listPeers(caches), BackupPeers: listPeers(backups),
		}}
		for _, member := range assignment.Caches {
			next.groupIndexes = append(next.groupIndexes, ownedIndexes[member.Name])
		}
		for slot := assignment.Slots.Start; slot < min(assignment.Slots.End, keyspace.SlotCount); slot++ {
			table.routeIndexes[slot] = uint16(len(table.routes))
		}
		next.owner, next.rotations = next.readOptions.Peers[0], rotateFallbacks(next.readOptions)
		table.routes = append(table.routes, next)
	}
	return table, nil
}

func (t *RouteTable) setFloorNames(names lookup.FloorNames) {
	t.floorNames, t.assignment, t.namesByCode = names, fmt.Sprint(assignmentPrefix, names.PathsVersion), map[uint32][]string{}
	for name, code := range names.Codes {
		t.namesByCode[code] = append(t.namesByCode[code], name)
	}
}

func rotateFallbacks(options routing.ReadOptions) []routing.ReadOptions {
	rotations, peers := []routing.ReadOptions{options}, options.Peers
	for localCount, second := len(peers)-options.RemotePeerCount, 2; second < localCount; second++ {
		options.Peers = slices.Concat(peers[:1], peers[second:localCount], peers[1:second], peers[localCount:])
		rotations = append(rotations, options)
	}
	return rotations
}

// SelectReadOptions returns the order in which a read of slot tries the caches.
func (r *Route) SelectReadOptions(slot keyspace.Slot) *routing.ReadOptions {
	return &r.rotations[uint32(slot)%uint32(len(r.rotations))]
}

// RouteFinder routes the keys of one read.
type RouteFinder struct {
	Table    *RouteTable
	hotSlots *hotSlots
	// spillChoice selects among the caches of a hot slot.
	spillChoice uint32
	// route and Slot are those of the previous key. taggedPrefix is its start through its hash tag, if it has one.
	route        *Route
	Slot         keyspace.Slot
	taggedPrefix string
}

// PrefetchRoutes starts to load what the routing of a read uses.
func (r *Router) PrefetchRoutes() {
	prefetch.Load(r.Pool)
	t := r.routes.Load()
	prefetch.LoadSlice(t.tables)
	prefetch.LoadSlice(t.routes[:min(len(t.routes), maxPrefetchedRoutes)])
}

// NewRouteFinder returns a finder on the current routes.
func (r *Router) NewRouteFinder() RouteFinder {
	return RouteFinder{Table: r.routes.Load(), hotSlots: &r.hotSlots, spillChoice: rand.Uint32()}
}

// FindRoute returns the route of the key's owner or, for a hot slot, of one of the caches of its group.
func (f *RouteFinder) FindRoute(key string) *Route {
	routes := f.Table.routes
	if len(routes) == 1 {
		return &routes[0]
	}
	if f.taggedPrefix != "" && strings.HasPrefix(key, f.taggedPrefix) {
		return f.route
	}
	f.Slot, f.taggedPrefix = keyspace.ComputeSlot(ViewBytes(key)), ""
	if start := strings.IndexByte(key, '{') + 1; start > 0 {
		if length := strings.IndexByte(key[start:], '}'); length > 0 {
			f.taggedPrefix = key[:start+length+1]
		}
	}
	f.route = &routes[f.Table.routeIndexes[f.Slot]]
	if width := min(f.hotSlots.getWidth(f.Slot), len(f.route.groupIndexes)); width > 1 {
		f.route = &routes[f.route.groupIndexes[f.spillChoice%uint32(width)]]
	}
	return f.route
}

func (t *RouteTable) selectAnyRoute() *Route { return &t.routes[rand.IntN(len(t.routes))] }

// listDescribingPeers returns some caches of the client's region, of any shards, and then the others of a random route.
func (t *RouteTable) listDescribingPeers() (peers []*routing.Peer) {
	for _, i := range rand.Perm(len(t.routes))[:min(len(t.routes), maxDescriptionCount-1)] {
		peers = append(peers, t.routes[i].readOptions.Peers[0])
	}
	for _, peer := range t.selectAnyRoute().readOptions.Peers {
		if !slices.Contains(peers, peer) {
			peers = append(peers, peer)
		}
	}
	return peers
}

// FindTable returns nil for an unknown name.
func (t *RouteTable) FindTable(name []byte) *discovery.Table {
	for i := range t.tables {
		if t.tables[i].Name == string(name) {
			return &t.tables[i]
		}
	}
	return nil
}

func (t *RouteTable) hasPath(name string) bool {
	for i := range t.tables {
		if t.tables[i].Path == name {
			return true
		}
	}
	return false
}

// ResolveTable returns the table of key. An unknown one may be new, so it refreshes the routes once.
func (r *Router) ResolveTable(ctx context.Context, key []byte) (*discovery.Table, error) {
	name := keyspace.GetTable(key)
	switch {
	case len(key) > keyspace.MaxKeyBytes:
		return nil, fmt.Errorf("%w: key length=%d exceeds the limit of %d bytes", ErrInvalid, len(key), keyspace.MaxKeyBytes)
	case name == nil:
		return nil, fmt.Errorf("%w: key=%.80q has no table, expected table:rest", ErrInvalid, key)
	}
	if table := r.routes.Load().FindTable(name); table != nil {
		return table, nil
	}
	err := r.RefreshRoutes(ctx)
	if table := r.routes.Load().FindTable(name); table != nil {
		return table, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: unknown table %.80q: no path lists it", ErrInvalid, name))
}

// ViewBytes returns the bytes of text, which must not be modified.
func ViewBytes(text string) []byte { return unsafe.Slice(unsafe.StringData(text), len(text)) }
