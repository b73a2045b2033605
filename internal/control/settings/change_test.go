package settings

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

var (
	lowSlots, highSlots = keyspace.AllSlots.GetPart(0, 2), keyspace.AllSlots.GetPart(1, 2)
	testVoters          = []string{"source-0", "source-1", "source-2"}
)

// newNode takes the role from the name's prefix. A head's is "head".
func newNode(name string, slots keyspace.SlotRange) topology.Node {
	role, _, _ := strings.Cut(name, "-")
	node := testenv.NewNode(name, topology.Role(role))
	node.Slots = slots
	if role == "head" {
		node.Role, node.IsHead = topology.RoleReplica, true
	}
	return node
}

func newDocument() *Document {
	placement := &topology.Map{Version: 4}
	for _, name := range append([]string{"head-0", "head-1", "view-0"}, testVoters...) {
		placement.AddNode(newNode(name, keyspace.AllSlots))
	}
	placement.Nodes = append(placement.Nodes, newNode("cache-0", lowSlots), newNode("cache-1", lowSlots), newNode("cache-2", highSlots))
	return &Document{FormatVersion: formatVersion, ConfigVersion: 2, Topology: placement}
}

// newEdit returns the Change that replaces the topology of newDocument by an edited copy.
func newEdit(edit func(*topology.Map)) Change {
	placement := newDocument().Topology
	edit(placement)
	return Change{Topology: placement}
}

func newReplacement(oldNames, newNames string) Change {
	return newEdit(func(placement *topology.Map) {
		for name := range strings.FieldsSeq(oldNames) {
			placement.RemoveNode(name)
		}
		for name := range strings.FieldsSeq(newNames) {
			placement.AddNode(newNode(name, keyspace.AllSlots))
		}
	})
}

func requireRefusal(t *testing.T, change Change, isForceable bool, expected string) {
	t.Helper()
	_, err := change.applyTo(newDocument(), testVoters)
	require.ErrorContains(t, err, expected)
	require.Equal(t, isForceable, strings.Contains(err.Error(), "--force"), err)
	change.IsForced = true
	_, err = change.applyTo(newDocument(), testVoters)
	require.Equal(t, isForceable, err == nil, "with IsForced, error=%v", err)
}

func TestRefusesUnsafeTopologyChanges(t *testing.T) {
	for expected, change := range map[string]Change{
		"[source-0 source-1 source-2], more than half":    newReplacement("source-0 source-1 source-2", "source-3 source-4 source-5"),
		"[source-0 source-1], more than half":             {Remove: []string{"source-0", "source-1"}},
		"while [source-3] have not caught up":             newReplacement("source-0", "source-3"),
		"source member, which cannot be drained":          {Drain: []string{"source-0"}},
		"none holds the slots 8192-16383":                 {Drain: []string{"cache-2"}},
		"at least one replica must have":                  {Remove: []string{"head-0", "head-1"}},
		`did you mean "cache-0"`:                          {Activate: []string{"cahce-0"}},
		"version 3, but the cluster has version 4":        newEdit(func(m *topology.Map) { m.Version = 3; m.RemoveNode("cache-0") }),
		"node head-0 changes its role or region":          newEdit(func(m *topology.Map) { m.Nodes[0].Region = "r2" }),
		"node head-0 changes an address while":            newEdit(func(m *topology.Map) { m.Nodes[0].NodeAddress = "other:1" }),
		`"head-1:1" is already used`:                      newEdit(func(m *topology.Map) { m.Nodes[0].NodeAddress = "head-1:1" }),
		"belongs to cache-0, a cache of region r1":        {Join: &topology.Node{Role: topology.RoleView, Region: "r1", NodeAddress: "cache-0:1"}},
		"use another name with --replaces cache-0":        {Join: &topology.Node{Name: "cache-0", NodeAddress: "other:1"}},
		"cannot replace head-0":                           {Join: new(newNode("cache-3", lowSlots)), Replaced: "head-0"},
		"overlap; two ranges must be equal or disjoint":   {Join: new(newNode("cache-3", keyspace.AllSlots))},
		"source members and head replicas hold all slots": {Join: new(newNode("source-3", lowSlots))},
	} {
		requireRefusal(t, change, false, expected)
	}
	for expected, change := range map[string]Change{
		"every head replica is new":      newReplacement("head-0 head-1", "head-2"),
		"no view builder that has built": newReplacement("view-0", "view-1"),
		"region r1 loses its last cache": {Remove: []string{"cache-0", "cache-1", "cache-2"}},
	} {
		requireRefusal(t, change, true, expected)
	}
}

