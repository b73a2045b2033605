package httpapi

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/fakecache"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestWriteFloorAppliesToViewsOverItsTable(t *testing.T) {
	f := newFixture(t)
	f.env.Config.Store(testenv.NewConfigWithView(t, "order"))
	f.cache.SetRows("copy:a", "placed")
	f.cache.SetBehavior(fakecache.Behavior{Lag: 1})
	require.Contains(t, f.requireStatus(200, "POST /v1/read", `{"keys":["copy:a"],"wrote":{"order":2}}`).body, `"as_of":2`)
	require.Contains(t, f.requireStatus(200, "POST /v1/read", `{"keys":["copy:a"],"wrote":{"rec":2,"removed":2}}`).body, `"as_of":1`)
}
