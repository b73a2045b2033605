package freshpath

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/transport/discovery"
)

// routeTable maps keys to caches and paths. It is immutable.
type routeTable struct {
	tag                            string
	configVersion, topologyVersion uint64
	// adoptedAt follows every change of the settings that the table has.
	adoptedAt  clock.Time
	tables     []discovery.Table
	floorNames lookup.FloorNames
	// namesByCode inverts floorNames.Codes.
	namesByCode map[uint32][]string
	// assignment is the name of floorNames.PathsVersion in a session's floors.
	assignment string
	routes     []route
	// routeIndexes holds each slot's index in routes.
	routeIndexes [keyspace.SlotCount]uint16
}

// route lists the caches of a slot range: its owner, the rest of the owner's group, and then the
// owner in each other region.
type route struct {
	readOptions routing.ReadOptions
	// rotations are readOptions with each other cache of the group in second position, so that the whole group
	// shares the slots of an owner that is down or slow.
	rotations []routing.ReadOptions
	// groupIndexes holds, for each cache of the group, the index of the route that it owns. This one is first.
	groupIndexes []int
}

func (c *Client) buildRouteTable(description *discovery.Description) (*routeTable, error) {
	placement := topology.Map{Nodes: description.Caches}
	local := placement.ListAssignments(c.options.Region)
	if len(local) == 0 {
		return nil, fmt.Errorf("%w: Options.Region=%q has no cache", ErrInvalid, c.options.Region)
	}
	var remote []topology.Assignment
	visitedRegions := []string{c.options.Region}
	for _, node := range description.Caches {
		if !slices.Contains(visitedRegions, node.Region) {
			visitedRegions = append(visitedRegions, node.Region)
			remote = append(remote, placement.ListAssignments(node.Region)...)
		}
	}
	table := &routeTable{
		tag: description.Tag, configVersion: description.ConfigVersion, topologyVersion: description.TopologyVersion, adoptedAt: c.clock.Now(), tables: description.Tables,
	}
	table.setFloorNames(description.FloorNames)
	for i := range table.tables {
		// A commit raises the table's write floor too.
		described := &table.tables[i]
		described.AffectedPaths = append(described.AffectedPaths, writeFloorPrefix+described.Name)
	}
	ownedIndexes := map[string]int{}
	for i, assignment := range local {
		ownedIndexes[assignment.Caches[0].Name] = i
	}
	for _, assignment := range local {
		caches := assignment.Caches
		for _, other := range remote {
			if other.Slots.Contains(assignment.Slots.Start) {
				caches = append(caches, other.Caches[0])
			}
		}
		next := route{readOptions: routing.ReadOptions{
			HedgeDelay: c.options.HedgeDelay, Timeout: c.options.ReadTimeout, MaxReplies: maxReplies, RequiresFresh: true,
			RemotePeerCount: len(caches) - len(assignment.Caches),
		}}
		for _, node := range caches {
			next.readOptions.Peers = append(next.readOptions.Peers, c.pool.GetPeer(cmp.Or(c.seedAddresses[node.Name], node.RESPAddress)))
		}
		for _, member := range assignment.Caches {
			next.groupIndexes = append(next.groupIndexes, ownedIndexes[member.Name])
		}
		for slot := assignment.Slots.Start; slot < min(assignment.Slots.End, keyspace.SlotCount); slot++ {
			table.routeIndexes[slot] = uint16(len(table.routes))
		}
		next.rotations = rotateFallbacks(next.readOptions)
		table.routes = append(table.routes, next)
	}
	return table, nil
}

func (t *routeTable) setFloorNames(names lookup.FloorNames) {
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

func (r *route) selectReadOptions(slot keyspace.Slot) *routing.ReadOptions {
	return &r.rotations[uint32(slot)%uint32(len(r.rotations))]
}

// routeFinder routes the keys of one read.
type routeFinder struct {
	table    *routeTable
	hotSlots *hotSlots
	// spillChoice selects among the caches of a hot slot.
	spillChoice uint32
	// route and slot are those of the previous key. taggedPrefix is its start through its hash tag, if it has one.
	route        *route
	slot         keyspace.Slot
	taggedPrefix string
}

func (c *Client) newRouteFinder() routeFinder {
	return routeFinder{table: c.routes.Load(), hotSlots: &c.hotSlots, spillChoice: rand.Uint32()}
}

// findRoute returns the route of the key's owner or, for a hot slot, of one of the caches of its group.
func (f *routeFinder) findRoute(key string) *route {
	routes := f.table.routes
	if len(routes) == 1 {
		return &routes[0]
	}
	if f.taggedPrefix != "" && strings.HasPrefix(key, f.taggedPrefix) {
		return f.route
	}
	f.slot, f.taggedPrefix = keyspace.ComputeSlot(viewBytes(key)), ""
	if start := strings.IndexByte(key, '{') + 1; start > 0 {
		if length := strings.IndexByte(key[start:], '}'); length > 0 {
			f.taggedPrefix = key[:start+length+1]
		}
	}
	f.route = &routes[f.table.routeIndexes[f.slot]]
	if width := min(f.hotSlots.getWidth(f.slot), len(f.route.groupIndexes)); width > 1 {
		f.route = &routes[f.route.groupIndexes[f.spillChoice%uint32(width)]]
	}
	return f.route
}

func (t *routeTable) selectAnyRoute() *route { return &t.routes[rand.IntN(len(t.routes))] }

// listDescribingPeers returns some caches of the client's region, of any shards, and then the others of a random route.
func (t *routeTable) listDescribingPeers() (peers []*routing.Peer) {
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

func (t *routeTable) findTable(name []byte) *discovery.Table {
	for i := range t.tables {
		if t.tables[i].Name == string(name) {
			return &t.tables[i]
		}
	}
	return nil
}

func (t *routeTable) hasPath(name string) bool {
	for i := range t.tables {
		if t.tables[i].Path == name {
			return true
		}
	}
	return false
}

// resolveTable returns the table of key. An unknown one may be new, so it refreshes the routes once.
func (c *Client) resolveTable(ctx context.Context, key []byte) (*discovery.Table, error) {
	name := keyspace.GetTable(key)
	switch {
	case len(key) > keyspace.MaxKeyBytes:
		return nil, fmt.Errorf("%w: key length=%d exceeds the limit of %d bytes", ErrInvalid, len(key), keyspace.MaxKeyBytes)
	case name == nil:
		return nil, fmt.Errorf("%w: key=%.80q has no table, expected table:rest", ErrInvalid, key)
	}
	if table := c.routes.Load().findTable(name); table != nil {
		return table, nil
	}
	err := c.refreshRoutes(ctx)
	if table := c.routes.Load().findTable(name); table != nil {
		return table, nil
	}
	return nil, cmp.Or(err, fmt.Errorf("%w: unknown table %.80q: no path lists it", ErrInvalid, name))
}
