package config

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const testTopology = `nodes:
  - {name: source, role: source, region: east, node_address: "db.example:7001", http_address: "db.example:7002"}
  - {name: head, role: Replica, region: east, node_address: 7003, http_address: 7004, is_head: yes}
  - {name: low, role: cache, region: east, slots: 0-8191, node_address: 7005, http_address: 7006, resp_address: "[::1]:7007"}
  - {name: spare, role: view, region: east, slots: 0-99, node_address: 7011, http_address: 7012, state: drained}
  - {name: high, role: cache, region: east, slots: 8192 - 16383, node_address: 7008, http_address: 7009, resp_address: 7010, state: active}
`

func TestParseTopologySeparatesStandbyNodes(t *testing.T) {
	placement, err := ParseTopology("nodes.yaml", []byte(testTopology))
	require.NoError(t, err)
	require.Zero(t, placement.Version)
	require.Len(t, placement.Nodes, 4)
	require.Equal(t, "127.0.0.1:7003", placement.Nodes[1].NodeAddress)
	require.Len(t, placement.Standby, 1)
	require.Equal(t, topology.StateDrained, placement.Standby[0].State)
}

func TestTopologyErrorsNameTheCause(t *testing.T) {
	for _, test := range []struct{ old, replacement, expected string }{
		{"name: low", "name: head", `nodes.yaml:4: nodes[2].name: "head" is already used on line 3`},
		{"7004", "7003", `"127.0.0.1:7003" is already used`},
		{"db.example:7001", "0.0.0.0:7001", "other nodes cannot dial 0.0.0.0"},
		{"7004", "70040", "a port from 1 to 65535"},
		{"0-8191", "0-8000", "none holds the slots 8001-8191"},
		{"0-8191", "0-16384", "expected an inclusive range within 0-16383"},
		{"is_head: yes", "is_head: no", "at least one replica must have"},
		{"state: active", "state: drained", "none holds the slots 8192-16383"},
		{"state: drained", "state: active", "no view builder holds all of the slots 0-8191"},
		{"role: source", "role: source, state: drained", "a source member is always active"},
		{", resp_address: 7010", "", "every cache needs one"},
	} {
		_, err := ParseTopology("nodes.yaml", []byte(strings.Replace(testTopology, test.old, test.replacement, 1)))
		require.ErrorContains(t, err, test.expected)
	}
}

func FuzzParseTopology(f *testing.F) {
	f.Add([]byte(testTopology))
	f.Add([]byte("version: 7\n" + testTopology))
	f.Fuzz(func(t *testing.T, content []byte) {
		if placement, err := ParseTopology("fuzz.yaml", content); err == nil {
			reparsed, err := ParseTopology("formatted.yaml", FormatTopology(placement))
			require.NoError(t, err)
			require.Equal(t, placement, reparsed)
		}
	})
}
