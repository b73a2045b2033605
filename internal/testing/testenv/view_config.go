package testenv

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
)

// NewConfigWithView returns the tables "order" and "rec", and the view "copy" over inputTable. Each has its own path.
func NewConfigWithView(t testing.TB, inputTable string) *config.Config {
	cfg, err := config.Parse("view.yaml", []byte(`
paths:
  order_status:    {tables: [order], budget: 2s}
  recommendations: {tables: [rec], budget: 10m}
  copies:          {tables: [copy], budget: 30s}
views:
  copy: {from: "`+inputTable+`:<id>", key: "copy:<id>", select: {value: row}}
`))
	require.NoError(t, err)
	return cfg
}
