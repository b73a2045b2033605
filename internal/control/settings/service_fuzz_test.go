package settings

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

// FuzzApplyChange checks that every Change that the leader accepts gives a Document that nodes can adopt.
func FuzzApplyChange(f *testing.F) {
	guard, admin := testenv.NewGuard(f)
	caller, err := guard.Authenticate("", admin.Token)
	require.NoError(f, err)
	head := testenv.NewNode("head", topology.RoleReplica)
	head.IsHead = true
	current := NewProvisional("", &topology.Map{Version: 1, Nodes: []topology.Node{
		testenv.NewNode("source", topology.RoleSource), head, testenv.NewNode("cache", topology.RoleCache),
	}})
	current.ConfigVersion = 1
	credential := security.Credential{Name: "shop", Read: []string{"prices"}}
	credential.GenerateToken()
	for _, change := range []Change{
		{AddCredential: &credential, RevokeCredential: "other"}, {Join: new(testenv.NewNode("new", topology.RoleCache)), Replaced: "cache"},
		{ConfigText: new("escalation: {max_rate: 5}")}, {Topology: current.Topology, Drain: []string{"cache"}, IsForced: true},
	} {
		encoded, err := json.Marshal(change)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var change Change
		if json.Unmarshal(payload, &change) != nil {
			return
		}
		next, err := change.applyTo(current, []string{"source"})
		if err == nil {
			next, err = change.applyCredentials(next, guard, caller)
		}
		if err != nil {
			return
		}
		stored, err := decompressDocument(bytes.NewReader(next.compress()))
		require.NoError(t, err)
		_, err = stored.ParseConfig()
		require.NoError(t, err)
		require.True(t, stored.GetVersions().Covers(current.GetVersions()))
		require.Equal(t, "admin", stored.GetCredentials(guard)[0].Name)
	})
}
