package offheap

import (
	"runtime"
	"sync/atomic"
)

// OrderEarlierLoads keeps earlier plain loads before the next atomic load. amd64 never reorders
// loads. Elsewhere an atomic store releases the earlier accesses, and atomics keep their order.
func OrderEarlierLoads() {
	if runtime.GOARCH != "amd64" {
		var fence atomic.Uint32
		fence.Store(1)
	}
}
