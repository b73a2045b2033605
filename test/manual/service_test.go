package manual

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

// systemd's default, OOMPolicy=stop, ends every process of a unit when the kernel has killed one (systemd.service(5)).
func TestServiceOutlivesANodeThatTheKernelKills(t *testing.T) {
	unit, err := os.ReadFile("../../deploy/freshpath.service")
	require.NoError(t, err)
	require.Regexp(t, `(?ms)^\[Service\]$[^\[]*^OOMPolicy=continue$`, string(unit))
}
