package localcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// The search stays below Linux's ephemeral ports, which any outgoing connection can take.
const (
	firstSearchedPort = 20000
	lastSearchedPort  = 32767
	maxSearchAttempts = 100
)

// FindFreePorts returns the first of portCount consecutive loopback ports that are free now.
func FindFreePorts(portCount int) (basePort int, err error) {
	for range maxSearchAttempts {
		basePort = firstSearchedPort + rand.IntN(max(1, lastSearchedPort-firstSearchedPort-portCount))
		if err = checkPorts(basePort, portCount); err == nil {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("found no %d consecutive free ports: %w", portCount, err)
}

func checkPorts(basePort, portCount int) error {
	for port := basePort; port < basePort+portCount; port++ {
		listener, err := net.Listen("tcp", formatAddress(port))
		if err != nil {
			return fmt.Errorf("the cluster needs the ports %d-%d; choose others with --base-port: %w", basePort, basePort+portCount-1, err)
		}
		_ = listener.Close()
	}
	return nil
}