func TestSuccessiveEditsCannotRemoveVoterMajority(t *testing.T) {
	document, err := (&Change{Remove: []string{"source-0"}}).applyTo(newDocument(), testVoters)
	require.NoError(t, err)
	second := &Change{Remove: []string{"source-1"}}
	_, err = second.applyTo(document, testVoters)
	require.ErrorContains(t, err, "more than half")
	_, err = second.applyTo(document, testVoters[1:])
	require.NoError(t, err)

	// A member that never started can be added beside a pending removal, and removed again.
	document, err = (&Change{Join: new(newNode("source-3", keyspace.AllSlots))}).applyTo(document, testVoters)
	require.NoError(t, err)
	_, err = (&Change{Remove: []string{"source-3"}}).applyTo(document, testVoters)
	require.NoError(t, err)
}

func TestRefusesUnsafeConfigurations(t *testing.T) {
	const view = "views: {%s: {from: 'price:<id>', key: '%[1]s:<id>', select: {value: row}}}\n"
	const paths = "paths: {prices: {tables: [price, card], budget: 5s}, stock_levels: {tables: [stock], budget: 5s}}\n"
	for expected, text := range map[string]string{
		"table order is in no path any more":             paths,
		"table price moves from path prices to path new": strings.Replace(paths, "prices", "new", 1),
		"table card stops being a view":                  "paths: {prices: {tables: [card], budget: 5s}}",
		"table rec becomes a view":                       fmt.Sprintf(view, "rec"),
	} {
		requireRefusal(t, Change{ConfigText: &text}, true, expected)
	}
	requireRefusal(t, Change{ConfigText: new("cache: {max_memroy: 1GiB}")}, false, `did you mean "max_memory"`)
}

func TestRepeatedChangeHasNoEffect(t *testing.T) {
	for _, change := range []Change{
		{ConfigText: new("escalation: {max_rate: 10}")},
		{Drain: []string{"cache-0"}},
		{Remove: []string{"cache-0"}},
		{Join: &topology.Node{Role: topology.RoleView, Region: "r1", NodeAddress: "new:1", HTTPAddress: "new:2"}},
		newReplacement("head-0", "head-2"),
	} {
		original := newDocument()
		first, err := change.applyTo(original, testVoters)
		require.NoError(t, err)
		require.Equal(t, newDocument(), original)
		require.EqualValues(t, 7, first.ConfigVersion+first.Topology.Version)
		second, err := change.applyTo(first, testVoters)
		require.NoError(t, err)
		require.Equal(t, first, second)
	}
}

func TestJoiningNodeIsUnusedUntilItHasCaughtUp(t *testing.T) {
	joining := newNode("cache-3", keyspace.SlotRange{})
	document, err := (&Change{Join: &joining, Replaced: "cache-0"}).applyTo(newDocument(), testVoters)
	require.NoError(t, err)
	require.Equal(t, newDocument().Topology.Nodes, document.Topology.Nodes)

	joined := &Change{Joined: "cache-3"}
	drained, err := (&Change{Drain: []string{"cache-3"}}).applyTo(document, testVoters)
	require.NoError(t, err)
	unchanged, err := joined.applyTo(drained, testVoters)
	require.NoError(t, err)
	require.Equal(t, drained, unchanged)

	document, err = joined.applyTo(document, testVoters)
	require.NoError(t, err)
	expected := newDocument().Topology
	expected.Nodes[6] = newNode("cache-3", lowSlots)
	require.True(t, expected.HasSameNodes(document.Topology), "%+v", document.Topology)
}

