package loopback

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFoundPortsAreReservedWhileUnbound(t *testing.T) {
	basePort, err := FindFreePorts(portsPerBlock + 1)
	require.NoError(t, err)
	require.NoError(t, CheckPorts(basePort, portsPerBlock+1))
	require.Error(t, reservePorts(basePort, 1))
	require.Error(t, reservePorts(basePort+portsPerBlock, 1))
}
