package client

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzMergeToken(f *testing.F) {
	router := newOfflineRouter(f, "original", "")
	seed := &Floors{Router: router}
	seed.RaiseFloor("prices", 42)
	f.Add(seed.EncodeToken())
	f.Fuzz(func(t *testing.T, token string) {
		if floors, resumed := (&Floors{Router: router}), (&Floors{Router: router}); floors.MergeToken(token) == nil {
			require.NoError(t, resumed.MergeToken(floors.EncodeToken()))
			require.Equal(t, floors.floors, resumed.floors)
		}
	})
}