func applyChanges(t *testing.T, voters []string, changes ...Change) *topology.Map {
	document := newDocument()
	for _, change := range changes {
		next, err := change.applyTo(document, voters)
		require.NoError(t, err)
		document = next
	}
	return document.Topology
}

func TestTopologyRecordsPendingReplacement(t *testing.T) {
	join := Change{Join: new(newNode("source-3", keyspace.AllSlots)), Replaced: "source-0"}
	joined, voters := Change{Joined: "source-3"}, append([]string{"source-3"}, testVoters...)
	rejoin := Change{Join: new(newNode("source-0", keyspace.AllSlots))}
	for name, test := range map[string]struct {
		changes  []Change
		isListed bool
	}{
		"the new node needs no memory of it": {changes: []Change{join, joined}},
		"a reused name stays":                {changes: []Change{join, joined, rejoin, join, joined}, isListed: true},
		"a removal cancels it":               {changes: []Change{join, {Remove: []string{"source-0"}}, rejoin, joined}, isListed: true},
	} {
		_, isListed := applyChanges(t, voters, test.changes...).FindNode("source-0")
		require.Equal(t, test.isListed, isListed, name)
	}
}

func TestReplacementOfReplacementRemovesBoth(t *testing.T) {
	placement := applyChanges(t, testVoters,
		Change{Join: new(newNode("cache-3", keyspace.SlotRange{})), Replaced: "cache-0"},
		Change{Join: new(newNode("cache-4", keyspace.SlotRange{})), Replaced: "cache-3"},
		Change{Joined: "cache-4"}, Change{Joined: "cache-4"})
	expected := newDocument().Topology
	expected.Nodes[6] = newNode("cache-4", lowSlots)
	require.True(t, expected.HasSameNodes(placement), "%+v", placement)
}

func TestReplacementFollowsSplit(t *testing.T) {
	join := Change{Join: new(newNode("cache-3", keyspace.SlotRange{})), Replaced: "cache-1"}
	split := applyChanges(t, testVoters, join).Clone()
	require.True(t, split.SplitShard(topology.RoleCache, split.Nodes[0].Region, lowSlots))
	split.Version = 0
	joined, _ := applyChanges(t, testVoters, join, Change{Topology: split}, Change{Joined: "cache-3"}).FindNode("cache-3")
	require.Equal(t, lowSlots.GetPart(1, 2), joined.Slots)
}

func TestMigratedSplitNeedsNoFinalizedUpgrade(t *testing.T) {
	change := Change{IsForced: true, ConfigText: new("paths: {all: {tables: [t, v], budget: 5s}}\n" +
		"views: {v: {from: 't:<id>', split: first, key: 'v:<id>'}}")}
	upgraded := newDocument()
	require.Equal(t, version.Initial, upgraded.GetClusterVersion())
	_, err := change.applyTo(upgraded, testVoters)
	require.NoError(t, err)
}

func TestRangesSyntaxNeedsFinalizedUpgrade(t *testing.T) {
	for _, text := range []string{
		"paths: {all: {tables: [t, v], budget: 5s}}\nviews: {v: {from: 't:<id>', order_by: [{by: id}], key: 'v:all'}}",
		"cache: {coalescing_delay: 0}",
	} {
		change, document := Change{IsForced: true, ConfigText: &text}, newDocument()
		document.ClusterVersion = version.Partitions
		_, err := change.applyTo(document, testVoters)
		require.ErrorContains(t, err, "first run `freshpath cluster finalize`")
		document.ClusterVersion = version.Ranges
		_, err = change.applyTo(document, testVoters)
		require.NoError(t, err)
	}
}
