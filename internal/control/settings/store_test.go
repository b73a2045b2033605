package settings

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func newVersionedDocument(configVersion, topologyVersion uint64, configText string) *Document {
	document := newDocument()
	document.ConfigVersion, document.Topology.Version, document.ConfigText = configVersion, topologyVersion, configText
	return document
}

func TestStoreKeepsNewerParts(t *testing.T) {
	// The version in a node's own file does not count.
	env := testenv.New(t, simnet.New(), newVersionedDocument(0, 99, "").Topology, "cache-0", config.Default())
	store := NewStore(env, nil)
	requireState := func(expected Versions, expectedRate int) {
		t.Helper()
		saved, err := ReadFile(env.FileSystem, env.DataDirectory)
		require.NoError(t, err)
		require.Equal(t, store.GetDocument(), saved)
		require.Equal(t, expected, saved.GetVersions())
		require.Equal(t, expected.Topology, env.Topology.Load().Version)
		require.Equal(t, expectedRate, env.Config.Load().Escalation.MaxRate)
	}
	require.NoError(t, store.Adopt(newVersionedDocument(3, 2, "escalation: {max_rate: 3}")))
	requireState(Versions{Config: 3, Topology: 2}, 3)
	configuration := env.Config.Load()
	require.NoError(t, store.Adopt(newVersionedDocument(2, 5, "escalation: {max_rate: 2}")))
	require.NoError(t, store.Adopt(newVersionedDocument(0, 9, "")))
	requireState(Versions{Config: 3, Topology: 5}, 3)
	require.Same(t, configuration, env.Config.Load())

	// A later release can store a field that this one does not know. The flag stops reads and escalation tokens.
	env.AwaitsSettings.Store(false)
	require.Error(t, store.Adopt(newVersionedDocument(4, 6, "future: true")))
	require.Contains(t, store.GetFailure(), "future: unknown field")
	require.True(t, env.AwaitsSettings.Load())
	requireState(Versions{Config: 3, Topology: 5}, 3)
	require.NoError(t, store.Adopt(newVersionedDocument(5, 4, "escalation: {max_rate: 5}")))
	require.Empty(t, store.GetFailure())
	requireState(Versions{Config: 5, Topology: 5}, 5)
}

func TestMemberAdoptsEpochGapsBesideANewerTopology(t *testing.T) {
	store := NewStore(testenv.New(t, simnet.New(), newDocument().Topology, "source-0", config.Default()), nil)
	require.NoError(t, store.Adopt(newVersionedDocument(1, 1, "")))
	row := newVersionedDocument(1, 2, "")
	row.Restore.EpochGaps = config.IndexGaps{{After: 5, Before: 1 << 40}}
	require.NoError(t, store.adopt(newRevision(row), true))
	require.Equal(t, row.Restore.EpochGaps, store.GetDocument().Restore.EpochGaps)
}

// A restored database has lost the revocation, and the next change of credentials has a higher or an equal version.
func TestRevokedTokenDoesNotReturnWithALaterList(t *testing.T) {
	admin, leaked, added := security.Credential{Name: "admin", TokenHash: "a"}, security.Credential{Name: "leaked", TokenHash: "b"}, security.Credential{Name: "added", TokenHash: "c"}
	newList := func(version uint64, credentials ...security.Credential) *Document {
		document := newVersionedDocument(1, 1, "")
		document.CredentialsVersion, document.Credentials = version, credentials
		return document
	}
	for _, offeredVersion := range []uint64{2, 1 << 41} {
		store := NewStore(testenv.New(t, simnet.New(), newDocument().Topology, "cache-0", config.Default()), nil)
		require.NoError(t, store.Adopt(recordRemovals(newList(1, admin, leaked), newList(2, admin), nil)))
		offered := newList(offeredVersion, admin, leaked, added)
		require.NoError(t, store.adopt(newRevision(offered), true))
		require.Equal(t, []security.Credential{admin, added}, store.GetDocument().Credentials)
		require.Equal(t, []security.Credential{admin, added}, offered.mergeNewer(store.GetDocument()).Credentials, "the source takes the revocation back")
	}
}

func FuzzReadDocument(f *testing.F) {
	content, err := json.Marshal(newDocument())
	require.NoError(f, err)
	f.Add(content)
	f.Add([]byte(`{"format_version": 1, "topology": {"version": 1, "nodes": []}, "config_version": 1}`))
	f.Fuzz(func(t *testing.T, content []byte) {
		document, err := ReadDocument(bytes.NewReader(content))
		if err != nil {
			return
		}
		require.NotEmpty(t, document.Topology.Nodes)
		decoded, err := decompressDocument(bytes.NewReader(document.compress()))
		require.NoError(t, err)
		require.Equal(t, document.GetVersions(), decoded.GetVersions())
		require.True(t, document.Topology.HasSameNodes(decoded.Topology))
	})
}

func TestAdoptedRevisionKeepsOnlyAnEncodingOfItsOwnContent(t *testing.T) {
	store := NewStore(testenv.New(t, simnet.New(), newDocument().Topology, "cache-0", config.Default()), nil)
	// The second has an older topology, so its merge differs from it.
	for _, offered := range []*Document{newVersionedDocument(1, 2, ""), newVersionedDocument(2, 1, "# edited")} {
		require.NoError(t, store.adoptCompressed(offered.compress(), true))
		adopted := store.current.Load()
		require.Equal(t, Versions{Config: offered.ConfigVersion, Topology: 2}, adopted.GetVersions())
		require.Equal(t, adopted.computeDigest(), adopted.getDigest())
		require.Equal(t, adopted.compress(), adopted.getCompressed())
	}
}
