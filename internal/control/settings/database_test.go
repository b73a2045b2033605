package settings

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestMergeRowRestoresNewerConfiguration(t *testing.T) {
	store := NewStore(testenv.New(t, simnet.New(), newDocument().Topology, "cache-0", config.Default()), nil)
	require.NoError(t, store.Adopt(newVersionedDocument(3, 2, "escalation: {max_rate: 3}")))
	row, err := store.MergeRow(newVersionedDocument(2, 5, "").compress())
	require.NoError(t, err)
	merged, err := decompressDocument(bytes.NewReader(row))
	require.NoError(t, err)
	require.Equal(t, Versions{Config: 3, Topology: 5}, merged.GetVersions())
	row, err = store.MergeRow(row)
	require.NoError(t, err)
	require.Nil(t, row)
}

type unreachableDatabase struct {
	Database
	error
}

func (unreachableDatabase) IsTransient() bool { return true }

func (d unreachableDatabase) CheckConfig(_, next *config.Config, _ bool) (config.Typing, error) {
	return next.Typing, d
}

func (unreachableDatabase) UpdateTyping(_ string, recorded config.Typing) config.Typing {
	return recorded
}

func TestUnreachableDatabaseRefusesNoChange(t *testing.T) {
	authority := NewAuthority(nil, unreachableDatabase{error: errors.New("timeout")})
	require.ErrorIs(t, authority.checkDatabase(newVersionedDocument(1, 1, ""), newVersionedDocument(2, 1, ""), &Change{}),
		errRetryable)
}

func TestSoleSourceNodeFetchesSettingsFromOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network, document := simnet.New(), newVersionedDocument(2, 1, "escalation: {max_rate: 2}")
		document.Topology.Nodes = []topology.Node{testenv.NewNode("source", topology.RoleSource), testenv.NewNode("cache", topology.RoleCache)}
		startNode := func(name string) *Store {
			env := testenv.New(t, network, document.Topology, name, config.Default())
			service := &Service{Store: NewStore(env, nil), IsCurrent: func() bool { return false }}
			service.Register()
			testenv.Serve(t, env, func(ctx context.Context) error {
				service.Follow(ctx)
				return nil
			})
			return service.Store
		}
		require.NoError(t, startNode("cache").Adopt(document))
		source := startNode("source")
		time.Sleep(time.Minute)
		require.NoError(t, source.CheckOwnership(document.compress()))
	})
}
