// Package descriptors divides the file descriptors of a process, so that the connections of one listener
// cannot take those that storage, outgoing connections or another listener need.
package descriptors

import (
	"math"
	"syscall"
)

// The shares of a process whose limit is high enough for all.
const (
	maxReservedDescriptors = 8192
	// maxNodeConnections leaves several for each node of the largest topology.
	maxNodeConnections   = 30_000
	maxHTTPConnections   = 30_000
	maxClientConnections = 50_000
)

// Budget holds the shares of one process.
type Budget struct {
	// TableFiles is how many files a storage engine keeps open. As many are left for logs, snapshots and
	// outgoing connections.
	TableFiles int
	// The other fields are the arguments of NewConnectionLimit for the three addresses of a node.
	NodeConnections, HTTPConnections, ClientConnections int
}

// ReadBudget returns the Budget of this process, whose soft limit the Go runtime has raised to the hard one.
func ReadBudget(servesClients bool) Budget {
	limit := syscall.Rlimit{Cur: math.MaxInt32}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit)
	return computeBudget(int(min(limit.Cur, math.MaxInt32)), servesClients)
}

func computeBudget(descriptorCount int, servesClients bool) Budget {
	// Half of a small limit is reserved, and less of a large one.
	reservedCount := min(descriptorCount/2, 1024+descriptorCount/16, maxReservedDescriptors)
	connectionCount := (descriptorCount - reservedCount) * refusalDivisor / (refusalDivisor + 1)
	httpCount := max(connectionCount/4, connectionCount-maxClientConnections-maxNodeConnections)
	budget := Budget{TableFiles: reservedCount / 2, HTTPConnections: min(httpCount, maxHTTPConnections)}
	if servesClients {
		budget.ClientConnections = min(connectionCount*5/8, maxClientConnections)
	}
	budget.NodeConnections = min(connectionCount-budget.HTTPConnections-budget.ClientConnections, maxNodeConnections)
	return budget
}
