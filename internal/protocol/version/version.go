// Package version defines the cluster versions of this binary, and the ranges that peers negotiate with.
// docs/internals/versions.md describes how to change a message or a format.
package version

import (
	"errors"
	"fmt"
)

// Cluster is a cluster version. Each one turns on behavior or formats that the binaries before it do not support.
// Zero means that the version is not known yet.
type Cluster uint32

// The cluster versions, in order. A released one is never renumbered.
const (
	// Initial is also the version of the data of every release that had no cluster version.
	Initial Cluster = iota + 1
	// Partitions is shared by all changes of its release, such as the `split` field of views.
	Partitions
	// Ranges is shared by all changes of its release, such as the `order_by` field of views.
	Ranges
	// LeafLoads is shared by all changes of its release, such as the load of only the new partitions of a table.
	LeafLoads
	// Bindings is shared by all changes of its release.
	Bindings

	// end follows the newest version.
	end
)

// Supported is the range of cluster versions at which this binary can run.
var Supported = Range[Cluster]{Min: Initial, Max: end - 1}

// ErrUnsupported reports a peer, a cluster or data with a version outside the range of a binary.
var ErrUnsupported = errors.New("unsupported version")

// Range is an inclusive range of versions.
type Range[T ~uint32] struct {
	Min T `json:"min"`
	Max T `json:"max"`
}

// String returns a form such as "2" or "1-3".
func (r Range[T]) String() string {
	if r.Min == r.Max {
		return fmt.Sprint(r.Min)
	}
	return fmt.Sprintf("%d-%d", r.Min, r.Max)
}

// Negotiate returns the highest version that both ranges contain, if there is one.
func (r Range[T]) Negotiate(other Range[T]) (highest T, isFound bool) {
	highest = min(r.Max, other.Max)
	return highest, highest >= max(r.Min, other.Min)
}

// CheckCluster returns ErrUnsupported unless a binary with the range supported can run at actual, which is the
// cluster version of subject.
func CheckCluster(supported Range[Cluster], subject string, actual Cluster) error {
	var remedy string
	switch {
	case actual > supported.Max:
		remedy = "the binary is too old, so install a newer one"
	case actual != 0 && actual < supported.Min:
		remedy = "first upgrade to a release in between, and run `freshpath cluster finalize`"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s has cluster_version=%d, and the binary supports %v; %s",
		ErrUnsupported, subject, actual, supported, remedy)
}
